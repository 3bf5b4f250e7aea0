package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/**
 * A node's reply to a poll. Only the answer matters to safety; the rest spreads the load.
 *
 * @param answer null while the node has not caught up, since it would name an old tip
 * @param leading whether the node leads, and so should be spared
 * @param fronts how many fronts of this kind have polled this node lately
 */
public record PollReply(@Nullable PollAnswer answer, boolean leading, int fronts) {
    private static final long LEAST_SPACING = Timing.MILLISECOND;

    /** Whatever the number of fronts and of their requests, a node gets at most 20,000 polls a second from each kind. */
    private static final long SPACING_PER_FRONT = 50_000;

    /** The least time between two polls of one front. */
    long spacingNanos() {
        return Math.max(LEAST_SPACING, fronts * SPACING_PER_FRONT);
    }
}
