package tipfleet.cli;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.ingest.follow.ChainRules;
import tipfleet.ingest.follow.FollowSettings;
import tipfleet.ingest.follow.Follower;
import tipfleet.runtime.net.ApiClient;

@Command(name = "follow", description = "Publish an Ethereum node's blocks to the feed, and follow its forks.")
final class FollowCommand implements Callable<Integer> {
    @Option(
            names = "--rpc",
            required = true,
            paramLabel = "URL",
            description = "The node's JSON-RPC URL. It must offer the eth and debug APIs.")
    private URI rpc;

    @Mixin
    private FeedOptions feed;

    @Option(
            names = "--replica",
            paramLabel = "URL",
            description = "With --feed: a replica or their balancer, to check that the fleet holds the node's chain.")
    private @Nullable URI replica;

    @Option(
            names = "--rules",
            paramLabel = "RULES",
            description = "For a chain whose id is not known: how it changes balances, ${COMPLETION-CANDIDATES}.")
    private @Nullable ChainRules rules;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "For an empty fleet: the chain's genesis file, or a state dump. Anvil needs none.")
    private @Nullable Path state;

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

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most calls in one request to the node.")
    private int batchSize;

    @Override
    public Integer call() throws Exception {
        URI feedUrl = feed.url();
        List<URI> replicas = replica == null ? feed.localReplicas() : List.of(replica);
        FollowSettings settings = new FollowSettings(rpc, feedUrl, replicas, rules, state, startBlock, poll, batchSize);
        try (ApiClient api = new ApiClient(feed.credentials());
                Follower follower = new Follower(settings, api)) {
            follower.run();
        }
        return 0;
    }
}
