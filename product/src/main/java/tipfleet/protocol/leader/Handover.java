package tipfleet.protocol.leader;

import java.util.HashSet;
import java.util.Set;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.log.Command;

/**
 * Moves the tip without stopping the fleet. The invariant: no epoch is used before every lease on the last has ended.
 *
 * <pre>
 *   cut at F        all acknowledged       committed       F
 *      |------------------|--------------------|-----------|---------
 *      leases on e run on, to F                grants for e+1, from F
 * </pre>
 *
 * <p>While someone owes an acknowledgement, F slides forward and the others are extended to it, so that replica
 * delays the tip and nobody's reads. Once the tip is proposed, F stays: the entry may commit whatever this node sees.
 */
final class Handover {
    private enum Phase {
        IDLE,
        CUTTING,
        PROPOSED
    }

    private final long term;
    private final Policy policy;
    private final Replay log;
    private final Fleet fleet;
    private final Grants grants;
    private final Effects effects;
    private final HandoverLead lead = new HandoverLead();
    /** Those whose leases may run past {@link #switchAt}. No grant does, so between slides this set only shrinks. */
    private final Set<Member> owing = new HashSet<>();

    private Phase phase = Phase.IDLE;
    private long switchAt;
    private long slides;

    Handover(long term, Policy policy, Replay log, Fleet fleet, Grants grants, Effects effects) {
        this.term = term;
        this.policy = policy;
        this.log = log;
        this.fleet = fleet;
        this.grants = grants;
        this.effects = effects;
    }

    /** Works towards making this block the tip. A later call may name another. */
    void advance(Registered next, long now) {
        if (phase == Phase.IDLE) {
            phase = Phase.CUTTING;
            lead.begin(fleet.members().size(), now);
            // With no lease running, as in a fleet that only confirms, there is nothing to schedule.
            schedule(lastLeaseEnd() <= now ? now : now + lead.nanos(), now);
        } else if (now >= nextDeadline()) {
            slides++;
            lead.lengthen();
            schedule(Math.clamp(lastLeaseEnd(), now + lead.reserveNanos(), now + lead.nanos()), now);
        }
        if (owing.size() <= fleet.members().size() / 10) {
            lead.mostAcknowledged(now);
        }
        if (phase == Phase.CUTTING && owing.isEmpty() && log.unknownLeasesEnd() <= switchAt) {
            phase = Phase.PROPOSED;
            lead.proposed(now);
            Chain chain = log.chain();
            effects.propose(
                    term,
                    new Command.MoveTip(
                            term,
                            chain.lastFork(),
                            chain.moveTip(next.hash(), policy.forkWindow(), fleet.appliedByHoldersOf(next)),
                            Math.max(0, switchAt - now)));
        }
    }

    /** There is no block to move to any more, as after a fork. */
    void cancel(long now) {
        if (phase == Phase.CUTTING) {
            resume(now);
        }
    }

    /** The proposal has been applied. The caller tells the replicas if it moved the tip. */
    void decided(boolean moved, long now) {
        lead.committed(now);
        if (moved) {
            grants.beginEpoch();
            phase = Phase.IDLE;
        } else {
            resume(now);
        }
    }

    void heardFrom(Member member) {
        if (member.lease.end() <= switchAt) {
            owing.remove(member);
        }
    }

    boolean waitsFor(Member member) {
        return owing.contains(member);
    }

    long slides() {
        return slides;
    }

    /** The last moment that leaves time to commit and to send the grants before the switch. */
    long nextDeadline() {
        return phase == Phase.CUTTING ? switchAt - lead.reserveNanos() : Timing.NEVER;
    }

    private void schedule(long time, long now) {
        switchAt = time;
        grants.capAt(time);
        Set<Member> alreadyCut = new HashSet<>(owing);
        owing.clear();
        for (Member member : fleet.members()) {
            if (member.lease.end() > time) {
                owing.add(member);
            }
            if (member.lease.end() > Timing.LONG_AGO && time > now && !alreadyCut.contains(member)) {
                grants.push(member, now);
            }
        }
    }

    private void resume(long now) {
        grants.capAt(Timing.NEVER);
        phase = Phase.IDLE;
        owing.clear();
        fleet.members().forEach(member -> grants.push(member, now));
    }

    private long lastLeaseEnd() {
        long end = log.unknownLeasesEnd();
        for (Member member : fleet.members()) {
            end = Math.max(end, member.lease.end());
        }
        return end;
    }
}
