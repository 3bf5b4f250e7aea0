package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.NodeRole;

/**
 * What the faults mean for the fleet at each moment. Every doubt favours the fleet: a replica counts as cut off only
 * while it certainly was, and a node counts as impaired whenever it may have been.
 */
final class Conditions {
    /** A fault is logged once it has taken effect, so its first effects come a little earlier. */
    private static final long ONSET = 500 * Times.MILLISECOND;

    /** A longer delay, or one of unknown length, may be as good as a cut. */
    private static final long HARMLESS_DELAY = 100 * Times.MILLISECOND;

    /** A time in which a node may not have been doing its part. */
    record Impairment(String node, FaultKind kind, Period period) {}

    private final Run run;
    private final FaultLog log;
    private final List<Impairment> impairments = new ArrayList<>();
    private final TreeSet<Long> turningPoints = new TreeSet<>();

    Conditions(Run run) {
        this.run = run;
        log = run.log();
        for (Fault fault : log.faults()) {
            turningPoints.add(fault.startMicros());
            for (String node : fault.nodes()) {
                long end = fault.endMicros(node);
                long back = Math.min(backAt(run, fault, node), end + returnLimit(fault.kind()));
                Period period = new Period(fault.startMicros() - ONSET - run.clockSlack(), back + run.clockSlack());
                turningPoints.addAll(List.of(end, period.start(), period.end()));
                if (impairs(fault)) {
                    impairments.add(new Impairment(node, fault.kind(), period));
                }
            }
        }
    }

    private static boolean impairs(Fault fault) {
        return fault.kind() != FaultKind.CLOCK_STEP && fault.delayMicros() > HARMLESS_DELAY;
    }

    static long returnLimit(FaultKind kind) {
        return kind.losesData() ? Limits.REBUILD : Limits.RETURN;
    }

    /** When a healed node was seen to take part again, or {@link Fault#NEVER}. */
    static long backAt(Run run, Fault fault, String node) {
        return NodeRole.of(node).isFront()
                ? run.firstAnswer(node, fault.endMicros(node))
                : fault.readyMicros().getOrDefault(node, Fault.NEVER);
    }

    Stream<Impairment> impairmentsOf(String node) {
        return impairments.stream().filter(impairment -> impairment.node().equals(node));
    }

    /** The replicas that were dead, paused or cut off at some time in this period, or were not yet back from it. */
    Set<String> replicasAbsentIn(Period period) {
        return impairments.stream()
                .filter(impairment ->
                        impairment.kind().removes() && impairment.period().overlaps(period))
                .map(Impairment::node)
                .filter(node -> NodeRole.of(node) == NodeRole.REPLICA)
                .collect(Collectors.toSet());
    }

    /**
     * The lives of the node's processes that may have started under a stepped clock, each with the outage before it. A
     * process reads the wall clock once, before it takes part, so a later step does not spoil its times.
     */
    List<Period> livesWithWrongClock(String node) {
        List<Fault> own = log.faults().stream()
                .filter(fault -> fault.nodes().contains(node))
                .toList();
        List<Period> stepped = own.stream()
                .filter(fault -> fault.kind() == FaultKind.CLOCK_STEP)
                .map(step -> new Period(step.startMicros() - ONSET, step.endMicros(node)))
                .toList();
        List<Fault> outages =
                own.stream().filter(fault -> fault.kind().endsProcess()).toList();
        List<Period> lives = new ArrayList<>();
        for (Fault outage : outages) {
            long started = outage.endMicros(node);
            long nextStarted = outages.stream()
                    .mapToLong(next -> next.endMicros(node))
                    .filter(moment -> moment > started)
                    .reduce(Fault.NEVER, Math::min);
            long tookPart = Math.min(backAt(run, outage, node), nextStarted);
            if (new Period(started, tookPart + run.clockSlack()).overlapsAny(stepped)) {
                lives.add(new Period(outage.startMicros(), nextStarted + run.clockSlack()));
            }
        }
        return lives;
    }

    /** When the replica certainly could reach no quorum of the coordinator. */
    List<Period> cutOff(String replica) {
        return when(moment -> {
            int named = 0;
            int reachable = 0;
            for (String coordinator : faultyCoordinators(moment)) {
                named++;
                if (!halted(coordinator, moment) && !separated(replica, coordinator, moment)) {
                    reachable++;
                }
            }
            // Coordinator nodes that no present fault names are on the far side of every partition.
            if (!separated(replica, "", moment)) {
                reachable += log.coordinators() - named;
            }
            return reachable < log.quorum();
        });
    }

