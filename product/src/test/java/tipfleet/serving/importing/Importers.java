package tipfleet.serving.importing;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.background.UpkeepThreads;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.store.BlockStore;

/** Makes an importer whose relay has no peers, and whose store has no upkeep threads. */
final class Importers {
    private Importers() {}

    static Importer open(
            Resources open,
            Path data,
            BlockStore store,
            Network network,
            Archive archive,
            Consumer<Importer.Progress> onProgress,
            FolderGuard.Restart restart)
            throws IOException {
        EventLoopGroup loops = Transport.eventLoops("test-relay", 1);
        open.add(() -> Transport.stop(loops));
        Relay relay =
                open.add(Relay.start(network, 0, loops.next(), new FetcherTest.NoFiles(), new PrometheusRegistry()));
        ChainFile chainFile = open.add(new ChainFile(data.resolve("chain"), store, () -> {}));
        return open.add(new Importer(
                store,
                new UpkeepThreads("replica", List.of()),
                chainFile,
                relay,
                network,
                archive,
                new ImportStalls(null),
                ImportPlan.Limits.DEFAULT,
                () -> true,
                onProgress,
                restart));
    }
}
