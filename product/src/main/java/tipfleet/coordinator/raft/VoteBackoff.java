package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.PeerMessage.AskPreVote;
import tipfleet.coordinator.raft.PeerMessage.PreVote;
import tipfleet.coordinator.raft.PeerMessage.Vote;

/**
 * Two rules against split votes, which MicroRaft lacks. A member that has backed a candidate does not stand itself while
 * that candidate syncs its term. And when two members' requests for pre-votes cross, only one backs the other.
 */
final class VoteBackoff {
    /** Added to the measured round trip. */
    private static final long SLACK_NANOS = MILLISECONDS.toNanos(30);

    private final String self;
    private final RoundTrips roundTrips;
    private int backedPreVoteTerm;
    private long quietUntilNanos = Long.MIN_VALUE;
    private @Nullable AskPreVote ownRequest;
    private long crossingUntilNanos;

    VoteBackoff(String self, RoundTrips roundTrips) {
        this.roundTrips = roundTrips;
        this.self = self;
    }

    boolean allows(PeerMessage.Raft outgoing, long nowNanos, long syncNanos) {
        // A member that cannot hear asks for pre-votes for ever, so only the first in a term earns the pause.
        boolean firstPreVote =
                outgoing instanceof PreVote(int term, boolean granted) && granted && term > backedPreVoteTerm;
        if (firstPreVote) {
            backedPreVoteTerm = outgoing.term();
        }
        if (firstPreVote || (outgoing instanceof Vote vote && vote.granted())) {
            quietUntilNanos = nowNanos + SLACK_NANOS + roundTrips.quorumNanos() + 2 * syncNanos;
        }
        if (!(outgoing instanceof AskPreVote request)) {
            return true;
        }
        if (nowNanos >= quietUntilNanos && !request.equals(ownRequest)) {
            ownRequest = request;
            crossingUntilNanos = nowNanos + SLACK_NANOS + roundTrips.quorumNanos();
        }
        return nowNanos >= quietUntilNanos;
    }

    /** Of two equal requests that cross, that of the member whose name comes first is the one that is answered. */
    boolean heeds(String peer, PeerMessage.Raft incoming, long nowNanos) {
        return !(incoming.equals(ownRequest) && nowNanos < crossingUntilNanos && self.compareTo(peer) < 0);
    }
}
