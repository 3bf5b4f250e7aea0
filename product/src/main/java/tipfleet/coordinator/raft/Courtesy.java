package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tipfleet.coordinator.raft.PeerMessage.AskPreVote;
import tipfleet.coordinator.raft.PeerMessage.PreVote;
import tipfleet.coordinator.raft.PeerMessage.Vote;

/**
 * Keeps a member that has backed a candidate from standing itself while that candidate syncs its term. MicroRaft has no
 * such pause, so the slower the disks, the more often it splits the vote.
 */
final class Courtesy {
    private static final long ROUND_TRIP_ALLOWANCE_NANOS = MILLISECONDS.toNanos(30);

    private int backedPreVoteTerm;
    private long quietUntilNanos = Long.MIN_VALUE;

    boolean allows(PeerMessage.Raft outgoing, long nowNanos, long syncNanos) {
        // A member that cannot hear asks for pre-votes for ever, so only the first in a term earns the pause.
        boolean firstPreVote =
                outgoing instanceof PreVote(int term, boolean granted) && granted && term > backedPreVoteTerm;
        if (firstPreVote) {
            backedPreVoteTerm = outgoing.term();
        }
        if (firstPreVote || (outgoing instanceof Vote vote && vote.granted())) {
            quietUntilNanos = nowNanos + ROUND_TRIP_ALLOWANCE_NANOS + 2 * syncNanos;
        }
        return !(outgoing instanceof AskPreVote) || nowNanos >= quietUntilNanos;
    }
}
