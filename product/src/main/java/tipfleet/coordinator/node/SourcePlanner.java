package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tipfleet.coordinator.raft.TaskThread;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.LivePeers;
import tipfleet.protocol.mesh.RosterTree;
import tipfleet.protocol.mesh.SpreadTrees;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.runtime.os.Lifecycle;

/** Plans who pulls blocks from whom, off the coordinator's thread and one plan at a time. Owned by that thread. */
final class SourcePlanner {
    private static final long GATHER_NANOS = MILLISECONDS.toNanos(20);

    private static final long GATHER_NANOS_A_LINK = 200_000;

    /** After a plan, rest this many times as long as it took: a storm in a large fleet then costs a bounded share. */
    private static final int REST_FACTOR = 4;

    private final Coordinator coordinator;
    private final TaskThread thread;
    private final Executor planning;
    private final LongSupplier links;
    private final SpreadTrees trees = new SpreadTrees();
    private long rosterVersion;
    private boolean stale;
    private boolean busy;

    SourcePlanner(Coordinator coordinator, TaskThread thread, Executor planning, LongSupplier links) {
        this.links = links;
        this.coordinator = coordinator;
        this.thread = thread;
        this.planning = planning;
    }

    void peersChanged() {
        stale = true;
        if (!busy) {
            busy = true;
            thread.schedule(this::planIfStale, gatherNanos());
        }
    }

    /** Call it after each command while this node does not lead. */
    void followRoster() {
        if (coordinator.roster().version() != rosterVersion) {
            rosterVersion = coordinator.roster().version();
            Set<String> live = replicas(state -> state != ReplicaState.GONE);
            Set<String> serving = replicas(state -> state == ReplicaState.SERVING);
            planning.execute(Lifecycle.orCrash(() -> trees.observe(live, serving)));
        }
    }

    private Set<String> replicas(Predicate<ReplicaState> wanted) {
        return coordinator.roster().entries().stream()
                .filter(entry -> wanted.test(entry.state()))
                .map(RosterEntry::id)
                .collect(Collectors.toSet());
    }

    /**
     * Long enough for a new leader to have heard everyone. A plan for part of the fleet sends each replica sources that
     * the next plan replaces, when renewals are most urgent; meanwhile it keeps those that it has.
     */
    private long gatherNanos() {
        return Math.max(GATHER_NANOS, links.getAsLong() * GATHER_NANOS_A_LINK);
    }

    private void planIfStale() {
        busy = stale;
        if (!stale) {
            return;
        }
        stale = false;
        long startNanos = thread.nanos();
        LivePeers peers = coordinator.livePeers();
        boolean relaysRoster = coordinator.level() >= FeatureLevel.ONE;
        planning.execute(Lifecycle.orCrash(() -> {
            Map<String, Sources> plan = trees.plan(peers.feeds(), peers.replicas(), peers.serving());
            if (relaysRoster) {
                addRosterParents(plan, peers);
            }
            thread.execute(() -> {
                coordinator.assignSources(plan);
                long rest = Math.min(REST_FACTOR * (thread.nanos() - startNanos), 25 * GATHER_NANOS);
                thread.schedule(this::planIfStale, Math.max(rest, gatherNanos()));
            });
        }));
    }

    private static void addRosterParents(Map<String, Sources> plan, LivePeers peers) {
        RosterTree.parents(peers.replicas()).forEach((replica, parent) -> {
            Endpoint port = Objects.requireNonNull(peers.queryPorts().get(parent.id()));
            plan.computeIfPresent(replica, (_, sources) -> sources.withRosterParent(port));
        });
    }
}