    /** When the promises let the tip wait: no quorum, neither every node nor the archive, no block from the feeds, or most live replicas without it. */
    List<Period> tipMayWait() {
        long feeds = log.addresses().values().stream()
                .filter(name -> name.startsWith("feed"))
                .distinct()
                .count();
        return when(moment -> fleetCannotAdvance(moment, _ -> true)
                || impaired(NodeRole.FEED, moment, _ -> true) >= Math.max(1, feeds)
                || faulty(NodeRole.LEDGER, moment));
    }

    /** The same for a block that has already spread, and so needs neither the feed nor the ledger. */
    List<Period> spreadBlockMayWait() {
        return when(moment -> fleetCannotAdvance(moment, _ -> true));
    }

    /** The same for a block that most replicas hold. A stall explains nothing where the replica's log says what it held. */
    List<Period> heldBlockMayWait(Predicate<String> hasLog) {
        Predicate<Impairment> counts = one -> one.kind() != FaultKind.STALL || !hasLog.test(one.node());
        return when(moment -> fleetCannotAdvance(moment, counts));
    }

    private boolean fleetCannotAdvance(long moment, Predicate<Impairment> counts) {
        long sound = log.replicas() - impaired(NodeRole.REPLICA, moment, counts);
        boolean tipCouldBeLost =
                faulty(NodeRole.ARCHIVE, moment) && impaired(NodeRole.COORDINATOR, moment, _ -> true) > 0;
        return quorumInDoubt(moment)
                || tipCouldBeLost
                || rewinding(moment)
                || sound == 0
                || sound * 2 < log.replicas() - removedReplicas(moment);
    }

    /** Dead, paused and cut-off replicas count for nothing, however many they are. */
    private long removedReplicas(long moment) {
        return log.faults().stream()
                .filter(fault -> fault.kind().removes() && fault.startMicros() - ONSET - run.clockSlack() <= moment)
                .flatMap(fault -> fault.nodes(NodeRole.REPLICA).stream().filter(node -> moment < fault.endMicros(node)))
                .distinct()
                .count();
    }

    /** When the fleet may be unable to answer. Neither the feed, the archive nor a shared stall of imports is a reason. */
    List<Period> readsMayFail() {
        return when(this::fleetCannotAnswer);
    }

    /** When what needs the archive may fail: a read of evicted history, or the start of a replica without its data. */
    List<Period> archiveReadsMayFail() {
        return when(moment -> fleetCannotAnswer(moment) || faulty(NodeRole.ARCHIVE, moment));
    }

    private boolean fleetCannotAnswer(long moment) {
        return quorumInDoubt(moment)
                || rewinding(moment)
                || impaired(NodeRole.REPLICA, moment, one -> one.kind() != FaultKind.STALL) >= log.replicas();
    }

    private boolean rewinding(long moment) {
        return active(moment).anyMatch(fault -> fault.kind() == FaultKind.REWIND);
    }

    private boolean quorumInDoubt(long moment) {
        return log.coordinators() - impaired(NodeRole.COORDINATOR, moment, _ -> true) < log.quorum();
    }

    private long impaired(NodeRole role, long moment, Predicate<Impairment> counts) {
        return impairments.stream()
                .filter(impairment -> impairment.period().contains(moment) && counts.test(impairment))
                .map(Impairment::node)
                .filter(node -> NodeRole.of(node) == role)
                .distinct()
                .count();
    }

    private Stream<Fault> active(long moment) {
        return log.faults().stream()
                .filter(Conditions::impairs)
                .filter(fault -> fault.startMicros() <= moment && moment < fault.endMicros());
    }

    private List<String> faultyCoordinators(long moment) {
        return active(moment)
                .flatMap(fault -> fault.nodes(NodeRole.COORDINATOR).stream())
                .distinct()
                .toList();
    }

    private boolean faulty(NodeRole role, long moment) {
        return active(moment).anyMatch(fault -> !fault.nodes(role).isEmpty());
    }

    private boolean halted(String node, long moment) {
        return active(moment).anyMatch(fault -> fault.kind().halts() && fault.affects(node, moment));
    }

    private boolean separated(String one, String other, long moment) {
        return active(moment)
                .anyMatch(fault ->
                        fault.kind().separates() && fault.affects(one, moment) != fault.affects(other, moment));
    }

    /** The periods, in order and apart, in which the condition holds. It can change only at a turning point. */
    private List<Period> when(LongPredicate condition) {
        List<Period> periods = new ArrayList<>();
        Long start = null;
        for (long moment : turningPoints) {
            boolean holds = condition.test(moment);
            if (holds && start == null) {
                start = moment;
            } else if (!holds && start != null) {
                periods.add(new Period(start, moment));
                start = null;
            }
        }
        return periods;
    }
}
