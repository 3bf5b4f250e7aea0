/**
 * One event loop's connections to a set of replicas, and which of them to ask next. The load client is built on it.
 */
@NullMarked
package tipfleet.lab.balance;

import org.jspecify.annotations.NullMarked;
