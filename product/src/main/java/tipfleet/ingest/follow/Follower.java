package tipfleet.ingest.follow;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.reader.StartState;
import tipfleet.protocol.message.PublisherReport;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;

/**
 * Keeps the fleet's head at that of some Ethereum nodes. Each node has a {@link FollowLoop} of its own, and the loops
 * get along as two followers on different hosts do, and ask each other only whether a fork is true.
 */
public final class Follower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** Short, since a feed that is full may be waiting for blocks that only the next round restores. */
    private static final Duration FEED_PATIENCE = Duration.ofSeconds(2);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(2);

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final Resources resources = new Resources();
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final FollowerStatus status = new FollowerStatus(metrics);
    private final List<FollowLoop> loops = new ArrayList<>();
    private final FleetSide fleet;
    private final Duration pollInterval;

    /** The same after a restart, so that the new process's reports replace the old one's. */
    private final String name;

    public Follower(FollowSettings settings, ApiClient api) {
        pollInterval = settings.pollInterval();
        FeedClient feed = new FeedClient(api, settings.feeds(), FEED_PATIENCE);
        fleet = new FleetSide(
                feed,
                new FleetChain(feed, settings.replicas()),
                new StartState(
                        settings.reading().stateFile(), settings.reading().accountsPerBlock()),
                new PostedBlocks(),
                new BranchChoice(),
                new LossReports(feed::reportHead),
                new AccountAudit(settings.reading().trustTraces() ? AccountAudit.USUAL_CAPACITY : 0));
        StringJoiner hosts = new StringJoiner(", ", "the follower of ", "");
        for (URI node : settings.nodes()) {
            NodeClient client =
                    resources.add(new NodeClient(node, settings.reading().batchSize()));
            loops.add(new FollowLoop(settings, client, fleet, fleet.choice().add(), status.add(client.toString())));
            hosts.add(client.toString());
        }
        name = shortened(hosts.toString());
    }

    /** Serves the health checks and metrics there, until this is closed. */
    public void monitorOn(ApiServer server) {
        resources.add(server).monitoring(status::isReady, metrics).start();
    }

    /** Follows until interrupted, or until a {@link SetupException} says why none of the nodes can be followed. */
    public void run() throws InterruptedException {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            loops.forEach(loop -> threads.execute(Lifecycle.orCrash(loop)));
            threads.execute(Lifecycle.orCrash(() -> every(CHECK_INTERVAL, this::reportLoss)));
            threads.execute(Lifecycle.orCrash(() -> every(STATUS_INTERVAL, this::reportStatus)));
            loops.forEach(loop -> threads.execute(Lifecycle.orCrash(() -> every(CHECK_INTERVAL, loop::audit))));
            Optional<SetupException> wrongSetting = Optional.empty();
            while (wrongSetting.isEmpty()) {
                Thread.sleep(CHECK_INTERVAL);
                wrongSetting = status.wrongSetting();
            }
            throw wrongSetting.get();
        } finally {
            threads.shutdownNow();
        }
    }

    @Override
    public void close() {
        resources.close();
    }

    private void reportLoss() throws IOException, InterruptedException {
        long now = System.nanoTime();
        fleet.losses().update(fleet.choice().verdict(now), now);
    }

    private void reportStatus() throws IOException, InterruptedException {
        String stuck = fleet.choice().isNextBlockOverdue(System.nanoTime())
                ? "the next block is overdue: the nodes are stuck or unreadable, or the ledger has halted"
                : null;
        fleet.feed()
                .reportStatus(
                        name,
                        status.stall(pollInterval).map(Follower::shortened).orElse(stuck));
    }

    /** Each task has a thread of its own, since a node that hangs or limits its rate can hold a round for minutes. */
    private static void every(Duration interval, Task task) {
        try {
            for (boolean failing = false; ; ) {
                Thread.sleep(interval);
                try {
                    task.run();
                    failing = false;
                } catch (IOException e) {
                    if (!failing) {
                        LOG.warn("Cannot report to the fleet: {}; trying again", e.getMessage());
                    }
                    failing = true;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static String shortened(String text) {
        return text.substring(0, Math.min(text.length(), PublisherReport.MAX_CHARACTERS));
    }
}
