package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.mesh.Topology;
import tipfleet.storage.relay.TestFleet.Node;
import tipfleet.storage.relay.TestFleet.TestBlock;

class RelayTest {
    private static final Duration EVENTUALLY = Duration.ofSeconds(30);
    private static final TestBlock BLOCK = TestBlock.of(1, 20 * CHUNK_BYTES + 17);

    @TempDir
    Path directory;

    private TestFleet fleet;
    private Node feed;
    private Node replica;

    @BeforeEach
    void start() {
        fleet = new TestFleet(directory);
        feed = fleet.node("feed");
        replica = fleet.node("replica");
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void aFrameThatNeverEndsTimesOutThoughBytesKeepComing() {
        List<Channel> connections = new CopyOnWriteArrayList<>();
        replica.pullFrom(fleet.rawSource(channel -> {
            connections.add(channel);
            channel.writeAndFlush(
                    MessageEncoder.seal(Unpooled.buffer().writeZero(MessageDecoder.HEADER_BYTES + 1), 100_000));
            channel.eventLoop()
                    .scheduleAtFixedRate(
                            () -> channel.writeAndFlush(Unpooled.buffer().writeZero(13)),
                            0,
                            200,
                            TimeUnit.MILLISECONDS);
        }));

        await().atMost(EVENTUALLY).until(() -> connections.size() > 1);
    }

    @Test
    void aBlockSpreadsThroughTheOneReplicaThatReachesTheFeedThoughItIsNoSink() throws IOException {
        Node cutOff = fleet.node("cut-off");
        cutOff.pullFrom(replica.peer);
        replica.relay.sources(new Sources(List.of(cutOff.peer), List.of(), List.of(feed.peer)));
        feed.seed(BLOCK);

        replica.fetch(BLOCK);

        assertArrives(cutOff.fetch(BLOCK), cutOff, BLOCK);
    }

    @Test
    void aBlockThatOnlyAnotherZoneHasComesFromThereAndIsCounted() throws IOException {
        Node far = fleet.node("far");
        far.store(BLOCK);
        Peer distant = new Peer("far", far.peer.api(), far.peer.relay(), "another");
        replica.relay.sources(
                new Sources(List.of(fleet.node("near").peer), List.of(), List.of(), List.of(), List.of(distant), null));

        assertArrives(replica.fetch(BLOCK), replica, BLOCK);

        assertThat(replica.metric("cross_zone_bytes")).isPositive().isEqualTo(replica.metric("received_bytes"));
    }

    @Test
    void aForksBurstReachesEveryReplicaAndTheFeedSendsFewCopies() throws IOException {
        List<Node> replicas =
                IntStream.range(0, 16).mapToObj(n -> fleet.node("replica-" + n)).toList();
        Map<String, Sources> plan = Topology.plan(
                List.of(feed.peer), replicas.stream().map(node -> node.peer).toList(), Set.of());
        replicas.forEach(node -> node.relay.sources(plan.get(node.peer.id())));
        List<TestBlock> burst = IntStream.range(0, 7)
                .mapToObj(n -> TestBlock.of(n, 1 + n * 2 * CHUNK_BYTES))
                .toList();

        List<Runnable> checks = new ArrayList<>();
        for (TestBlock block : burst) {
            feed.seed(block);
            for (Node node : replicas) {
                CompletableFuture<Void> fetch = node.fetch(block);
                checks.add(() -> assertArrives(fetch, node, block));
            }
        }

        checks.forEach(Runnable::run);
        long burstBytes =
                burst.stream().mapToLong(block -> block.bytes().length).sum();
        assertThat(feed.metric("sent_bytes") / burstBytes).isBetween(1.0, 6.0);
    }

    @Test
    void chunksArePassedOnBeforeTheBlockIsWhole() throws IOException {
        Node onward = fleet.node("onward");
        replica.pullFrom(fleet.scriptedSource(source(BLOCK.bytes(), 5)));
        onward.pullFrom(replica.peer);

        CompletableFuture<Void> partial = replica.fetch(BLOCK);
        onward.fetch(BLOCK);

        await().atMost(EVENTUALLY).until(() -> onward.metric("received_bytes") >= 5 * CHUNK_BYTES);
        assertThat(partial).isNotDone();
    }

    @Test
    void chunksThatAPausedSourceOwesComeFromAnother() throws IOException {
        List<Message> heard = new CopyOnWriteArrayList<>();
        BiConsumer<Connection, Message> offersAll = source(BLOCK.bytes(), 21);
        Peer paused = fleet.scriptedSource((sink, message) -> {
            heard.add(message);
            if (message instanceof Message.Want) {
                offersAll.accept(sink, message);
            }
        });
        replica.pullFrom(paused, feed.peer);
        CompletableFuture<Void> fetch = replica.fetch(BLOCK);
        await().atMost(EVENTUALLY).until(() -> heard.stream().anyMatch(Message.Request.class::isInstance));

        feed.seed(BLOCK);

        assertArrives(fetch, replica, BLOCK);
        assertThat(replica.metric("repeated_requests")).isPositive();
    }

    @Test
    void aCorruptChunkIsNeverWrittenAndItsSenderIsTold() throws IOException {
        byte[] wrong = BLOCK.bytes().clone();
        wrong[3 * CHUNK_BYTES + 9] ^= 1;
        List<Message> heard = new CopyOnWriteArrayList<>();
        replica.pullFrom(
                fleet.scriptedSource(source(wrong, 21).andThen((_, message) -> heard.add(message))), feed.peer);

        CompletableFuture<Void> fetch = replica.fetch(BLOCK);
        await().atMost(EVENTUALLY)
                .until(() -> heard.contains(new Message.Corrupt(BLOCK.info().digest(), 3)));
        assertThat(fetch).isNotDone();
        feed.seed(BLOCK);

        assertArrives(fetch, replica, BLOCK);
    }

    @Test
    void aSourceWhoseFileRotsWhileOnOfferLearnsOfIt() throws IOException {
        replica.pullFrom(feed.peer);
        await().atMost(EVENTUALLY).until(() -> replica.metric("sources") == 1);
        feed.seed(BLOCK);
        Files.write(feed.path(BLOCK), new byte[8], StandardOpenOption.WRITE);

        CompletableFuture<Void> fetch = replica.fetch(BLOCK);
        await().atMost(EVENTUALLY)
                .until(() -> feed.damaged.contains(BLOCK.info().hash()));
        feed.store(BLOCK);

        assertArrives(fetch, replica, BLOCK);
    }

    @Test
    void anOldBlockComesFromWhicheverPeerHasASoundCopy() throws IOException {
        Node empty = fleet.node("empty");
        Node rotten = fleet.node("rotten");
        Node sound = fleet.node("sound");
        rotten.store(BLOCK);
        Files.write(rotten.path(BLOCK), new byte[8], StandardOpenOption.WRITE);
        List<Peer> peers = List.of(empty.peer, rotten.peer, sound.peer);
        replica.relay.sources(new Sources(peers, peers));

        CompletableFuture<Void> fetch = replica.relay.fetchOld(BLOCK.info(), replica.path(BLOCK));
        await().atMost(EVENTUALLY).until(() -> !rotten.damaged.isEmpty());
        sound.store(BLOCK);

        assertArrives(fetch, replica, BLOCK);
        assertThat(rotten.metric("sent_bytes")).isZero();
    }

    @Test
    void aZoneThatReturnsAsksFewOfTheSurvivorsForEachOldBlock() throws IOException {
        Set<Connection> askers = ConcurrentHashMap.newKeySet();
        Peer survivor = fleet.scriptedSource(source(BLOCK.bytes(), 21).andThen((sink, _) -> askers.add(sink)));
        List<Node> zone =
                IntStream.range(0, 24).mapToObj(n -> fleet.node("replica-" + n)).toList();
        Map<String, Sources> plan =
                Topology.plan(List.of(), zone.stream().map(node -> node.peer).toList(), Set.of());
        for (Node node : zone) {
            List<Peer> relays = new ArrayList<>(plan.get(node.peer.id()).relays());
            relays.add(survivor);
            node.relay.sources(new Sources(relays, List.of(survivor)));
        }
        await().atMost(EVENTUALLY).until(() -> zone.stream().allMatch(node -> node.metric("sources") == 6));

        List<CompletableFuture<Void>> fetches = zone.stream()
                .map(node -> node.relay.fetchOld(BLOCK.info(), node.path(BLOCK)))
                .toList();

        IntStream.range(0, zone.size()).forEach(n -> assertArrives(fetches.get(n), zone.get(n), BLOCK));
        assertThat(askers).hasSizeLessThan(zone.size() * 3 / 4);
    }

    @Test
    void aFetchReplacesWhateverTheFileHeld() throws IOException {
        Files.write(replica.path(BLOCK), new byte[BLOCK.bytes().length + 1000]);
        feed.seed(BLOCK);
        replica.pullFrom(feed.peer);

        assertArrives(replica.fetch(BLOCK), replica, BLOCK);
    }

    @Test
    void aCancelledFetchCanBeginAgainAtOnceFromANewSource() throws IOException {
        replica.pullFrom(fleet.scriptedSource(source(BLOCK.bytes(), 5)));
        CompletableFuture<Void> first = replica.fetch(BLOCK);
        await().atMost(EVENTUALLY).until(() -> replica.metric("received_bytes") >= 5 * CHUNK_BYTES);

        first.cancel(false);
        CompletableFuture<Void> second = replica.fetch(BLOCK);
        feed.store(BLOCK);
        replica.pullFrom(feed.peer);

        assertArrives(second, replica, BLOCK);
    }

    @Test
    void aBlockWhoseBytesAreLostHoldsUpNoOther() throws IOException {
        replica.pullFrom(feed.peer);
        CompletableFuture<Void> lost = replica.fetch(TestBlock.of(2, 1000));
        TestBlock old = TestBlock.of(3, 3 * CHUNK_BYTES);
        feed.store(old);
        feed.seed(BLOCK);

        assertArrives(replica.fetch(BLOCK), replica, BLOCK);
        assertArrives(replica.relay.fetchOld(old.info(), replica.path(old)), replica, old);
        replica.relay.close();
        await().atMost(EVENTUALLY).until(lost::isCancelled);
    }

    @Test
    void aStagingFileThatCannotBeWrittenFailsTheFetch() {
        assertThat(replica.relay.fetch(BLOCK.info(), directory.resolve("absent/staging")))
                .failsWithin(EVENTUALLY)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(IOException.class);
    }

    @Test
    void noFileStaysOpenAfterItsBlockHasPassed() throws IOException {
        replica.pullFrom(feed.peer);
        feed.seed(BLOCK);
        assertArrives(replica.fetch(BLOCK), replica, BLOCK);

        await().atMost(EVENTUALLY).ignoreExceptions().until(() -> {
            try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
                for (Path descriptor : descriptors) {
                    if (Files.readSymbolicLink(descriptor).startsWith(directory)) {
                        return false;
                    }
                }
            }
            return true;
        });
    }

    /** Claims the first chunks of {@link #BLOCK}, and sends them from the given bytes. */
    private BiConsumer<Connection, Message> source(byte[] content, int chunks) throws IOException {
        Path file = Files.write(Files.createTempFile(directory, "scripted", ""), content);
        return (sink, message) -> {
            if (message instanceof Message.Want want) {
                BitSet have = new BitSet();
                have.set(0, chunks);
                sink.send(new Message.Manifest(BLOCK.manifest()));
                sink.send(new Message.Have(want.digest(), have));
            } else if (message instanceof Message.Request request) {
                int at = request.chunk() * CHUNK_BYTES;
                var region = new DefaultFileRegion(file.toFile(), at, Math.min(CHUNK_BYTES, content.length - at));
                sink.send(new Message.ChunkOut(request.digest(), request.chunk(), region));
            }
        };
    }

    private static void assertArrives(CompletableFuture<Void> fetch, Node node, TestBlock block) {
        assertThat(fetch).succeedsWithin(EVENTUALLY);
        assertThat(node.path(block)).hasBinaryContent(block.bytes());
    }
}
