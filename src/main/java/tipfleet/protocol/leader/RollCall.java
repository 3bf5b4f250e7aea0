package tipfleet.protocol.leader;

import java.util.HashSet;
import java.util.Set;
import tipfleet.chain.Chain;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.ToCoordinator.Memory;

/**
 * Keeps a new leader from granting a tip that the fleet has already left. Its log can lack commits if a quorum of disks
 * has gone back in time, and nothing in a log shows that. But replicas remember the newest chain that they have heard.
 *
 * <p>Disks go back only across a restart, which outlasts a lease. So one replica that was in contact until just now
 * vouches for the log, and an ordinary failover waits for nobody. Otherwise most of the fleet that the log knows must
 * be heard, however long that takes; only an operator can go on without them, by draining them. One of those has heard of
 * the last tip, unless the fleet changed by half after the log's time. A newer chain that any replica brings, then or
 * later, is adopted.
 */
final class RollCall {
    private final long term;
    private final Replay log;
    private final Effects effects;
    private final int needed;
    private final Set<String> accountedFor = new HashSet<>();
    private boolean vouchedFor;
    private long adoptingEpoch;

    RollCall(long term, Policy policy, Replay log, Effects effects) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        int fleet = log.state().fleetSize();
        int holdersOfAnyTip = Math.max(Math.ceilDiv(fleet, 2), policy.minCopies());
        needed = fleet - holdersOfAnyTip + 1;
    }

    void heard(String replica, Memory memory) {
        Chain newer = memory.newerChain();
        if (newer != null && newer.epoch() > adoptingEpoch && newer.supersedes(log.chain())) {
            adoptingEpoch = newer.epoch();
            effects.propose(term, new Command.AdoptChain(term, replica, newer));
        }
        vouchedFor |= memory.inContact();
        accountFor(replica);
    }

    /** The replica has been heard, or the operator has given up on it. */
    void accountFor(String replica) {
        if (missing() > 0) {
            accountedFor.add(replica);
        }
    }

    void committed(Command.AdoptChain adoption) {
        adoptingEpoch = adoption.chain().epoch() == adoptingEpoch ? 0 : adoptingEpoch;
    }

    /** How many more replicas must be accounted for. */
    int missing() {
        return vouchedFor ? 0 : Math.max(0, needed - accountedFor.size());
    }

    /** Whether the log's tip may be granted and moved. */
    boolean trustsLog() {
        return missing() == 0 && adoptingEpoch == 0;
    }
}
