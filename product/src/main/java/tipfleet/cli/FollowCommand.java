package tipfleet.cli;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.ingest.follow.FollowSettings;
import tipfleet.ingest.follow.Follower;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.SetupException;

@Command(name = "follow", description = "Publish an Ethereum node's blocks to the feed, and follow its forks.")
final class FollowCommand implements Callable<Integer> {
    @Option(
            names = "--rpc",
            required = true,
            paramLabel = "URL",
            split = ",",
            description = "The JSON-RPC URLs of nodes with the eth and debug APIs. Any that works is used.")
    private List<URI> nodes;

    @Mixin
    private FeedOptions feed;

    @Option(
            names = "--replica",
            paramLabel = "URL",
            description = "With --feed: a replica or their balancer, for what no feed can say about the fleet's chain.")
    private @Nullable URI replica;

    @Mixin
    private ReadOptions reading;

    @Option(
            names = "--start-block",
            defaultValue = "0",
            paramLabel = "HEIGHT",
            description = "For an empty fleet: its first block, which is the one that --state describes.")
    private long startBlock;

    @Option(
            names = "--poll",
            paramLabel = "TIME",
            defaultValue = "100ms",
            description = "How often to ask the node for its head.")
    private Duration poll;

    @Option(names = "--port", description = "Serve /health/live, /health/ready and /metrics on this port.")
    private @Nullable Integer port;

    @Option(names = "--host", defaultValue = "127.0.0.1", description = "With --port: the address to listen on.")
    private String host;

    @Override
    public Integer call() throws Exception {
        if (port != null && (port < 1 || port > 65_535)) {
            throw new SetupException("--port must be from 1 to 65535");
        }
        List<URI> replicas = replica == null ? feed.localReplicas() : List.of(replica);
        FollowSettings settings =
                new FollowSettings(nodes, feed.urls(), replicas, reading.settings(), startBlock, poll);
        try (AutoCloseable _ = Lifecycle.queueLog();
                ApiClient api = new ApiClient(feed.credentials());
                Follower follower = new Follower(settings, api)) {
            if (port != null) {
                follower.monitorOn(ApiServer.bind(new Network(feed.credentials(), host, host), port));
            }
            follower.run();
        }
        return 0;
    }
}
