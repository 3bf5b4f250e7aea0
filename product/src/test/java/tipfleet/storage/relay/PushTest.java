package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.mesh.SpreadTrees;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.relay.TestFleet.Node;
import tipfleet.storage.relay.TestFleet.TestBlock;

class PushTest {
    private static final Duration EVENTUALLY = Duration.ofSeconds(30);
    private static final TestBlock BLOCK = TestBlock.of(1, 20 * CHUNK_BYTES + 17);
    private static final int EVERY_STRIPE = 0b1111;

    @TempDir
    Path directory;

    private TestFleet fleet;
    private Node feed;
    private long probes = 100;

    @BeforeEach
    void start() {
        fleet = new TestFleet(directory);
        feed = fleet.node("feed");
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void theTreesAloneBringABlockToEveryReplicaBeforeAnyAsksAndTheFeedSendsOneCopy() throws IOException {
        List<Node> replicas = plantTrees(9, false);
        double sentBefore = feed.metric("sent_bytes");
        double[] before = replicas.stream()
                .mapToDouble(node -> node.metric("received_bytes"))
                .toArray();

        feed.push(BLOCK);

        for (int n = 0; n < replicas.size(); n++) {
            Node node = replicas.get(n);
            double whole = before[n] + BLOCK.bytes().length;
            await().pollDelay(Duration.ZERO).atMost(EVENTUALLY).until(() -> node.metric("received_bytes") == whole);
        }
        assertAllGet(replicas);
        assertThat(feed.metric("sent_bytes") - sentBefore).isEqualTo(BLOCK.bytes().length);
    }

    @Test
    void chunksSpreadBeforeTheirFileIsCompleteAndNeedNotComeAgain() throws IOException {
        List<Node> replicas = plantTrees(9, false);

        IntStream.range(2, 15).forEach(chunk -> feed.pushChunk(BLOCK, chunk, new Deltas()));

        await().atMost(EVENTUALLY).until(() -> replicas.getLast().metric("received_bytes") == 13 * CHUNK_BYTES);
        IntStream.of(0, 1, 15, 16, 17, 18, 19, 20).forEach(chunk -> feed.pushChunk(BLOCK, chunk, new Deltas()));
        feed.store(BLOCK);
        feed.relay.announce(BLOCK.info(), BLOCK.manifest(), feed.path(BLOCK));
        assertAllGet(replicas);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 21})
    void earlyChunksGoToADraftWhileThereIsRoomAndTheDownloadTakesItOver(int chunksOfRoom) throws IOException {
        Node replica = plantTrees(1, false).getFirst();
        replica.roomForADraft = (long) chunksOfRoom * CHUNK_BYTES;

        feed.push(BLOCK);

        long draftBytes = Math.min(replica.roomForADraft, BLOCK.bytes().length);
        await().atMost(EVENTUALLY)
                .until(() ->
                        replica.drafts.stream().anyMatch(draft -> draft.toFile().length() == draftBytes));
        Path draft = replica.drafts.iterator().next();
        assertAllGet(List.of(replica));
        assertThat(draft).doesNotExist();
        assertThat(replica.drafts).isEmpty();
    }

    @Test
    void theDraftOfABlockThatNobodyAsksForIsDeleted() throws IOException {
        Node replica = plantTrees(1, false).getFirst();

        feed.push(BLOCK);

        await().atMost(EVENTUALLY).until(() -> !replica.drafts.isEmpty());
        Path draft = replica.drafts.iterator().next();
        await().atMost(EVENTUALLY).until(replica.drafts::isEmpty);
        assertThat(draft).doesNotExist();
    }

    @Test
    void whatARefusedPostPushedUnderTheSameHashIsNeverStoredAndHoldsNothingUp() throws IOException {
        List<Node> replicas = plantTrees(5, false);
        TestBlock other = TestBlock.of(2, 30 * CHUNK_BYTES);
        BlockInfo sameHash = new BlockInfo(
                BLOCK.info().header(), other.info().sizeBytes(), other.info().digest());
        feed.push(new TestBlock(sameHash, other.content(), other.manifest()));
        await().atMost(EVENTUALLY).until(() -> replicas.getLast().metric("received_bytes") == 30 * CHUNK_BYTES);

        feed.push(BLOCK);

        assertAllGet(replicas);
    }

    @Test
    void theMeshSuppliesTheStripeOfARootThatIsPaused() throws IOException {
        List<Node> replicas = plantTrees(9, true);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        replicas.getFirst().loop.execute(resumed::join);
        try {
            feed.push(BLOCK);

            assertAllGet(replicas.subList(1, 9));
            assertThat(replicas.stream()
                            .mapToDouble(node -> node.metric("requested_bytes"))
                            .sum())
                    .isPositive();
        } finally {
            resumed.complete(null);
        }
    }

