package tipfleet.ingest.follow;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tipfleet.ingest.publish.FeedClient;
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
    /** Short, since a feed that is full may be waiting for blocks that only the next round restores. */
    private static final Duration FEED_PATIENCE = Duration.ofSeconds(2);

    private static final Duration SETTING_CHECK = Duration.ofMillis(100);

    private final Resources resources = new Resources();
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final FollowerStatus status = new FollowerStatus(metrics);
    private final List<FollowLoop> loops = new ArrayList<>();

    public Follower(FollowSettings settings, ApiClient api) {
        FeedClient feed = new FeedClient(api, settings.feeds(), FEED_PATIENCE);
        FleetSide fleet = new FleetSide(
                feed,
                new FleetChain(settings.replicas()),
                new StartState(settings.stateFile(), settings.accountsPerBlock()),
                new PostedBlocks(),
                new DeadHeadAlarm(feed));
        ForkGuard guard = new ForkGuard();
        for (URI node : settings.nodes()) {
            NodeClient client = resources.add(new NodeClient(node, settings.batchSize()));
            loops.add(new FollowLoop(settings, client, fleet, guard.add(), status.add(client.toString())));
        }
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
            Optional<SetupException> wrongSetting = Optional.empty();
            while (wrongSetting.isEmpty()) {
                Thread.sleep(SETTING_CHECK);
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
}
