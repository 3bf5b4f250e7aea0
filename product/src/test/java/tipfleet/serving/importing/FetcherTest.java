package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.relay.RelayStorage;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;

class FetcherTest {
    private final Resources open = new Resources();
    private final ImportStalls stalls = new ImportStalls(null);
    private final Queue<Runnable> importer = new ConcurrentLinkedQueue<>();
    private final ExecutorService adders = Executors.newFixedThreadPool(2);
    private final ImportThreads threads = new ImportThreads(importer::add, adders, Runnable::run);
    private Relay source;
    private Relay relay;
    private BlockStore store;
    private Fetcher fetcher;
    private Path staging;
    private long nowNanos;

    @BeforeEach
    void start(@TempDir Path data) throws IOException {
        EventLoopGroup loops = Transport.eventLoops("test-relay", 1);
        open.add(() -> Transport.stop(loops));
        Network network = Network.loopback(Credentials.generate());
        source = open.add(Relay.start(network, 0, loops.next(), new NoFiles(), new PrometheusRegistry()));
        relay = open.add(Relay.start(network, 0, loops.next(), new NoFiles(), new PrometheusRegistry()));
        store = open.add(Stores.open(data));
        staging = data.resolve("store/staging");
        fetcher = new Fetcher(store, Fetcher.Peers.of(relay), stalls, threads, () -> nowNanos);
    }

    @AfterEach
    void stop() {
        adders.shutdownNow();
        adders.close();
        open.close();
    }

    @Test
    void blocksThatNobodyHasDoNotKeepAReplicaFromCatchingUp() {
        List<BlockInfo> wanted = new ArrayList<>(LongStream.range(0, 2 * Fetcher.MOST_OLD_BLOCKS)
                .mapToObj(FetcherTest::block)
                .toList());
        for (int turn = 0; turn < wanted.size(); turn++) {
            takeTurn(wanted);
        }
        assertThat(wanted).filteredOn(fetcher::overdue).hasSize(Fetcher.MOST_OLD_BLOCKS);

        wanted.addFirst(block(1000));
        takeTurn(wanted);

        assertThat(fetcher.overdue(block(1000)))
                .as("peers have been asked for it")
                .isTrue();
    }

    @Test
    void noMoreOldBlocksAreBegunWhileThoseUnderWayKeepTheReplicaBusy() {
        List<BlockInfo> asked = new ArrayList<>();
        AtomicLong received = new AtomicLong();
        Fetcher.Peers peers = new Fetcher.Peers() {
            @Override
            public CompletableFuture<Void> fetch(BlockInfo block, Path file, boolean live) {
                asked.add(block);
                return new CompletableFuture<>();
            }

            @Override
            public long oldBytes() {
                return received.get();
            }
        };
        fetcher = new Fetcher(store, peers, stalls, threads, () -> nowNanos);
        List<BlockInfo> wanted =
                LongStream.range(0, 32).mapToObj(FetcherTest::block).toList();

        for (int turn = 0; turn < 3; turn++) {
            takeTurn(wanted);
            received.addAndGet(turn < 2 ? 50_000_000 : 0);
        }
        assertThat(asked).isEqualTo(wanted.subList(0, 8));

        takeTurn(wanted);
        assertThat(asked).isEqualTo(wanted.subList(0, 16));
    }

    @Test
    void blocksThatAForkTakesAwayLeaveNoFilesBehindAStuckDisk(@TempDir Path feed) throws IOException {
        List<BlockInfo> blocks = new ArrayList<>();
        for (int height = 0; height < 5; height++) {
            byte[] bytes = {(byte) height};
            ChunkDigests digests = ChunkDigests.of(ByteBuffer.wrap(bytes));
            BlockInfo block = new BlockInfo(block(height).header(), bytes.length, digests.root());
            source.seed(block, digests, Files.write(feed.resolve("block-" + height), bytes));
            blocks.add(block);
        }
        List<Peer> peers = List.of(new Peer("feed", source.endpoint(), source.endpoint()));
        relay.sources(new Sources(peers, peers));
        stalls.stallFor(Duration.ofDays(1));
        fetcher.want(blocks, _ -> false, _ -> true);
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(staging.toFile().listFiles())
                        .hasSize(5)
                        .allSatisfy(file -> assertThat(file).hasSize(1)));

        fetcher.want(List.of(), _ -> false, _ -> true);
        importer.forEach(Runnable::run);

        assertThat(staging).isEmptyDirectory();
        assertThat(fetcher.trouble()).isNull();
    }

    @Test
    void newBlocksGiveTheirRoomToOldOnesWhoseTurnHasCome(@TempDir Path data) throws IOException {
        BlockStore small = useStoreWithRoomForTwenty(data);
        long emptyBytes = small.usage().usedBytes();
        List<BlockInfo> wanted =
                LongStream.range(0, 24).mapToObj(FetcherTest::block).toList();

        for (int turn = 0; turn < 2; turn++) {
            fetcher.want(wanted, _ -> false, block -> block.height() >= 16);
            nowNanos += Fetcher.TURN.toNanos() + 1;
        }
        assertThat(wanted).filteredOn(fetcher::overdue).isEqualTo(wanted.subList(0, 20));

        fetcher.want(List.of(), _ -> false, _ -> true);
        importer.forEach(Runnable::run);
        assertThat(small.usage().usedBytes()).isEqualTo(emptyBytes);
    }

    private BlockStore useStoreWithRoomForTwenty(Path data) throws IOException {
        // Small files take 4 MiB of a budget.
        long budget = 20 * 4096 + (4 << 20);
        StoreSettings settings = new StoreSettings(budget, 0, 8, false, Stores.TINY.policy(), Stores.TINY.timing());
        BlockStore small = open.add(Stores.open(data, settings, Archives.inMemory(), () -> {}));
        fetcher = new Fetcher(small, Fetcher.Peers.of(relay), stalls, threads, () -> nowNanos);
        return small;
    }

    private void takeTurn(List<BlockInfo> wanted) {
        fetcher.want(wanted, _ -> false, _ -> false);
        nowNanos += Fetcher.TURN.toNanos() + 1;
    }

    static BlockInfo block(long height) {
        BlockHeader header = new BlockHeader(height, new Hash(1, 0, 0, height), new Hash(2, 0, 0, height), 0, 0);
        return new BlockInfo(header, 1000, new Hash(height, 0, 0, 3));
    }

    record NoFiles() implements RelayStorage {
        @Override
        public Optional<Path> find(Hash block) {
            return Optional.empty();
        }

        @Override
        public void damaged(Hash block) {}
    }
}
