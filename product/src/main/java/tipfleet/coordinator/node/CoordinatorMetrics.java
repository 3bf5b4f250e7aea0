package tipfleet.coordinator.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.FleetView.Zone;
import tipfleet.runtime.os.Metrics;

/** A node's metrics. Those that only the leader knows are 0 or absent on the others, so alert on the maximum. */
final class CoordinatorMetrics {
    /** Bounds the series that one scrape can name when a whole fleet is slow. */
    private static final int MOST_NAMED = 20;

    private static final String DRAINED = "drained";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final FleetReporter reporter;

    private CoordinatorMetrics(FleetReporter reporter) {
        this.reporter = reporter;
    }

    static PrometheusRegistry register(FleetReporter reporter, RaftMember member, NodeCounters counters) {
        CoordinatorMetrics metrics = new CoordinatorMetrics(reporter);
        metrics.chain();
        metrics.replicas();
        metrics.zones();
        metrics.cluster(member);
        metrics.work(counters);

        return metrics.registry;
    }

    private void chain() {
        Metrics.gauge(
                registry,
                "tipfleet_fleet_tip_age_seconds",
                "Time since this node saw the tip move.",
                () -> reporter.observe().tipAgeNanos() / 1e9);
        gauge("tipfleet_fleet_tip_height", "The tip's height.", status -> {
            TipId tip = status.tip();
            return tip == null ? Double.NaN : tip.height();
        });
        gauge("tipfleet_fleet_head_height", "The height of the newest registered block.", status -> {
            Registered head = status.chain().head();
            return head == null ? Double.NaN : head.height();
        });
        gauge(
                "tipfleet_fleet_epoch",
                "The number of tips so far.",
                status -> status.chain().epoch());
        gauge(
                "tipfleet_fleet_fork_too_deep",
                "1 if the newest block offered forks below the final height, or a fork has waited for 30 s.",
                status -> status.tooDeepFork() == null && !status.forkOverdue() ? 0 : 1);
        gauge(
                "tipfleet_fleet_rewinding",
                "1 while the fleet refuses queries on its way to a deep fork's branch.",
                status -> status.chain().rewind() == null ? 0 : 1);
        leaderGauge(
                "tipfleet_fleet_publisher_stalled",
                "1 if a publisher says that it is stuck, or all have stopped reporting.",
                leading -> leading.publisherStall() == null ? 0 : 1);
        leaderGauge(
                "tipfleet_fleet_tip_wait_seconds",
                "How long a newer block has waited to become the tip.",
                leading -> leading.waitingNanos() / 1e9);
    }

    private void replicas() {
        GaugeWithCallback.builder()
                .name("tipfleet_fleet_replicas")
                .help("Replicas by state. A drained one counts as that alone, so planned work raises no alert.")
                .labelNames("state")
                .callback(gauge -> {
                    Map<String, Long> counts = reporter.observe().status().replicas().stream()
                            .collect(groupingBy(
                                    replica -> replica.drained()
                                            ? DRAINED
                                            : replica.state().toString(),
                                    counting()));
                    Stream.concat(Arrays.stream(ReplicaState.values()).map(Object::toString), Stream.of(DRAINED))
                            .forEach(state ->
                                    gauge.call(counts.getOrDefault(state, 0L).doubleValue(), state));
                })
                .register(registry);
        GaugeWithCallback.builder()
                .name("tipfleet_fleet_holding_tip_back")
                .help("1 for each replica that the tip is waiting for, up to " + MOST_NAMED + ".")
                .labelNames("replica")
                .callback(gauge -> reporter.observe().status().replicas().stream()
                        .filter(FleetStatus.Replica::holdsTipBack)
                        .limit(MOST_NAMED)
                        .forEach(replica -> gauge.call(1, replica.id())))
                .register(registry);
        Metrics.gauge(
                registry,
                "tipfleet_fleet_feeds",
                "Feeds linked to this node as their leader.",
                () -> reporter.observe().peers().feeds().size());
        Metrics.counter(
                registry,
                "tipfleet_fleet_benchings_total",
                "Replicas benched in this node's present term as leader.",
                () -> ifLeading(reporter.observe().status(), FleetStatus.Leading::benchings));
    }

