package tipfleet.protocol.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;

/**
 * What the log remembers of the publishers' posts and reports.
 *
 * @param lost whether the present alarm rests on a publisher's word
 * @param reportedHead the {@linkplain tipfleet.protocol.chain.Chain#headVersion version} of the last head that had a report with a turn
 * @param expectsReports whether a publisher has been reporting on itself
 * @param burstFeeds the feeds that a provisional branch waits for
 * @param offeredFork a block that a feed was asked to make the head, and could not yet
 * @param overdue whether the present alarm stands only because a fork has waited too long
 */
public record PublisherWord(
        boolean lost,
        long reportedHead,
        boolean expectsReports,
        List<String> burstFeeds,
        @Nullable BlockInfo offeredFork,
        boolean overdue) {
    public static final PublisherWord NONE = new PublisherWord(false, 0, false, List.of(), null, false);

    /** No node can have this name, since it has spaces. */
    private static final String LOST_FEED = "a feed from before the restore";

    /** The branch then waits as for any feed that never returns: until a 202 for its newest block. */
    PublisherWord awaitingLostFeed() {
        return new PublisherWord(lost, reportedHead, expectsReports, List.of(LOST_FEED), offeredFork, overdue);
    }
}
