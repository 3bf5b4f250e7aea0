/** When to ask a second server, and how often that can be afforded. */
@NullMarked
package tipfleet.protocol.hedge;

import org.jspecify.annotations.NullMarked;
