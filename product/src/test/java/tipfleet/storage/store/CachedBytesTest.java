package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockfile.RandomBlocks;

class CachedBytesTest {
    private final RandomBlocks names = new RandomBlocks(1, 20, 600);

    @TempDir
    Path data;

    private Block tip;

    @BeforeEach
    void fill() throws IOException {
        try (BlockStore store = Stores.open(data)) {
            tip = names.block(1, Stores.ORIGIN, 80);
            Stores.addAndSettle(store, tip, false);
            while (store.settledCount() < 6) {
                tip = names.child(tip, 80);
                Stores.addAndSettle(store, tip, false);
            }
        }
    }

    @Test
    void readsFillTheCacheAndClosingEmptiesIt() throws IOException {
        BlockStore store = Stores.open(data);
        try (store;
                Snapshot snapshot = store.pin(tip.hash(), tip.height())) {
            long before = store.cachedBytes();
            names.transactionHashes.forEach(snapshot::transaction);
            assertThat(store.cachedBytes()).isGreaterThan(before);
        }
        assertThat(store.cachedBytes()).isZero();
    }

    @Test
    void theBlocksOfCompactedTablesLeaveTheCache(@TempDir Path folder) throws IOException {
        try (BlockStore store = BlockStore.open(folder, new StoreSettings(64 << 20, 30_000, 150, 64, 4, 0), () -> {})) {
            store.begin(tip.hash());
            Stores.recover(store);
            while (store.settledCount() < 200) {
                tip = names.child(tip, 80);
                Stores.addAndSettle(store, tip, false);
                try (Snapshot snapshot = store.pin(tip.hash(), tip.height())) {
                    names.transactionHashes.forEach(snapshot::transaction);
                    names.addresses.forEach(snapshot::account);
                }
            }
            await().untilAsserted(() -> assertThat(store.cachedBytes()).isLessThan(2 * tableBytes(folder)));
        }
    }

    /** A native call on a closed cache would crash the JVM. */
    @Test
    void aViewThatOutlivesItsBaseReportsAnEmptyCache() throws IOException {
        StoreFolder folder = StoreFolder.in(data);
        try (BlockFiles files = new BlockFiles(folder, Stores.TINY, () -> {})) {
            BaseView view;
            try (Base base = Base.open(folder, Stores.TINY, files, () -> {})) {
                view = base.view();
                assertThat(view.cachedBytes()).isPositive();
            }
            assertThat(view.cachedBytes()).isZero();
        }
    }

    private static long tableBytes(Path data) throws IOException {
        return StoreFolder.list(StoreFolder.in(data).base()).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
