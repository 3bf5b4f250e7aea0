package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LostHistory;
import tipfleet.protocol.leader.Attendance.Standing;
import tipfleet.protocol.leader.FleetStatus.Unheard;
import tipfleet.protocol.leader.FleetStatus.Unheard.Cause;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator.Memory;

/**
 * Keeps a leader from granting a tip that the fleet has already left. Its log can lack commits if a quorum of disks has
 * gone back in time. But replicas remember the newest chain that they have heard, and one that has gone further than the
 * log is adopted, whenever it comes.
 *
 * <p>That, a feed that has seen more than the log, or Raft's word that most logs are copies, puts the log <em>in
 * doubt</em>. Then every replica must be heard, since any two may have carried the tip on alone: those of the roster, gone
 * or not, and as many more as the adopted chain or the feed counts. The feed must be heard too, as it may be alone in
 * knowing that others have joined.
 *
 * <p>Without such a sign, waiting for all would turn each dead replica into an outage. Disks go back only across a
 * restart, which outlasts a lease, so one replica that was in contact until just now vouches for the log, and an ordinary
 * failover waits for nobody. Otherwise most of the fleet must be heard, not counting those on empty disks, or all of it.
 * If most coordinator nodes have restarted, it takes a {@link Majority} and {@link Witnesses} too.
 *
 * <p>No wait has a time limit. Only an operator can go on without a replica, by draining it, or without the feed's
 * own folder, by giving the fleet's size.
 */
final class RollCall {
    private final long term;
    private final Policy policy;
    private final Replay log;
    private final Effects effects;
    private final Attendance attendance;
    private final Witnesses witnesses;
    private final Majority majority;
    private final int fleet;
    private final int most;

    /** For each replica that has been heard, its {@link Memory#held}. */
    private final Map<String, List<Hash>> heldBy = new HashMap<>();

    private boolean feedHeard;
    private boolean feedRemembers;
    private int countedByFeed;
    private boolean vouchedFor;
    private int adoptionsInFlight;
    private Chain lastProposed = Chain.EMPTY;

    /** @param restart the last term that began with most coordinator nodes restarting; or 0 */
    RollCall(long term, long restart, Policy policy, Replay log, Effects effects) {
        this.term = term;
        this.policy = policy;
        this.log = log;
        this.effects = effects;
        attendance = new Attendance(log.state());
        fleet = log.state().fleetSize();
        int holdersOfAnyTip = Math.max(Math.ceilDiv(fleet, 2), policy.minCopies());
        most = fleet - holdersOfAnyTip + 1;
        witnesses = new Witnesses(policy, log);
        majority = new Majority(policy, log.state());
        if (restart <= log.state().trustedIn()) {
            trustRestart();
        }
        reviewWitnesses();
    }

    void heard(String replica, Memory memory) {
        Chain newer = memory.newerChain();
        if (newer != null && LostHistory.supersedes(newer, adoptionsInFlight > 0 ? lastProposed : log.chain())) {
            adopt(newer, true);
        }
        vouchedFor |= memory.inContact();
        if (memory.inContact() && memory.serving()) {
            trustRestart();
        }
        heldBy.put(replica, memory.held());
        boolean blank = memory.blank() && log.chain().version() > 0;
        attendance.heard(replica, blank);
        majority.accountFor(replica, blank);
        reviewWitnesses();
    }

    void feedHeard(FromFeed.Subscribe feed) {
        feedHeard = true;
        feedRemembers |= feed.replicas() > 0 && !feed.copied();
        countedByFeed = Math.max(countedByFeed, feed.replicas());
        Chain chain = log.chain();
        if (feed.chainVersion() > chain.version() && !vouchedFor && !isInDoubt()) {
            adopt(chain, true);
        }
        witnesses.feedHasSeen(feed.chainVersion());
    }

    /** Draining gives up on a replica. */
    void drainChanged(String replica) {
        boolean drained = log.state().isDrained(replica);
        attendance.drainChanged(replica, drained);
        if (drained) {
            majority.accountFor(replica, false);
        }
        reviewWitnesses();
    }

    /** Ends a doubt, if nobody is left to hear. */
    void advance() {
        if (log.state().inDoubt() && adoptionsInFlight == 0 && isCounted() && missingOfAll() == 0) {
            Set<Hash> held = new HashSet<>();
            heldBy.values().forEach(held::addAll);
            vouchedFor = true;
            trustRestart();
            adopt(LostHistory.presumeServed(log.chain(), held, policy.forkWindow()), false);
        }
    }

    void adoptionCommitted() {
        adoptionsInFlight--;
    }

    /**
     * A chain that has lost its end would misjudge blocks, and one added to it would hide what the replicas bring. And a
     * feed that was shown it would witness it to the next leader.
     */
    boolean admitsFeed() {
        return !witnesses.areLacking() && majority.missing() == 0 && !isInDoubt();
    }

    /** Whether the log's tip may be granted and moved. */
    boolean trustsLog() {
        return admitsFeed() && missingOfMost() == 0;
    }

    /** See {@link Witnesses#oldestServable}. */
    long oldestServable() {
        return witnesses.oldestServable();
    }

    Unheard unheard() {
        if (log.state().inDoubt()) {
            return new Unheard(missingOfAll(), Cause.DOUBT, attendance.names(Standing::mayKnowBetter), !isCounted());
        } else if (majority.missing() > missingOfMost()) {
            return new Unheard(majority.missing(), Cause.OUTAGE, majority.absent(), false);
        } else if (missingOfMost() > 0) {
            return new Unheard(missingOfMost(), Cause.OUTAGE, attendance.names(Standing.AWAITED::equals), false);
        } else if (witnesses.areLacking()) {
            int count = witnesses.missing(missingOfAll(), blank());
            return new Unheard(count, Cause.NO_WITNESS, attendance.names(Standing::mayKnowBetter), false);
        } else if (log.tipOrder() < oldestServable()) {
            return new Unheard(missingOfAll(), Cause.TIP_BEHIND, attendance.names(Standing::mayKnowBetter), false);
        }
        return new Unheard(0, Cause.OUTAGE, List.of(), false);
    }

    /** No restart of the coordinator can have cost the log anything. */
    private void trustRestart() {
        witnesses.excuse();
        majority.excuse();
    }

    /** Whether the fleet's size is known. It may have grown with no replica in the log hearing of it. */
    private boolean isCounted() {
        return feedHeard
                && (feedRemembers || policy.fleetSize() > 0 || log.chain().version() == 0);
    }

    private void reviewWitnesses() {
        witnesses.replicasHaveSpoken(missingOfAll(), blank(), heldBy.values());
    }

    private int blank() {
        return attendance.count(Standing.BLANK::equals);
    }

    private boolean isInDoubt() {
        return log.state().inDoubt() || adoptionsInFlight > 0;
    }

    private int missingOfAll() {
        int counted = Math.max(policy.fleetSize(), Math.max(log.chain().replicas(), countedByFeed));
        return attendance.count(Standing::mayKnowBetter) + Math.max(0, counted - attendance.size());
    }

    private int missingOfMost() {
        if (vouchedFor) {
            return 0;
        }
        int needed = Math.min(fleet, most + blank());
        return Math.clamp(
                needed - attendance.count(Standing::isAccountedFor), 0, attendance.count(Standing.AWAITED::equals));
    }

    private void adopt(Chain chain, boolean provisional) {
        adoptionsInFlight++;
        lastProposed = chain;
        effects.propose(term, new Command.AdoptChain(term, chain, provisional));
    }
}
