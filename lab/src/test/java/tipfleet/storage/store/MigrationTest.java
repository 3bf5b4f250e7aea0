package tipfleet.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.run.RunPolicy;

/** A replica's folder that release 0.4.0 wrote, with block files in format 1 and a RocksDB base. */
class MigrationTest {
    @TempDir
    Path folder;

    @Test
    void itIsServedAtOnceAndSealedInTheArchiveMeanwhile() throws Exception {
        Path golden =
                Path.of(getClass().getResource("/release-0.4.0/fleet.tar.gz").toURI());
        assertThat(new ProcessBuilder("tar", "-xzf", golden.toString(), "-C", folder.toString())
                        .start()
                        .waitFor())
                .isZero();
        List<Block> posted = new ArrayList<>();
        for (String line : Files.readAllLines(folder.resolve("blocks.jsonl"))) {
            posted.add(BlockJson.read(new ByteArrayInputStream(line.getBytes(UTF_8))));
        }
        Path data = folder.resolve("fleet/replica-0");
        Archive archive = Archives.inMemory();
        RunPolicy policy = new RunPolicy(16, 0, 2, 64 << 10, 7, 3);
        StoreSettings overfull = new StoreSettings(6_000_000, 0, 8, false, policy, Stores.TINY.timing());

        try (BlockStore store = Stores.open(data, overfull, archive, () -> {})) {
            assertThat(data.resolve("store/base")).doesNotExist();
            assertAnswers(store, posted);
            Stores.work(store);
            Stores.work(store);

            assertThat(store.usage().sealedHeight()).isEqualTo(243);
            assertThat(store.has(posted.getFirst().hash()))
                    .as("the first block is still on the disk")
                    .isFalse();
            assertAnswers(store, posted);
        }
        BlockExport export = BlockExport.from(data, archive);
        for (Block block : posted) {
            assertThat(export.block(block.hash())).isEqualTo(block);
        }
    }

    private static void assertAnswers(BlockStore store, List<Block> posted) {
        List<Block> chain = new ArrayList<>(List.of(posted.getLast()));
        posted.reversed().stream()
                .filter(block -> block.hash().equals(chain.getFirst().parent()))
                .forEachOrdered(chain::addFirst);
        List<Transaction> all =
                posted.stream().flatMap(block -> block.transactions().stream()).toList();
        try (Snapshot snapshot = store.pin(posted.getLast().hash())) {
            new ListLedger(chain)
                    .checks(
                            snapshot,
                            all.stream().map(Transaction::hash).toList(),
                            all.stream().map(Transaction::from).distinct().toList(),
                            posted,
                            new Random(1))
                    .forEach(check -> Stores.waiting(check).run());
        }
    }
}
