/**
 * A load balancer for replicas. Every replica gives the same answer, so a request that is late at one is simply asked of
 * another too. That hides what no replica can prevent: its whole machine standing still.
 */
@NullMarked
package tipfleet.serving.gateway;

import org.jspecify.annotations.NullMarked;
