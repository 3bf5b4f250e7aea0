package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tipfleet.chain.Chain;
import tipfleet.chain.LostHistory;
import tipfleet.ledger.Hash;
import tipfleet.protocol.leader.FleetStatus.Unheard;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.RosterEntry;
import tipfleet.protocol.message.ToCoordinator.Memory;

/**
 * Keeps a leader from granting a tip that the fleet has already left. Its log can lack commits if a quorum of disks has
 * gone back in time. But replicas remember the newest chain that they have heard, and one that has gone further than the
 * log is adopted, whenever it comes.
 *
 * <p>That, or Raft's word that most logs are copies, puts the log <em>in doubt</em>. Then every replica must be heard,
 * since any two may have carried the tip on alone: those of the roster, gone or not, and as many more as the adopted
 * chain or the feed counts. The feed must be heard too, as it may be alone in knowing that others have joined. A drain
 * from an earlier term excuses no replica, as the log may have lost its undoing.
 *
 * <p>Without such a sign, waiting for all would turn each dead replica into an outage. Disks go back only across a
 * restart, which outlasts a lease, so one replica that was in contact until just now vouches for the log, and an ordinary
 * failover waits for nobody. Otherwise most of the fleet must be heard, not counting those on empty disks, or all
 * of it.
 *
 * <p>No wait has a time limit. Only an operator can go on without a replica, by draining it, or without the feed,
 * by starting an empty one.
 */
final class RollCall {
    private final long term;
    private final Policy policy;
    private final Replay log;
    private final Effects effects;
    private final int fleet;
    private final int most;

    /** Heard or drained in this term. */
    private final Set<String> accountedFor = new HashSet<>();

    /** Those of them that could have forgotten any tip. */
    private final Set<String> blank = new HashSet<>();

    /** The roster, and all that are accounted for. */
    private final Set<String> known = new HashSet<>();

    /** Of the roster, and neither heard nor drained. */
    private final Set<String> absent = new TreeSet<>();

    /** Those, and any unheard whose drain was made before this term or has been undone. */
    private final Set<String> absentInDoubt = new TreeSet<>();

    /** For each replica that has been heard, its {@link Memory#held}. */
    private final Map<String, List<Hash>> heldBy = new HashMap<>();

    private boolean feedHeard;
    private int countedByFeed;
    private boolean vouchedFor;
    private int adoptionsInFlight;
    private Chain lastProposed = Chain.EMPTY;

    RollCall(long term, Policy policy, Replay log, Effects effects) {
        this.term = term;
        this.policy = policy;
        this.log = log;
        this.effects = effects;
        fleet = log.state().fleetSize();
        int holdersOfAnyTip = Math.max(Math.ceilDiv(fleet, 2), policy.minCopies());
        most = fleet - holdersOfAnyTip + 1;
        log.state().roster().stream().map(RosterEntry::id).forEach(known::add);
        known.stream().filter(replica -> !log.state().isDrained(replica)).forEach(absent::add);
        absentInDoubt.addAll(known);
    }

    void heard(String replica, Memory memory) {
        Chain newer = memory.newerChain();
        if (newer != null && LostHistory.supersedes(newer, adoptionsInFlight > 0 ? lastProposed : log.chain())) {
            adopt(newer, true);
        }
        vouchedFor |= memory.inContact();
        if (memory.blank() && log.chain().version() > 0 && !accountedFor.contains(replica)) {
            blank.add(replica);
        }
        heldBy.put(replica, memory.held());
        accountFor(replica);
    }

    void feedHeard(int replicas) {
        feedHeard = true;
        countedByFeed = Math.max(countedByFeed, replicas);
    }

    /** Draining gives up on a replica. Undoing that matters only to a doubt: it must not stop a fleet that serves. */
    void drainChanged(String replica) {
        if (log.state().isDrained(replica)) {
            accountFor(replica);
        } else if (!heldBy.containsKey(replica)) {
            absentInDoubt.add(replica);
        }
    }

    /** Ends a doubt, if nobody is left to hear. */
    void advance() {
        if (log.state().inDoubt() && adoptionsInFlight == 0 && feedHeard && missing() == 0) {
            Set<Hash> held = new HashSet<>();
            heldBy.values().forEach(held::addAll);
            vouchedFor = true;
            adopt(LostHistory.presumeServed(log.chain(), held, policy.forkWindow()), false);
        }
    }

    void adoptionCommitted() {
        adoptionsInFlight--;
    }

    /** Whether the log is in doubt, or is about to be. */
    boolean doubtsLog() {
        return log.state().inDoubt() || adoptionsInFlight > 0;
    }

    /** Whether the log's tip may be granted and moved. */
    boolean trustsLog() {
        return !doubtsLog() && missing() == 0;
    }

    Unheard unheard() {
        boolean inDoubt = log.state().inDoubt();
        List<String> names = missing() == 0 ? List.of() : List.copyOf(inDoubt ? absentInDoubt : absent);
        return new Unheard(missing(), inDoubt, names, inDoubt && !feedHeard);
    }

    /** How many more replicas must be accounted for. */
    private int missing() {
        if (log.state().inDoubt()) {
            int counted = Math.max(log.chain().replicas(), countedByFeed);
            return absentInDoubt.size() + Math.max(0, counted - known.size());
        }
        int needed = Math.min(fleet, most + blank.size());
        return vouchedFor ? 0 : Math.clamp(needed - accountedFor.size(), 0, absent.size());
    }

    private void accountFor(String replica) {
        accountedFor.add(replica);
        known.add(replica);
        absent.remove(replica);
        absentInDoubt.remove(replica);
    }

    private void adopt(Chain chain, boolean provisional) {
        adoptionsInFlight++;
        lastProposed = chain;
        effects.propose(term, new Command.AdoptChain(term, chain, provisional));
    }
}
