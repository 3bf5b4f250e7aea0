package tipfleet.protocol.leader;

import java.util.HashSet;
import java.util.Set;
import tipfleet.chain.Chain;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.ToCoordinator.Memory;

/**
 * Keeps a new leader from granting a tip that the fleet has already left. Its log can lack commits if a quorum of disks
 * has gone back in time, and nothing in a log shows that. But replicas remember the newest chain that they have heard.
 *
 * <p>Disks go back only across a restart, which outlasts a lease. So one replica that was in contact until just now
 * vouches for the log, and an ordinary failover waits for nobody. Otherwise half of the known replicas must be heard,
 * since every tip reaches at least half. A newer chain that any replica brings, then or later, is adopted.
 */
final class RollCall {
    /** For the absent, from the first to be heard. It outlasts the 3.6 s in which a replica ignores a lower term. */
    private static final long PATIENCE = 4 * Timing.SECOND;

    private final long term;
    private final Replay log;
    private final Effects effects;
    private final long expected;
    private final Set<String> heard = new HashSet<>();
    private long patienceEnds = Timing.NEVER;
    private boolean complete;
    private long adoptingEpoch;

    RollCall(long term, Replay log, Effects effects) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        long present = log.state().roster().stream()
                .filter(entry -> entry.state() != ReplicaState.GONE)
                .count();
        expected = present > 0 ? present : log.state().roster().size();
    }

    void heard(String replica, Memory memory, long now) {
        Chain newer = memory.newerChain();
        if (newer != null && newer.epoch() > adoptingEpoch && newer.supersedes(log.chain())) {
            adoptingEpoch = newer.epoch();
            effects.propose(term, new Command.AdoptChain(term, replica, newer));
        }
        if (!complete) {
            heard.add(replica);
            patienceEnds = Math.min(patienceEnds, now + PATIENCE);
            complete = memory.inContact() || 2L * heard.size() >= expected;
        }
    }

    void committed(Command.AdoptChain adoption) {
        adoptingEpoch = adoption.chain().epoch() == adoptingEpoch ? 0 : adoptingEpoch;
    }

    /** Whether the log's tip may be granted and moved. */
    boolean trustsLog(long now) {
        complete |= now >= patienceEnds;
        return complete && adoptingEpoch == 0;
    }

    long nextDeadline() {
        return complete ? Timing.NEVER : patienceEnds;
    }
}
