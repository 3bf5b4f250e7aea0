package tipfleet.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.concurrent.Executor;
import tipfleet.chain.Sources;
import tipfleet.node.Lifecycle;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.LivePeers;
import tipfleet.raft.Scheduler;
import tipfleet.relay.Topology;

/** Plans who pulls blocks from whom, off the coordinator's thread and one plan at a time. Owned by that thread. */
final class SourcePlanner {
    private static final long GATHER_NANOS = MILLISECONDS.toNanos(20);

    /** After a plan, rest this many times as long as it took: a storm in a large fleet then costs a bounded share. */
    private static final int REST_FACTOR = 4;

    private final Coordinator coordinator;
    private final Scheduler thread;
    private final Executor planning;
    private boolean stale;
    private boolean busy;

    SourcePlanner(Coordinator coordinator, Scheduler thread, Executor planning) {
        this.coordinator = coordinator;
        this.thread = thread;
        this.planning = planning;
    }

    void peersChanged() {
        stale = true;
        if (!busy) {
            busy = true;
            thread.schedule(this::planIfStale, GATHER_NANOS);
        }
    }

    private void planIfStale() {
        busy = stale;
        if (!stale) {
            return;
        }
        stale = false;
        long startNanos = thread.nanos();
        LivePeers peers = coordinator.livePeers();
        planning.execute(Lifecycle.orCrash(() -> {
            Map<String, Sources> plan = Topology.plan(peers.feeds(), peers.replicas(), peers.serving());
            thread.execute(() -> {
                coordinator.assignSources(plan);
                long rest = Math.clamp(REST_FACTOR * (thread.nanos() - startNanos), GATHER_NANOS, 25 * GATHER_NANOS);
                thread.schedule(this::planIfStale, rest);
            });
        }));
    }
}
