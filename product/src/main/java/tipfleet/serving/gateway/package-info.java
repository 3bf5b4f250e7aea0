/**
 * The fleet's front door. Every replica gives the same answer, so a request that is late at one is simply asked of
 * another too. That hides what no replica can prevent: its whole machine standing still. An answer is passed on only
 * once a poll of the coordinator has proved its block to be the tip.
 */
@NullMarked
package tipfleet.serving.gateway;

import org.jspecify.annotations.NullMarked;
