package tipfleet.protocol.leader;

import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Tip;

/**
 * Going down to a block that is lower than the tip makes payments that are on both branches blink out. So the tip passes
 * over one while the replicas import the blocks that are registered after it. It never waits for a block that may not
 * come, which P4 does not allow.
 */
final class ForkPatience {
    /** After a fault, P4 gives the tip this long to reach the newest block that all hold, however low that is. */
    private static final long CATCH_UP = 5 * Timing.SECOND;

    private ForkPatience() {}

    /**
     * When the tip may go to {@code next}, which is one of its successors.
     *
     * @param faultSeenAt no earlier than the last fault of a replica
     */
    static long endsAt(Replay log, Registered next, long faultSeenAt, long now) {
        Tip tip = log.chain().tip();
        if (tip == null || next.height() >= tip.block().height()) {
            return Timing.LONG_AGO;
        }
        boolean moreIsComing = next.order() < log.chain().headOrder();
        // Counted from the fork, the patience would add to whatever the tip had been waiting for until then.
        return moreIsComing && now >= faultSeenAt + CATCH_UP
                ? log.behindSince() + Timing.LONGEST_STANDSTILL
                : Timing.LONG_AGO;
    }
}