    @Test
    void aReplicaThatLacksTheBaseOfTheDeltasForwardsThemAndAsksTheMeshItself() throws IOException {
        List<Node> replicas = plantTrees(5, true);
        TestBlock base = new TestBlock(TestBlock.of(2, 1).info(), BLOCK.content(), BLOCK.manifest());
        for (Node node : replicas.subList(1, 5)) {
            node.store(base);
        }
        feed.store(BLOCK);
        Deltas whole = new Deltas();
        whole.add(new RepeatedRange(0, BLOCK.bytes().length, base.info().hash(), 0));

        feed.pushStored(BLOCK, whole);

        assertAllGet(replicas);
        await().atMost(EVENTUALLY).until(() -> replicas.getLast().metric("saved_bytes") > 19 * CHUNK_BYTES);
        assertThat(replicas.getFirst().metric("saved_bytes")).isZero();
    }

    @Test
    void aReplicaThatStoresNothingStillForwards() throws IOException {
        List<Node> replicas = plantTrees(5, false);

        feed.push(BLOCK);

        assertAllGet(replicas.subList(4, 5));
    }

    @Test
    void aCorruptChunkIsNeitherStoredNorForwarded() throws IOException {
        Node replica = fleet.node("replica");
        Node child = fleet.node("child");
        Peer parent = fleet.scriptedSource((sink, message) -> {
            if (message.equals(new Message.Subscribe(EVERY_STRIPE, new StallCount(0, 2)))) {
                Hash block = BLOCK.info().hash();
                sink.send(new Message.Announce(block, BLOCK.manifest()));
                sink.send(new Message.Push(
                        block,
                        3,
                        ChunkDigests.ofChunk(BLOCK.chunk(3)),
                        false,
                        Unpooled.wrappedBuffer(new byte[CHUNK_BYTES])));
            }
        });
        child.relay.sources(Sources.NONE.withParents(List.of(new Sources.Parent(replica.peer, EVERY_STRIPE))));
        replica.relay.sources(new Sources(List.of(feed.peer), List.of())
                .withParents(List.of(new Sources.Parent(parent, EVERY_STRIPE))));

        await().atMost(EVENTUALLY).until(() -> replica.metric("corrupt_chunks") == 1);
        assertThat(replica.metric("sent_bytes")).isZero();
        feed.seed(BLOCK);

        assertAllGet(List.of(replica));
    }

    @Test
    void theFeedPacesOnlyAFleetOfWhichATenthStalls() throws IOException {
        Connection root = fleet.scriptedSink(feed.peer);

        root.send(new Message.Subscribe(1, new StallCount(40, 400)));
        await().atMost(EVENTUALLY).until(() -> rateOfNextPush() == Pusher.PACED_BYTES_PER_SECOND);
        root.send(new Message.Subscribe(1, new StallCount(39, 400)));
        await().atMost(EVENTUALLY).until(() -> rateOfNextPush() > 10 * Pusher.PACED_BYTES_PER_SECOND);
    }

    @Test
    void aFixedPaceHoldsForTheWholeFleet() throws IOException {
        List<Node> replicas = plantTrees(2, false);
        feed.relay.pushAt(4L * BLOCK.bytes().length);
        long startNanos = System.nanoTime();

        feed.push(BLOCK);

        assertAllGet(replicas);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(200));
    }

    @Test
    void aChunkIsOverdueOnlyAWhileAfterALaterOneCame() {
        PushProgress progress = new PushProgress(100);
        progress.passed(41, 1_000);
        progress.passed(12, 2_000);
        progress.passed(50, 3_000);

        assertThat(progress.overdueBelow(1_000 + PushProgress.GRACE_NANOS)).isZero();
        assertThat(progress.overdueBelow(2_000 + PushProgress.GRACE_NANOS)).isEqualTo(41);
        assertThat(progress.overdueBelow(4_000 + PushProgress.GRACE_NANOS)).isEqualTo(50);
    }

    private double rateOfNextPush() throws IOException {
        feed.push(TestBlock.of(probes++, 10));
        return feed.metric("push_bytes_per_second");
    }

    /** Returns once every replica has subscribed at each of its parents. */
    private List<Node> plantTrees(int size, boolean withMesh) {
        List<Node> replicas = IntStream.range(0, size)
                .mapToObj(n -> fleet.node("replica-" + n))
                .toList();
        Map<String, Sources> plan = new SpreadTrees()
                .plan(
                        List.of(feed.peer),
                        replicas.stream().map(node -> node.peer).toList(),
                        Set.of());
        for (Node node : replicas) {
            Sources sources = plan.get(node.peer.id());
            node.relay.sources(withMesh ? sources : Sources.NONE.withParents(sources.parents()));
        }
        await().atMost(EVENTUALLY)
                .until(() -> replicas.stream()
                                        .mapToDouble(node -> node.metric("children"))
                                        .sum()
                                + feed.metric("children")
                        == plan.values().stream()
                                .mapToInt(sources -> sources.parents().size())
                                .sum());
        return replicas;
    }

    private static void assertAllGet(List<Node> replicas) {
        List<CompletableFuture<Void>> fetches =
                replicas.stream().map(node -> node.fetch(BLOCK)).toList();
        assertThat(fetches).allSatisfy(fetch -> assertThat(fetch).succeedsWithin(EVENTUALLY));
        assertThat(replicas).allSatisfy(node -> assertThat(node.path(BLOCK)).hasBinaryContent(BLOCK.bytes()));
    }
}
