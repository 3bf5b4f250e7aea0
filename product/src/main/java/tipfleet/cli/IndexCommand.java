package tipfleet.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;

@Command(
        name = "index",
        description =
                "Have the replicas index the topics of blocks from before release 0.9.0, so that a search of logs needs no address there.")
final class IndexCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private FleetFolder fleet;

    @Mixin
    private ArchiveOptions archive;

    @Option(names = "--stop", description = "Stop indexing. What is done stays.")
    private boolean stop;

    @Override
    public Integer call() throws IOException {
        try (ObjectStore store = archive.given()
                .or(fleet::localArchive)
                .orElseThrow(() -> new SetupException("give --archive, or the --dir of a fleet"))
                .open()) {
            if (store.stat(ArchiveKeys.MARKER, TIMEOUT).isEmpty()) {
                throw new SetupException(store + " is no fleet's archive");
            } else if (stop) {
                store.delete(ArchiveKeys.INDEX_TOPICS, TIMEOUT);
                System.out.println("The replicas stop indexing within a minute.");
            } else {
                store.put(ArchiveKeys.INDEX_TOPICS, new byte[0], TIMEOUT);
                System.out.println("The replicas begin within a minute, or once the fleet's upgrade has finished."
                        + " They are done when tipfleet_history_unindexed_topic_blocks is 0.");
            }
        }
        return 0;
    }
}