    private void zones() {
        zoneGauge("tipfleet_zone_serving_replicas", "Replicas that serve.", Zone::serving);
        zoneGauge(
                "tipfleet_zone_busy_ratio",
                "The part of their processor time that they use.",
                zone -> zone.busyPercent() / 100.0);
        gauge(
                "tipfleet_zone_alarms",
                "Zones that are down or slow, or that the fleet could not do without. The status names them.",
                status -> reporter.zones(status).alarms().size());
        gauge(
                "tipfleet_fleet_gateways_per_cell",
                "The most gateways that send their calls to one cell of replicas.",
                reporter::gatewaysPerCell);
    }

    private void zoneGauge(String name, String help, ToDoubleFunction<Zone> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("zone")
                .callback(gauge -> reporter.zones(reporter.observe().status())
                        .zones()
                        .forEach(zone -> gauge.call(value.applyAsDouble(zone), zone.name())))
                .register(registry);
    }

    private void cluster(RaftMember member) {
        leaderGauge(
                "tipfleet_fleet_unrecorded_seconds",
                "How long the archive has been asked to store or give a record of the tip, and has not.",
                leading -> Math.max(leading.unrecordedNanos(), member.archiveUnreadableNanos()) / 1e9);
        leaderGauge("tipfleet_coordinator_is_leader", "1 on the leader.", leading -> 1);
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_has_quorum",
                "1 if this node has recovered and knows a leader.",
                () -> member.leader().isPresent() ? 1 : 0);
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_voters",
                "Recovered nodes that this one hears from, itself included.",
                () -> member.members().values().stream()
                        .filter(status -> status.role().votes())
                        .count());
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_seats",
                "The nodes that the cluster should have.",
                () -> member.group().seats().size());
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_sync_seconds",
                "The quickest of the log's last three syncs.",
                () -> member.status().syncNanos() / 1e9);
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_generation",
                "The generation that this node runs in, or 0. It rises each time that a lost quorum returns.",
                () -> member.status().generationNumber());
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_round_trip_seconds",
                "How long this node takes to hear back from a majority.",
                () -> member.quorumRoundTripNanos() / 1e9);
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_slow_nodes",
                "Nodes that are heard from, but so slowly that they are kept from leading.",
                () -> member.slowMembers().stream()
                        .filter(member.members()::containsKey)
                        .count());
    }

    private void work(NodeCounters counters) {
        Metrics.gauge(
                registry, "tipfleet_coordinator_links", "Open links from replicas and feeds.", counters.openLinks::sum);
        Metrics.counter(
                registry,
                "tipfleet_coordinator_received_messages_total",
                "Messages from replicas and feeds.",
                counters.received::sum);
        Metrics.counter(
                registry,
                "tipfleet_coordinator_sent_messages_total",
                "Messages to replicas and feeds.",
                counters.sent::sum);
        Metrics.counter(registry, "tipfleet_coordinator_polls_total", "Polls answered.", counters.polls::sum);
        Metrics.gauge(
                registry,
                "tipfleet_coordinator_poll_spacing_seconds",
                "How far apart this node asks fronts to keep their polls. A read waits half of that on average.",
                () -> counters.pollSpacingNanos.get() / 1e9);
        Metrics.counter(
                registry, "tipfleet_coordinator_quorum_rounds_total", "Quorum rounds begun.", counters.rounds::sum);
        Metrics.counter(
                registry,
                "tipfleet_coordinator_proposals_total",
                "Commands proposed to the log.",
                counters.proposals::sum);
        Metrics.counter(
                registry,
                "tipfleet_coordinator_elections_won_total",
                "Terms that this node has led.",
                counters.elections::sum);
    }

    private void gauge(String name, String help, ToDoubleFunction<FleetStatus> value) {
        Metrics.gauge(
                registry,
                name,
                help,
                () -> value.applyAsDouble(reporter.observe().status()));
    }

    private void leaderGauge(String name, String help, ToDoubleFunction<FleetStatus.Leading> value) {
        gauge(name, help, status -> ifLeading(status, value));
    }

    private static double ifLeading(FleetStatus status, ToDoubleFunction<FleetStatus.Leading> value) {
        return status.leading() == null ? 0 : value.applyAsDouble(status.leading());
    }
}
