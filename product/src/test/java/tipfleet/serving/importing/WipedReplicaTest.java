package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.message.Holdings;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;

/** An empty replica has no peer, and the archive has more unsealed blocks than its disk has room for. */
class WipedReplicaTest {
    private static final int SERVED = 60;
    private static final int PUSHED = 12;
    private static final int ROOM_BLOCKS = 36;

    private final RandomBlocks names = new RandomBlocks(1, 8, 100);
    private final GrowingChain chain = new GrowingChain(1);
    private final AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);

    @Test
    void itTakesTheOldestBlocksAndSealsThemBeforeNewerOnesFillItsDisk(@TempDir Path data) throws IOException {
        Archive archive = Archives.inFolder(data.resolve("archive"));
        Block block = names.block(10, Stores.ORIGIN, 200);
        long bytes = 0;
        for (int i = 0; i < SERVED; i++, block = names.child(block, 200)) {
            EncodedBlock encoded = EncodedBlock.of(block);
            Path file = data.resolve("block-" + i);
            encoded.writeTo(file);
            new ArchivedBlocks(archive).upload(encoded.info(), file, Archives.TIMEOUT);
            chain.offer(encoded.info());
            chain.serve(encoded.info());
            bytes += encoded.info().sizeBytes();
        }
        // Small files take 4 MiB of a budget.
        long budget = bytes / SERVED * ROOM_BLOCKS + (4 << 20);
        StoreSettings settings =
                new StoreSettings(budget, 0, 8, false, new RunPolicy(16, 0, 8, 16 << 20, 7, 3), Stores.TINY.timing());

        try (Resources open = new Resources()) {
            BlockStore store = open.add(Stores.open(data, settings, archive, () -> {}));
            for (int i = 0; i < PUSHED; i++, block = names.child(block, 200)) {
                chain.offer(Stores.add(store, block));
            }
            Network network = Network.loopback(Credentials.generate());
            Importer importer = Importers.open(open, data, store, network, archive, progress::set, _ -> {});
            importer.start();
            importer.chainChanged(new StampedChain(1, chain.get()));

            await().pollInSameThread().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                Stores.work(store);
                assertThat(store.settledCount()).isEqualTo(chain.get().settledCount());
                assertThat(progress.get().holdings())
                        .extracting(Holdings::newest)
                        .isEqualTo(chain.get().head().order());
            });
            assertThat(store.usage().sealedHeight()).isGreaterThan(10);
        }
    }
}
