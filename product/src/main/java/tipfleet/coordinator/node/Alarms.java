package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tipfleet.coordinator.node.CoordinatorHost.Observation;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.runtime.control.FleetView.Alarm;

/** What needs an operator, in words. */
final class Alarms {
    /** A straggler is benched within this time, so a longer wait has a cause that will not mend itself. */
    private static final long HELD_NANOS = SECONDS.toNanos(3);

    private static final int MAX_NAMED = 20;

    private Alarms() {}

    static List<Alarm> of(Observation seen, RaftMember member, int fleetSize) {
        List<String> awaited = member.awaited();
        List<Alarm> alarms = new ArrayList<>();
        if (!awaited.isEmpty()) {
            alarms.add(new Alarm("recovering", recovering(awaited)));
        } else if (member.leader().isEmpty()) {
            alarms.add(new Alarm("no_leader", "the coordinator has no leader, so replicas refuse queries"));
        }
        Map<String, MemberStatus> heard = member.members();
        for (String seat : member.group().seats()) {
            MemberStatus status = heard.get(seat);
            if (status == null) {
                alarms.add(new Alarm("coordinator_unreachable", seat + " is not heard from"));
            } else if (status.diskTrouble() != null) {
                alarms.add(new Alarm(
                        "coordinator_disk",
                        seat + " cannot write its log, and takes no part until it can: " + status.diskTrouble()));
            }
        }
        BlockInfo tooDeep = seen.status().tooDeepFork();
        if (tooDeep != null) {
            alarms.add(
                    new Alarm("fork_too_deep", "block " + tooDeep + " forks below the final height, and was refused"));
        }
        FleetStatus.Leading leading = seen.status().leading();
        if (leading != null) {
            alarms.addAll(waits(leading, !seen.peers().feeds().isEmpty()));
        }
        misfit(seen.status(), fleetSize).ifPresent(alarms::add);
        List<FleetStatus.Replica> troubled = seen.status().replicas().stream()
                .filter(replica -> replica.trouble() != null)
                .toList();
        if (!troubled.isEmpty()) {
            String others =
                    troubled.size() > 1 ? " (and " + (troubled.size() - 1) + " more replicas report trouble)" : "";
            alarms.add(new Alarm(
                    "replica_trouble",
                    troubled.getFirst().id() + ": " + troubled.getFirst().trouble() + others));
        }
        return alarms;
    }

    /** The setting matters only after a restart or a restore, which is too late to learn that it is out of date. */
    private static Optional<Alarm> misfit(FleetStatus status, int fleetSize) {
        long live = status.replicas().stream()
                .filter(replica -> !replica.drained() && replica.state() != ReplicaState.GONE)
                .count();
        long undrained =
                status.replicas().stream().filter(replica -> !replica.drained()).count();
        boolean tooLow = live > fleetSize;
        boolean tooHigh = fleetSize > 2 && 2 * undrained <= fleetSize;
        if (fleetSize == 0 || status.chain().tip() == null || !(tooLow || tooHigh)) {
            return Optional.empty();
        }
        return Optional.of(new Alarm(
                "fleet_size",
                "--fleet-size is %d, but %d replicas are not drained, so %s. If the fleet has changed for good, restart the coordinator nodes in turn with its new size"
                        .formatted(
                                fleetSize,
                                tooLow ? live : undrained,
                                tooLow
                                        ? "a restore could lose tips"
                                        : "a restart of most coordinator nodes would stop all queries")));
    }

    /** During a roll call the tip cannot move and the feed is not let in, so neither is worth an alarm of its own. */
    private static List<Alarm> waits(FleetStatus.Leading leading, boolean feedConnected) {
        List<Alarm> alarms = new ArrayList<>();
        if (leading.unheard().count() > 0) {
            alarms.add(new Alarm("replicas_unheard", explain(leading.unheard())));
        }
        if (leading.unheard().feed()) {
            alarms.add(new Alarm(
                    "feed_unheard",
                    "waiting for the feed: the log may be from a backup, and the feed may know of replicas that have"
                            + " joined since. If it is down, start it. If it runs, its folder is empty or a copy: restart the coordinator nodes"
                            + " with --fleet-size, the number of replicas that the fleet has"));
        }
        if (!alarms.isEmpty()) {
            return alarms;
        }
        if (leading.waitingNanos() > HELD_NANOS) {
            alarms.add(new Alarm(
                    "tip_held",
                    "the tip has waited %d s: %s"
                            .formatted(NANOSECONDS.toSeconds(leading.waitingNanos()), explain(leading.waitingFor()))));
        }
        if (!feedConnected) {
            alarms.add(new Alarm("no_feed", "no feed is connected, so no block can be published"));
        }
        return alarms;
    }

    static String recovering(List<String> awaited) {
        return "this node cannot vote until it has checked its log against that of " + String.join(", ", awaited)
                + ". If a disk is lost for good, see `tipfleet members --help`; a new cluster needs `tipfleet coordinator"
                + " --create` first";
    }

    private static String explain(FleetStatus.Unheard unheard) {
        List<String> absent = unheard.absent();
        List<String> who = new ArrayList<>(absent.subList(0, Math.min(absent.size(), MAX_NAMED)));
        if (absent.size() > MAX_NAMED) {
            who.add(absent.size() - MAX_NAMED + " more that are listed as gone");
        }
        if (unheard.count() > absent.size()) {
            who.add(unheard.count() - absent.size()
                    + " that the log has lost, or that only --fleet-size counts (lower that if the fleet has shrunk)");
        }
        String why = switch (unheard.cause()) {
            case OUTAGE -> "";
            case NO_WITNESS ->
                "most coordinator nodes have restarted, and no feed with an up-to-date folder has confirmed their log, so ";
            case TIP_BEHIND ->
                "a newer block may have been served before the coordinator restarted, so unless the tip reaches it, ";
            case DOUBT -> "the log may be from a backup, so ";
        };
        return why
                + "nothing is served until %d more of the replicas have been heard, since they may know a later tip. Absent: %s."
                        .formatted(unheard.count(), String.join(", ", who))
                + " Start them, or `tipfleet drain` those that are gone for good"
                + (unheard.cause() == FleetStatus.Unheard.Cause.OUTAGE ? "" : ", even if they were drained before");
    }

    private static String explain(FleetStatus.Wait wait) {
        return switch (wait) {
            case NOTHING, HANDOVER -> "the next tip is being agreed";
            case ABSENT_REPLICAS ->
                "most replicas are gone. Start them, or `tipfleet drain` those that are gone for good";
            case COPIES -> "too few replicas hold the next block for it to be durable";
            case MOST_REPLICAS -> "most replicas lack the next block";
            case STRAGGLERS -> "some replicas lack the next block";
            case REST_OF_FORK -> "replicas are importing a new branch, and what they hold of it is lower than the tip";
        };
    }
}
