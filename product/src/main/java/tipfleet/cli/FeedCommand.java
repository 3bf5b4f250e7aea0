package tipfleet.cli;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.ingest.feed.FeedNode;
import tipfleet.ingest.feed.FeedSettings;
import tipfleet.runtime.os.Lifecycle;

@Command(name = "feed", description = "Run a feed, which takes published blocks and hands them to the replicas.")
final class FeedCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Mixin
    private CoordinatorsOption coordinators;

    @Option(
            names = "--max-request",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description =
                    "The largest JSON block to take; a binary one may be a third of it. Default: 256MB, or a tenth of the heap if that is less.")
    private @Nullable Long maxRequestBytes;

    // Off by default, since replicas report their hypervisors' stalls. They cannot see a container's quota, under which
    // a fixed pace keeps queries' waits down: see journal/pushing-blocks.md.
    @Option(
            names = "--spread-rate",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Bytes a second at which new blocks go to the replicas. Default: 22MB while a tenth of them"
                    + " report stalls, and otherwise full speed.")
    private long spreadBytesPerSecond;

    @Override
    public Integer call() throws Exception {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long limit = maxRequestBytes == null ? FeedSettings.defaultMaxRequestBytes(heapBytes) : maxRequestBytes;
        FeedSettings settings = new FeedSettings(
                node.id(), node.data(), node.port(), coordinators.seats(), limit, spreadBytesPerSecond);
        settings.requireHeap(heapBytes);
        Lifecycle.run(() -> FeedNode.start(settings, node.network(), node.archive()));
        return 0;
    }
}
