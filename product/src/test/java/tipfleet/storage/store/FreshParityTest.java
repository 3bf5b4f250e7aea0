package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.duty.TaskStep;

/** Which replicas read an abandoned tip back after its seal, before they delete it. */
class FreshParityTest {
    private static final int REPLICAS = 5;

    @TempDir
    Path folder;

    private StoreFleet fleet;
    private Block abandoned;
    private String key;

    @BeforeEach
    void sealWithoutRetiring() throws IOException {
        fleet = new StoreFleet(folder, 2, REPLICAS, 1L << 32);
        fleet.skippedTasks.addAll(List.of("seal", "collect"));
        fleet.grow(30);
        fleet.rest();
        abandoned = fleet.abandoned.getFirst();
        BlockInfo info = EncodedBlock.of(abandoned).info();
        key = ArchiveKeys.block(info.hash(), info.digest());

        fleet.skippedTasks.remove("seal");
        fleet.skippedTasks.add("retire");
        for (int i = 0; i < 6; i++) {
            fleet.round();
        }
        fleet.stores.keySet().forEach(id -> assertThat(kept(id)).isNotEmptyDirectory());
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void onlyTwoReplicasReadBackABlockWhoseParityTheySawAppear() throws IOException {
        assertThat(readersWhileAllRetire()).isEqualTo(2);
    }

    @Test
    void everyReplicaReadsBackABlockWhoseParityIsMinutesOld() throws IOException {
        fleet.sleep(Duration.ofMinutes(3));

        assertThat(readersWhileAllRetire()).isEqualTo(REPLICAS);
    }

    @Test
    void everyReplicaThatHasRestartedSinceTheSealReadsTheBlockBack() throws IOException {
        for (String id : List.copyOf(fleet.stores.keySet())) {
            fleet.stop(id);
            fleet.start(id);
        }
        fleet.round();

        assertThat(readersWhileAllRetire()).isEqualTo(REPLICAS);
    }

    @Test
    void everyReplicaReadsBackABlockWhoseParityIsGone() throws IOException {
        for (String parity : parityKeys()) {
            fleet.bucket.delete(parity, Archives.TIMEOUT);
        }

        assertThat(readersWhileAllRetire()).isEqualTo(REPLICAS);
    }

    @Test
    void aBlockThatIsDamagedWithItsParityJustAfterTheSealIsMended() throws IOException {
        fleet.bucket.flipBit(key);
        parityKeys().forEach(fleet.bucket::flipBit);

        readersWhileAllRetire();

        assertThat(BlockExport.from(null, fleet.archive).block(abandoned.hash()))
                .isEqualTo(abandoned);
    }

    private int readersWhileAllRetire() throws IOException {
        AtomicInteger reads = new AtomicInteger();
        fleet.bucket.cutAnswers(read -> read.equals(key) && reads.incrementAndGet() < 0);
        int readers = 0;
        for (String id : fleet.stores.keySet()) {
            for (Upkeep.Task task : fleet.stores.get(id).upkeep().tasks()) {
                while (task.name().equals("retire") && task.step() == TaskStep.WORKED) {}
            }
            assertThat(kept(id)).isEmptyDirectory();
            readers += reads.getAndSet(0) > 0 ? 1 : 0;
        }
        return readers;
    }

    private List<String> parityKeys() {
        return fleet.bucket.keys().stream()
                .filter(each -> each.startsWith(ArchiveKeys.PARITY))
                .toList();
    }

    private Path kept(String id) {
        return StoreFolder.in(fleet.data(id)).kept();
    }
}
