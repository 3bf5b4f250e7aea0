package tipfleet.storage.relay;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.ChunkDigests;

/** Real relays on loopback, with files of random bytes for blocks. */
final class TestFleet implements AutoCloseable {
    record TestBlock(BlockInfo info, Bytes content, ChunkDigests manifest) {
        byte[] bytes() {
            return content.array();
        }

        ByteBuffer chunk(int index) {
            int start = index * ChunkDigests.CHUNK_BYTES;
            return ByteBuffer.wrap(bytes()).slice(start, Math.min(ChunkDigests.CHUNK_BYTES, bytes().length - start));
        }

        static TestBlock of(long seed, int sizeBytes) {
            byte[] bytes = new byte[sizeBytes];
            new SplittableRandom(seed).nextBytes(bytes);
            ChunkDigests manifest = ChunkDigests.of(ByteBuffer.wrap(bytes));
            BlockHeader header = new BlockHeader(seed, new Hash(1, 0, 0, seed), new Hash(2, 0, 0, seed), 0, 0);
            return new TestBlock(new BlockInfo(header, sizeBytes, manifest.root()), Bytes.wrap(bytes), manifest);
        }
    }

    final Network network = Network.loopback(Credentials.generate());
    private final Resources resources = new Resources();
    private final Path directory;

    TestFleet(Path directory) {
        this.directory = directory;
    }

    Node node(String id) {
        return new Node(id);
    }

    /** A source that does with each message whatever the script says. */
    Peer scriptedSource(BiConsumer<Connection, Message> script) {
        return rawSource(channel -> Connection.install(channel, handler(script)));
    }

    /** A sink that says only what the test sends. */
    Connection scriptedSink(Peer source) {
        CompletableFuture<Connection> opened = new CompletableFuture<>();
        resources.add(network.dialInTheClear(
                loop().next(),
                source.relay(),
                Connection.SERVICE,
                channel -> opened.complete(Connection.install(channel, handler((_, _) -> {})))));
        return opened.join();
    }

    /** A source that does with each new connection whatever the script says. */
    Peer rawSource(Consumer<Channel> script) {
        Endpoint endpoint = resources
                .add(network.listenInTheClear(loop(), 0, Connection.SERVICE, script))
                .endpoint();
        return new Peer("raw", endpoint, endpoint);
    }

    @Override
    public void close() {
        resources.close();
    }

    private static Connection.Handler handler(BiConsumer<Connection, Message> script) {
        return new Connection.Handler() {
            @Override
            public void received(Connection from, Message message) {
                script.accept(from, message);
            }

            @Override
            public void closed(Connection connection) {}
        };
    }

    private EventLoopGroup loop() {
        EventLoopGroup loop = Transport.eventLoops("test-relay", 1);
        resources.add(() -> Transport.stop(loop));
        return loop;
    }

    final class Node implements RelayStorage {
        final Relay relay;
        final Peer peer;
        final EventLoopGroup loop = loop();

        /** Those whose room has been asked for and not released. */
        final Set<Path> drafts = ConcurrentHashMap.newKeySet();

        volatile long roomForADraft = Long.MAX_VALUE;
        final Set<Hash> damaged = ConcurrentHashMap.newKeySet();
        private final Map<Hash, Path> stored = new ConcurrentHashMap<>();
        private final PrometheusRegistry metrics = new PrometheusRegistry();

        private Node(String id) {
            relay = resources.add(Relay.start(network, 0, loop.next(), this, metrics));
            peer = new Peer(id, relay.endpoint(), relay.endpoint());
        }

        void pullFrom(Peer... sources) {
            relay.sources(new Sources(Arrays.asList(sources), List.of()));
        }

        Path path(TestBlock block) {
            return path(block.info);
        }

        Path path(BlockInfo block) {
            return directory.resolve(peer.id() + "-" + block.height());
        }

        void store(TestBlock block) throws IOException {
            stored.put(block.info.hash(), Files.write(path(block), block.bytes()));
        }

        void seed(TestBlock block) throws IOException {
            store(block);
            relay.seed(block.info, block.manifest, path(block));
        }

        void push(TestBlock block) throws IOException {
            store(block);
            pushStored(block, new Deltas());
        }

        void pushStored(TestBlock block, Deltas deltas) throws IOException {
            IntStream.range(0, block.manifest.count()).forEach(chunk -> pushChunk(block, chunk, deltas));
            relay.announce(block.info, block.manifest, path(block));
        }

        void pushChunk(TestBlock block, int chunk, Deltas deltas) {
            ByteBuffer bytes = block.chunk(chunk);
            relay.push(block.info.hash(), chunk, ChunkDigests.ofChunk(bytes), bytes, deltas);
        }

        CompletableFuture<Void> fetch(TestBlock block) {
            return relay.fetch(block.info, path(block));
        }

        double metric(String name) {
            return switch (metrics.scrape(("tipfleet_relay_" + name)::equals).get(0)) {
                case CounterSnapshot counter ->
                    counter.getDataPoints().getFirst().getValue();
                case GaugeSnapshot gauge -> gauge.getDataPoints().getFirst().getValue();
                default -> throw new IllegalArgumentException(name + " is not a number");
            };
        }

        @Override
        public Optional<DraftRoom> draftRoom() {
            Path path = directory.resolve(peer.id() + "-draft-" + UUID.randomUUID());
            return Optional.of(new DraftRoom() {
                @Override
                public Path path() {
                    return path;
                }

                @Override
                public boolean growTo(long bytes) {
                    drafts.add(path);
                    return bytes <= roomForADraft;
                }

                @Override
                public void release() {
                    drafts.remove(path);
                }
            });
        }

        @Override
        public Optional<Path> find(Hash block) {
            return Optional.ofNullable(stored.get(block));
        }

        @Override
        public void damaged(Hash block) {
            damaged.add(block);
        }
    }
}
