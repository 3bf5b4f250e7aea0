package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;

/** Drives a whole fetcher. Its archive is empty, and answers when a test says. */
class ArchiveFirstTest {
    private final Resources open = new Resources();
    private final Queue<Runnable> archiveCalls = new ArrayDeque<>();
    private final List<BlockInfo> askedOfPeers = new ArrayList<>();
    private final List<BlockInfo> blocks = LongStream.range(0, 7)
            .mapToObj(FetcherTest::block)
            .map(small -> new BlockInfo(small.header(), 25_000_000, small.digest()))
            .toList();
    private Fetcher fetcher;
    private long nowNanos;

    @BeforeEach
    void start(@TempDir Path data) throws IOException {
        StoreSettings settings = new StoreSettings(1L << 30, 0, 8, false, Stores.TINY.policy(), Stores.TINY.timing());
        fetcher = new Fetcher(
                open.add(Stores.open(data, settings, Archives.inMemory(), () -> {})),
                (block, _, _) -> {
                    askedOfPeers.add(block);
                    return new CompletableFuture<>();
                },
                new ImportStalls(null),
                new ImportThreads(Runnable::run, Runnable::run, archiveCalls::add),
                () -> nowNanos);
    }

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void aReplicaThatIsFarBehindAsksItsPeersOnlyForNewBlocks() {
        fetcher.want(blocks, _ -> false, blocks.getLast()::equals);

        assertThat(askedOfPeers).containsExactly(blocks.getLast());
        assertThat(archiveCalls).hasSize(4);
    }

    @Test
    void aFewOldBlocksComeFromPeers() {
        wantOld(blocks.subList(0, 4));

        assertThat(askedOfPeers).hasSize(4);
        assertThat(archiveCalls).isEmpty();
    }

    @Test
    void peersAreAskedForABlockThatTheArchiveLacks() {
        wantOld(blocks);
        archiveCalls.remove().run();
        wantOld(blocks);

        assertThat(askedOfPeers).containsExactly(blocks.getFirst());
        assertThat(archiveCalls).hasSize(4);
    }

    @Test
    void peersTakeOverFromAnArchiveThatHangs() {
        wantOld(blocks);
        nowNanos += 6 * Timing.SECOND;
        wantOld(blocks);

        assertThat(askedOfPeers).isEqualTo(blocks);
        assertThat(archiveCalls).hasSize(4);
    }

    @Test
    void anArchiveThatAnsweredLateIsNotWaitedForAgain() {
        wantOld(blocks);
        nowNanos += 6 * Timing.SECOND;
        archiveCalls.forEach(Runnable::run);
        wantOld(blocks);

        assertThat(askedOfPeers).isEqualTo(blocks);
        assertThat(archiveCalls).hasSize(4);
    }

    @Test
    void aSmallBlockAmongLargeOnesDoesNotMakeTheArchiveLookSlow() {
        List<BlockInfo> mixed = new ArrayList<>(blocks);
        mixed.set(0, FetcherTest.block(0));
        wantOld(mixed);
        nowNanos += Timing.SECOND / 10;
        wantOld(mixed);

        assertThat(askedOfPeers).isEmpty();
    }

    @Test
    void replicasThatReturnTogetherLeaveTheArchiveToQueries() {
        wantOld(List.of());
        wantOld(blocks);
        List<Peer> relays = IntStream.range(0, 8)
                .mapToObj(n -> new Peer("replica-" + n, new Endpoint("host", n + 1), new Endpoint("host", n + 1)))
                .toList();
        fetcher.sourcesChanged(new Sources(relays, relays.subList(5, 8)));
        wantOld(blocks);

        assertThat(askedOfPeers).isEqualTo(blocks);
        assertThat(archiveCalls).isEmpty();
    }

    @Test
    void aReplicaThatReturnsAndHearsOfNoOthersAsksTheArchiveAfterASecond() {
        wantOld(List.of());
        wantOld(blocks);
        nowNanos += Timing.SECOND;
        wantOld(blocks);

        assertThat(askedOfPeers).isEmpty();
        assertThat(archiveCalls).hasSize(4);
    }

    private void wantOld(List<BlockInfo> old) {
        fetcher.want(old, _ -> false, _ -> false);
    }
}
