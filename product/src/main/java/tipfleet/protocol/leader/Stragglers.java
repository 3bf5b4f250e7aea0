package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Registered;

/**
 * Finds the replicas that renew but are too slow. Each block has two timers: a short one that starts when all but a
 * few hold it, and a long one that starts when half do. While more than half lack it, neither runs.
 */
final class Stragglers {
    /** Whoever serves must have come as far as this order by this time. */
    private record Due(long order, long lastFork, long at) {}

    private static final Comparator<Due> SOONEST = Comparator.comparingLong(Due::at);

    private final Policy policy;
    private final Replay log;
    private final Fleet fleet;
    private final Standstill standstill;
    private final Census census;
    private final long inheritedHead;
    private final Queue<Due> shortTimers = new PriorityQueue<>(SOONEST);
    private final Queue<Due> longTimers = new PriorityQueue<>(SOONEST);
    private long nextDeadline = Timing.NEVER;

    Stragglers(Policy policy, Replay log, Fleet fleet, Standstill standstill) {
        this.policy = policy;
        this.log = log;
        this.fleet = fleet;
        this.standstill = standstill;
        this.census = fleet.census();
        Registered head = log.chain().head();
        this.inheritedHead = head == null ? 0 : head.order();
    }

    /** Benches those whose grace has run out, and returns them. */
    List<Member> advance(long now) {
        nextDeadline = Timing.NEVER;
        long possible = Math.max(log.tipOrder(), census.heldByAllServing());
        long pace = census.heldByHalf();
        if (pace <= possible) {
            return List.of();
        }
        shortTimers.removeIf(due -> due.order() <= log.tipOrder());
        longTimers.removeIf(due -> due.order() <= log.tipOrder());
        long nearlyAll = census.heldByAllButFew();
        if (nearlyAll > possible) {
            start(shortTimers, nearlyAll, now + census.shortGraceNanos());
        }
        // The last leader may have all but used up the long grace on a block of its time.
        long inherited = Math.min(pace, inheritedHead);
        if (inherited > possible) {
            start(longTimers, inherited, now + policy.doubleGraceNanos());
        }
        start(longTimers, pace, now + (possible > log.tipOrder() ? policy.longGraceNanos() : longGraceLeft(now)));

        List<Member> benched = new ArrayList<>();
        while (firstDue(longTimers) <= now) {
            bench(overdue(longTimers.remove(), pace), benched, now);
        }
        while (firstDue(shortTimers) <= now) {
            List<Member> overdue = overdue(shortTimers.remove(), pace);
            bench(overdue.size() <= census.roomOnBench() ? overdue : List.of(), benched, now);
        }
        nextDeadline = Math.min(firstDue(shortTimers), firstDue(longTimers));
        return benched;
    }

    long nextDeadline() {
        return nextDeadline;
    }

    /** A fork can find a second straggler before the tip has moved, and two long graces would outlast P4's 3 s. */
    private long longGraceLeft(long now) {
        long left = Timing.LONGEST_STANDSTILL - standstill.chosenNanos(now);
        return Math.min(policy.longGraceNanos(), Math.max(policy.doubleGraceNanos(), left));
    }

    private void start(Queue<Due> timers, long order, long at) {
        long lastFork = log.chain().lastFork();
        if (timers.stream().noneMatch(due -> due.order() >= order && due.lastFork() == lastFork && due.at() <= at)) {
            timers.add(new Due(order, lastFork, at));
        }
    }

    /** A fork does not reset the timers, or a ledger that forks often would let a stuck replica hold the tip. */
    private List<Member> overdue(Due due, long pace) {
        long lastFork = log.chain().lastFork();
        return fleet.members().stream()
                .filter(member -> member.state == ReplicaState.SERVING && member.progress(lastFork) < pace)
                .filter(member ->
                        (due.lastFork() == lastFork ? member.progress(lastFork) : member.reached) < due.order())
                .toList();
    }

    private void bench(List<Member> overdue, List<Member> benched, long now) {
        overdue.forEach(member -> fleet.bench(member, now));
        benched.addAll(overdue);
    }

    private static long firstDue(Queue<Due> timers) {
        return timers.isEmpty() ? Timing.NEVER : timers.element().at();
    }
}
