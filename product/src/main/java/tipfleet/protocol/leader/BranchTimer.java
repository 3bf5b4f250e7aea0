package tipfleet.protocol.leader;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;

/**
 * Makes a provisional branch the head when no more of it comes. The leader runs this timer, or a feed that died would leave the dead
 * branch served. A live feed can prolong it, since only the feed knows when it answered, and whether a post is arriving.
 *
 * <p>A feed also falls silent if it is the leader that is paused or cut off. So the timer runs only while the leader hears the fleet.
 */
final class BranchTimer {
    /** The shortest cut after which a live feed can count as dead. */
    private static final long OUT_OF_TOUCH = Timing.SILENCE - Timing.RENEWAL_INTERVAL;

    private final long term;
    private final Replay log;
    private final Feeds feeds;
    private final Effects effects;

    private @Nullable Hash timed;
    private long dueAt = Timing.NEVER;
    private long heardAt = Timing.LONG_AGO;

    BranchTimer(long term, Replay log, Feeds feeds, Effects effects) {
        this.term = term;
        this.log = log;
        this.feeds = feeds;
        this.effects = effects;
    }

    void advance(long now) {
        Hash provisional = log.chain().provisional();
        if (!Objects.equals(provisional, timed)) {
            timed = provisional;
            dueAt = provisional == null ? Timing.NEVER : now + Timing.BRANCH_PAUSE;
        }
    }

    /** A feed or a replica has spoken. */
    void heard(long now) {
        if (now - heardAt >= OUT_OF_TOUCH) {
            timed = null;
        }
        heardAt = now;
        advance(now);
        if (timed != null && now >= dueAt && !feeds.holdBranch()) {
            dueAt = Timing.NEVER;
            effects.propose(term, new Command.EndBranch(term, timed));
        }
    }
}
