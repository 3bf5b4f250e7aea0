package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.shard.HistoryHosts;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.needs.NeedMeeter;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.search.HistoryUnavailableException;

/** Seven replicas that have only headers left, and three that are large enough to be hosts. */
class HostedHistoryTest {
    private static final long SMALL_BYTES = 8 << 20;
    private static final List<String> HOSTS = List.of("host-0", "host-1", "host-2");
    private static final String ASKED = "replica-1";

    @TempDir
    Path folder;

    private StoreFleet fleet;

    @BeforeEach
    void startOverAnOldArchive() throws IOException {
        fleet = new StoreFleet(folder, 5, 1, SMALL_BYTES, Stores.FOLDING);
        fleet.found(1);
        fleet.raiseLevel();
        fleet.grow(30);
        fleet.rest();
        fleet.stop("replica-0");
        for (int i = 1; i <= 7; i++) {
            fleet.start("replica-" + i);
        }
        for (String id : HOSTS) {
            fleet.budgets.put(id, 8 * SMALL_BYTES);
            fleet.start(id);
        }
        fleet.rest();
        fleet.stores.keySet().stream()
                .filter(id -> !HOSTS.contains(id))
                .map(fleet.stores::get)
                .forEach(Stores::evictCache);
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void noQueryReadsTheArchiveUntilMoreThanOneHostIsLost() throws IOException {
        assertThat(archiveReadsOfAllQueries(ASKED)).isEmpty();

        fleet.silent.add(hostsOfBlocks().getFirst());
        assertThat(archiveReadsOfAllQueries("replica-2")).isEmpty();

        fleet.silent.addAll(HOSTS);
        assertThat(archiveReadsOfAllQueries("replica-3")).isNotEmpty();
    }

    @Test
    void blocksThatAreDamagedAtTheirHostAreRefusedOnceAndThenReadInTheArchive() throws IOException {
        Block old = fleet.chain.stream()
                .filter(block -> block.transactions().size() > 1)
                .findFirst()
                .orElseThrow();
        Path file = fleet.stores.get(hostsOfBlocks().getFirst()).path(old.hash());
        Files.write(file, new byte[(int) Files.size(file)]);

        try (Snapshot snapshot =
                fleet.stores.get(ASKED).pin(fleet.chain.getLast().hash())) {
            Runnable read = Stores.waiting(() -> assertThat(
                            snapshot.transactions(old.header(), 1, 1).getFirst().transaction())
                    .isEqualTo(old.transactions().get(1)));
            assertThatThrownBy(read::run).isInstanceOf(HistoryUnavailableException.class);
            read.run();
        }
    }

    @Test
    void twoReadsThatFailTogetherLeaveTheHostDistrustedAndItChecksItsFile() throws IOException {
        BlockInfo old = fleet.log.getFirst().block();
        BlockStore host = fleet.stores.get(hostsOfBlocks().getFirst());
        Files.write(host.path(old.hash()), new byte[(int) old.sizeBytes()]);
        Duties duties = new Duties(ASKED, fleet.owners(), fleet.owners().replicas());
        var reader = new ArchivedBlockBytes(NeedMeeter.ofReplica(
                (_, search) -> CompletableFuture.completedFuture(host.search(search)),
                () -> duties,
                new ArchivedRuns(fleet.archive),
                fleet.archive,
                new LongAdder()));
        assertThat(firstBytes(reader, old)).containsOnly(0);

        reader.damaged(old);
        reader.damaged(old);

        assertThat(firstBytes(reader, old)).isNotEqualTo(new byte[8]);
        host.scrub();
        assertThat(host.inventory().damaged()).containsExactly(old);
    }

    private static byte[] firstBytes(ArchivedBlockBytes reader, BlockInfo block) throws IOException {
        return BlockFiles.waiting(Duration.ofMinutes(1), () -> {
            byte[] read = new byte[8];
            reader.of(block).read(0, read);
            return read;
        });
    }

    private List<String> hostsOfBlocks() {
        return fleet.owners().hosts().of(HistoryHosts.slotOfBlock(0));
    }

    private Set<String> archiveReadsOfAllQueries(String id) {
        Set<String> keys = ConcurrentHashMap.newKeySet();
        fleet.bucket.refuse(key -> {
            keys.add(key);
            return false;
        });
        assertThat(fleet.refusals(id)).isZero();
        return keys;
    }
}
