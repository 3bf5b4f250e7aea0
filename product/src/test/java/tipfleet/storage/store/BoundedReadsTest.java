package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.api.ListSnapshot;
import tipfleet.serving.api.Sample;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.search.HeldNeeds;
import tools.jackson.databind.JsonNode;

/** No list reads more than its call is charged for, and none waits for the archive once for each row. */
class BoundedReadsTest {
    private static final String ID = "replica-0";
    private static final Address BUSY = new Address(1, 2, 3);
    private static final String HISTORY = "/v1/accounts/" + BUSY + "/transactions?limit=1000&order=";
    private static final String ASSETS = "/v1/accounts/" + BUSY + "/assets";

    @TempDir
    Path folder;

    @AutoClose
    private StoreFleet fleet;

    @Test
    void aLargeAccountsAssetsAreCostlyAndThoseOfAHugeOneAreAnError() throws IOException {
        grow(10, 100, 100);
        grow(6, 0, 0);
        assertThatThrownBy(() -> cheaply(ASSETS)).isInstanceOf(CancellationException.class);
        assertThat(get(ASSETS).at("/data/items")).hasSize(25);

        grow(1, 1, 1);
        assertThat(get(ASSETS).at("/error/code").asString("")).isEqualTo("too_many_assets");
    }

    @ParameterizedTest
    @ValueSource(strings = {"asc", "desc"})
    void aLongOldPageTurnsCostlyBeforeItAsksForARow(String order) throws Exception {
        grow(20, 15, 0);
        evict();
        long before = fleet.bucket.reads();

        assertThatThrownBy(() -> cheaply(HISTORY + order)).isInstanceOf(CancellationException.class);

        // Reads that outlive their call need a moment to show.
        Thread.sleep(200);
        assertThat(fleet.bucket.reads() - before)
                .as("reads, for 270 rows in the archive")
                .isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"asc", "desc"})
    void theIndexesOfABusyAccountsBlocksAreReadSideBySide(String order) throws IOException {
        grow(50, 20, 0);
        assertRoundTrips(HISTORY + order, 1_000, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"asc", "desc"})
    void thinBlocksAreReadSideBySide(String order) throws IOException {
        grow(50, 1, 0);
        assertRoundTrips("/v1/transactions?limit=1000&order=" + order, 50, 1);
    }

    @Test
    void rowsThatTakeTwoReadsEachAreReadSideBySide() throws IOException {
        grow(50, 1, 200);
        assertRoundTrips(HISTORY + "desc", 50, 2);
    }

    @Test
    void aStreamReadsOldHeadersSideBySide() {
        ListSnapshot snapshot = new ListSnapshot(List.of(Sample.longChain(1, 20)));
        assertThat(snapshot.tryRetain()).isTrue();
        HeldNeeds archive = HeldNeeds.after(Duration.ZERO);
        snapshot.beforeHeader = archive::readArchive;

        Stores.waiting(() -> assertThat(
                                new ChainView(snapshot, Finality.NONE, 0, FeatureLevel.SUPPORTED).headersAbove(8, 128))
                        .map(BlockHeader::height)
                        .isSorted()
                        .hasSize(20))
                .run();

        assertThat(archive.rounds)
                .singleElement()
                .matches(round -> round.needs().size() == 20);
    }

    /** Looks at each block's nth read. A read that has no other beside it is a round trip of its own. */
    private void assertRoundTrips(String target, int rows, int nth) {
        JsonNode fromDisk = get(target);
        assertThat(fromDisk.at("/data/items")).hasSize(rows);
        evict();
        Map<String, Integer> begun = new ConcurrentHashMap<>();
        AtomicInteger running = new AtomicInteger();
        AtomicInteger alone = new AtomicInteger();
        fleet.bucket.refuse(key -> {
            if (key.startsWith("blocks/") && begun.merge(key, 1, Integer::sum) == nth) {
                alone.addAndGet(running.incrementAndGet() == 1 ? 1 : 0);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                running.decrementAndGet();
            }
            return false;
        });

        assertThat(get(target)).isEqualTo(fromDisk);
        assertThat(begun).hasSizeGreaterThan(40);
        assertThat(alone).hasValueLessThan(20);
    }

    private void grow(int blocks, int payments, int tokensEach) throws IOException {
        if (fleet == null) {
            fleet = new StoreFleet(folder, 1, 1, 1L << 32, new RunPolicy(6, 0, 8, 16 << 20, 2, 16));
            fleet.found(1);
            fleet.raiseLevel();
        }
        for (int i = 0; i < blocks; i++) {
            long height = fleet.chain.size();
            StoreQueries.publish(
                    fleet,
                    BUSY,
                    IntStream.range(0, payments)
                            .mapToObj(index -> IntStream.range(0, tokensEach)
                                    .mapToObj(token ->
                                            new Transfer(new Address(height, index, token), BUSY, BUSY, Amount.ZERO))
                                    .toList())
                            .toList());
        }
    }

    private void evict() {
        Stores.evictCache(fleet.stores.get(ID));
    }

    private JsonNode get(String target) {
        return StoreQueries.get(fleet, ID, target);
    }

    /** Gives up where an event loop does. */
    private void cheaply(String target) {
        AtomicLong read = new AtomicLong();
        var _ = new ReadMeter() {
            @Override
            protected void charged(long bytes) {
                if (read.addAndGet(bytes) > 256 << 10) {
                    throw new CancellationException();
                }
            }
        }.measure(() -> get(target));
    }
}
