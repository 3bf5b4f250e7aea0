package tipfleet.protocol.leader;

import static tipfleet.protocol.Timing.MAX_HANDOVER_LEAD;
import static tipfleet.protocol.Timing.MILLISECOND;

import java.util.HashSet;
import java.util.Set;
import tipfleet.chain.Chain;
import tipfleet.chain.Registered;
import tipfleet.protocol.Timing;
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
    /** Covers the grants' way to the replicas, and a pause at either end. */
    private static final long BASE_RESERVE = 15 * MILLISECOND;

    /** What a message to one replica and its answer cost the leader, on a fast machine and on a slow or cold one. */
    private static final long QUICKEST_EXCHANGE = 20_000;

    private static final long SLOWEST_EXCHANGE = 300_000;

    private static final long USUAL_LONGEST_LEAD = MAX_HANDOVER_LEAD / 2;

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
    /** Those whose leases may run past {@link #switchAt}. No grant does, so between slides this set only shrinks. */
    private final Set<Member> owing = new HashSet<>();

    private Phase phase = Phase.IDLE;
    private long switchAt;
    private long lead;
    private long reserve;
    private long proposedAt;
    private long recentCommitNanos = 5 * MILLISECOND;
    private long slides;
    private long cutAt = Timing.NEVER;

    /** From a cut until nine in ten have acknowledged it. Until it has timed one, a leader assumes the worst. */
    private long recentBroadcastNanos = Timing.NEVER;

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
            cutAt = now;
            int members = fleet.members().size();
            long broadcast = Math.clamp(recentBroadcastNanos, members * QUICKEST_EXCHANGE, members * SLOWEST_EXCHANGE);
            reserve = Math.min(
                    USUAL_LONGEST_LEAD,
                    Math.min(USUAL_LONGEST_LEAD / 2, BASE_RESERVE + 2 * recentCommitNanos) + broadcast);
            // The cuts must go out and their acknowledgements come in, or a slide adds to the load that delayed them.
            lead = Math.min(MAX_HANDOVER_LEAD, reserve + Math.max(reserve, 3 * broadcast));
            // With no lease running, as in a fleet that only confirms, there is nothing to schedule.
            schedule(lastLeaseEnd() <= now ? now : now + lead, now);
        } else if (now >= nextDeadline()) {
            // Each slide costs a message to everyone, so they get longer.
            slides++;
            lead = Math.max(lead, Math.min(USUAL_LONGEST_LEAD, 2 * lead));
            schedule(Math.clamp(lastLeaseEnd(), now + reserve, now + lead), now);
        }
        if (cutAt <= now && owing.size() <= fleet.members().size() / 10) {
            recentBroadcastNanos =
                    fadingPeak(recentBroadcastNanos == Timing.NEVER ? 0 : recentBroadcastNanos, now - cutAt);
            cutAt = Timing.NEVER;
        }
        if (phase == Phase.CUTTING && owing.isEmpty() && log.unknownLeasesEnd() <= switchAt) {
            phase = Phase.PROPOSED;
            proposedAt = now;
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
        recentCommitNanos = fadingPeak(recentCommitNanos, now - proposedAt);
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
        return phase == Phase.CUTTING ? switchAt - reserve : Timing.NEVER;
    }

    /** One slow step lengthens the next few handovers, and then is forgotten. */
    private static long fadingPeak(long peak, long latest) {
        return Math.max(latest, peak * 3 / 4);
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
