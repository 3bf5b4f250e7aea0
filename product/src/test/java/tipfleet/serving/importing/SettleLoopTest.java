package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

class SettleLoopTest {
    @Test
    void theScrubChecksManySmallFilesInASecond(@TempDir Path data) throws IOException {
        RandomBlocks blocks = new RandomBlocks(1, 5, 500);
        try (BlockStore store = Stores.open(data);
                SettleLoop loop = new SettleLoop(store, () -> {})) {
            Block oldest = blocks.block(1, Stores.ORIGIN, 1);
            for (Block block = oldest; block.height() <= 100; block = blocks.child(block, 1)) {
                Stores.addAndSettle(store, block, false);
            }
            Stores.flipBit(store.path(oldest.hash()), 200);

            loop.start();

            await().atMost(Duration.ofSeconds(60)).until(() -> !store.has(oldest.hash()));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 70_000, 25_000_000})
    void aPassOverAFullDiskTakesADayAtMost(long fileBytes) {
        long usedBytes = 2_000_000_000_000L;
        long files = usedBytes / DiskBudget.onDisk(fileBytes);

        assertThat(Duration.ofNanos(files * SettleLoop.scrubRestNanos(fileBytes, usedBytes)))
                .isLessThanOrEqualTo(Duration.ofDays(1));
    }

    @Test
    void aHistoryHostDoesNotSpendItsDiskOnScrubbing() {
        assertThat(Duration.ofNanos(SettleLoop.scrubRestNanos(25_000_000, 100_000_000_000_000L)))
                .isGreaterThan(Duration.ofSeconds(1));
    }
}
