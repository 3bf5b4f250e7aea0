/**
 * One event loop's connections to a set of replicas, and which of them to ask next. The gateway and the load client are
 * built on it; each has its own rules for when to ask again.
 */
@NullMarked
package tipfleet.lab.balance;

import org.jspecify.annotations.NullMarked;
