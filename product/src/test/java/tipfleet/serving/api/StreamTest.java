package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.B9;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.JsonNode;

class StreamTest {
    @AutoClose
    private final TestServer replica = new TestServer();

    @Test
    void streamStartsAtTheTipAndFollowsItWithTheBodyOfTheTipRoute() throws IOException {
        Wire stream = open();
        assertThat(stream.event()).containsEntry("event", "tip").containsEntry("id", "9:" + A9.hash());

        moveTo(A7, A8, A9, A10);

        assertThat(stream.event())
                .containsEntry("event", "tip")
                .containsEntry("data", replica.get("/v1/tip").body());
        assertThat(replica.gate.pins()).isLessThanOrEqualTo(1);
    }

    @Test
    void forkNamesTheAbandonedTipAndWhereTheBranchesPart() throws IOException {
        replica.gate.moveTo(A7, A8, A9, A10);
        Wire stream = open();
        stream.event();

        moveTo(A7, A8, B9);

        JsonNode fork = forkIn(stream.event());
        assertThat(fork.at("/data/abandoned/hash").asString())
                .isEqualTo(A10.hash().toString());
        assertThat(fork.at("/data/commonAncestor/hash").asString())
                .isEqualTo(A8.hash().toString());
        assertThat(stream.event()).containsEntry("id", "9:" + B9.hash());
    }

    @Test
    void clientThatReconnectsLearnsOfAForkThatItMissed() throws IOException {
        assertThat(open("Last-Event-ID: 8:" + A8.hash()).event()).containsEntry("event", "tip");
        replica.gate.moveTo(A7, A8, A9, A10);
        replica.gate.moveTo(A7, A8, B9);

        JsonNode fork = forkIn(open("Last-Event-ID: 10:" + A10.hash()).event());

        assertThat(fork.at("/data/abandoned/hash").asString())
                .isEqualTo(A10.hash().toString());
        assertThat(fork.at("/data/commonAncestor/hash").asString())
                .isEqualTo(A8.hash().toString());
        assertThat(fork.at("/data/tooOld").booleanValue()).isFalse();
    }

    @Test
    void aBranchThatIsNotStoredIsTooOldUnlessTheStreamItselfSentIt() throws IOException {
        Wire stream = open();
        stream.event();
        replica.gate.stored.clear();
        moveTo(A7, A8, B9);

        JsonNode fork = forkIn(open("Last-Event-ID: 9:" + A9.hash()).event());

        assertThat(fork.at("/data/commonAncestor").isNull()).isTrue();
        assertThat(fork.at("/data/tooOld").booleanValue()).isTrue();
        assertThat(forkIn(stream.event()).at("/data/commonAncestor/height").intValue())
                .isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 32, 33, 1_000, 3_000})
    void aForkOfAnyDepthIsOneEvent(int depth) throws IOException {
        BlockName left =
                BlockName.of(replica.gate.moveTo(Sample.longChain(1, depth)).header());
        moveTo(A7, A8, B9);

        Wire stream = openAt("/v1/stream?blocks=all&after=" + left);

        Map<String, String> event = stream.event();
        assertThat(event).containsEntry("id", "8:" + A8.hash());
        assertThat(forkIn(event).at("/data/abandoned/hash").asString())
                .isEqualTo(left.hash().toString());
        assertThat(stream.event()).containsEntry("id", "9:" + B9.hash());
    }

    @Test
    void aClientOfABranchThatWasFinalizedIsToldThatItIsLostAndGetsNoBlock() throws IOException {
        Block[] old = Sample.longChain(1, 100);
        BlockName left = BlockName.of(replica.gate.moveTo(old).header());
        replica.gate.rewoundPast(old[2]);
        moveTo(A7, A8, B9);

        Wire stream = openAt("/v1/stream?blocks=all&after=" + left);

        assertThat(stream.event()).containsEntry("event", "lost");
        assertThat(stream.fields()).containsEntry("event", "lost");
        assertThat(openAt("/v1/stream?after=9:" + A9.hash()).event())
                .as("another fork there")
                .containsEntry("event", "fork");
    }

    @ParameterizedTest
    @CsvSource({"49,lost", "50,fork"})
    void aReturnToPartOfABranchLeavesTheRestOfItsFinalizedBlocksUndone(int returnedTo, String event)
            throws IOException {
        Block[] old = Sample.longChain(1, 100);
        BlockName left = BlockName.of(replica.gate.moveTo(old).header());
        replica.gate.rewoundPast(old[2], 50);

        List<Block> kept =
                Stream.of(old).filter(block -> block.height() <= returnedTo).toList();
        Block rival = Sample.block(returnedTo + 1, 2, kept.getLast().hash(), 0, 0);
        moveTo(Stream.concat(kept.stream(), Stream.of(rival)).toArray(Block[]::new));

        assertThat(openAt("/v1/stream?blocks=all&after=" + left).event()).containsEntry("event", event);
    }

    /** The ledger returns as far as block 30, which a plain fork then takes. */
    @ParameterizedTest
    @CsvSource({"30,fork", "31,lost", "60,lost"})
    void aPlainForkBelowThemDoesNotHideThat(int clientsHeight, String event) throws IOException {
        Block[] old = Sample.longChain(1, 100);
        replica.gate.moveTo(old);
        replica.gate.rewoundPast(old[2], 50);
        List<Block> kept = Stream.of(old).filter(block -> block.height() < 30).toList();
        replica.gate.abandonedByFork(old[kept.size()]);
        Block rival = Sample.block(30, 2, kept.getLast().hash(), 0, 0);
        moveTo(Stream.concat(kept.stream(), Stream.of(rival)).toArray(Block[]::new));
        BlockName left = BlockName.of(old[kept.size() + clientsHeight - 30].header());

        assertThat(openAt("/v1/stream?blocks=all&after=" + left).event()).containsEntry("event", event);
    }

    /** Block 28 was finalized. The ledger returns as far as block 30, and a plain fork takes all from 25 on. A client at 60 is two turns away. */
    @ParameterizedTest
    @CsvSource({"30,fork", "31,lost", "60,lost"})
    void norDoesOneThatTakesThemAll(int clientsHeight, String event) throws IOException {
        Block[] old = Sample.longChain(1, 100);
        replica.gate.moveTo(old);
        replica.gate.rewoundPast(old[2], 28);
        List<Block> kept = Stream.of(old).filter(block -> block.height() < 25).toList();
        replica.gate.abandonedByFork(Arrays.copyOfRange(old, kept.size(), kept.size() + 6));
        Block rival = Sample.block(25, 2, kept.getLast().hash(), 0, 0);
        moveTo(Stream.concat(kept.stream(), Stream.of(rival)).toArray(Block[]::new));
        BlockName left = BlockName.of(old[kept.size() + clientsHeight - 25].header());

        assertThat(openAt("/v1/stream?blocks=all&after=" + left).event()).containsEntry("event", event);
    }

    @Test
    void aForkOfBlockZeroIsNotTooOldAndTheWholeNewBranchFollows() throws IOException {
        moveTo(Sample.block(0, 1, Sample.hash(0), 0, 0));
        Wire stream = openAt("/v1/stream?blocks=all");
        stream.event();
        Block first = Sample.block(0, 2, Sample.hash(0), 0, 0);

        moveTo(first, Sample.block(1, 2, first.hash(), 0, 0));

        assertThat(forkIn(stream.event()).get("data").toString()).contains("\"commonAncestor\":null,\"tooOld\":false");
        assertThat(stream.event()).containsEntry("id", "0:" + first.hash());
    }

    @Test
    void aRivalThatIsAboutToBeServedIsNotCalledAbandoned() throws IOException {
        replica.gate.awaits(B9);

        assertThat(replica.connect()
                        .send(Wire.request("GET", "/v1/stream?after=9:" + B9.hash()))
                        .readHead()
                        .status())
                .isEqualTo(503);
    }

    @Test
    void aMalformedIdIsRefused() throws IOException {
        assertThat(replica.get("/v1/stream", "Last-Event-ID: rubbish").at("/error/message"))
                .startsWith("Last-Event-ID: ");
        assertThat(replica.get("/v1/stream?after=9").status()).isEqualTo(400);
        assertThat(replica.get("/v1/stream?blocks=some").status()).isEqualTo(400);
    }

    @Test
    void everyBlockOfABurstComesInOrderAndTheMarksAfterThem() throws IOException {
        Wire stream = openAt("/v1/stream?blocks=all&after=8:" + A8.hash());
        assertThat(stream.event()).containsEntry("event", "block").containsEntry("id", "9:" + A9.hash());
        List<Block> chain = List.of(Sample.longChain(0, 3 * EventStream.MOST_BLOCKS_A_TURN));
        replica.gate.marks = new Finality(300L, 200L);
        moveTo(chain.toArray(Block[]::new));

        assertThat(stream.event()).containsEntry("event", "fork").containsEntry("id", "8:" + A8.hash());
        for (Block block : chain.subList(2, chain.size())) {
            assertThat(stream.event())
                    .containsEntry("event", "block")
                    .containsEntry("id", block.height() + ":" + block.hash());
        }
        for (String mark : List.of("safe", "finalized")) {
            assertThat(stream.event())
                    .containsEntry("event", mark)
                    .containsEntry("data", replica.get("/v1/blocks/" + mark).body());
        }
        assertThat(stream.fields()).containsEntry("", "confirmed");
    }

    @Test
    void theLastEventsIdWinsOverTheUrl() throws IOException {
        Wire stream = openAt("/v1/stream?blocks=all&after=7:" + A7.hash(), "Last-Event-ID: 8:" + A8.hash());

        assertThat(stream.event()).containsEntry("id", "9:" + A9.hash());
    }

    @Test
    void aChainThatTheLedgerHasLeftIsNotConfirmed() throws IOException {
        Wire stream = open();
        stream.event();

        replica.gate.ledger = LedgerStatus.WARNED;
        assertThat(stream.event()).containsEntry("event", "lost");
        assertThat(stream.fields()).containsEntry("event", "lost");
        assertThat(replica.get("/v1/tip").headers()).containsEntry("Ledger-Lost", "true");

        replica.gate.ledger = LedgerStatus.FOLLOWED;
        TestServer.eventually().until(() -> stream.event().get("event").equals("following"));
        assertThat(stream.fields()).containsEntry("", "confirmed");
        assertThat(replica.get("/v1/tip").headers()).doesNotContainKey("Ledger-Lost");
    }

    @Test
    void noMarkIsSentUntilTheLedgerHasBeenFoundAgain() throws IOException {
        replica.gate.marks = new Finality(9L, 8L);
        moveTo(A7, A8, A9);
        replica.gate.ledger = LedgerStatus.WARNED;

        Wire stream = openAt("/v1/stream?blocks=all&after=8:" + A8.hash());

        assertThat(stream.event()).containsEntry("event", "block");
        assertThat(stream.event()).containsEntry("event", "lost");
        replica.gate.ledger = LedgerStatus.FOLLOWED;
        TestServer.eventually().until(() -> stream.event().get("event").equals("following"));
        assertThat(stream.event()).containsEntry("event", "safe");
        assertThat(stream.event()).containsEntry("event", "finalized");
    }

    @Test
    void newTipIsAnnouncedOnlyOnceTheGateAdmitsIt() throws Exception {
        Wire stream = open();
        stream.event();
        replica.gate.mode = Mode.HOLD;

        moveTo(A7, A8, A9, A10);
        replica.gate.nextCall().accept(ManualGate.CUT_OFF);

        assertThat(stream.event()).containsEntry("event", "unavailable");
    }

    @Test
    void quietStreamIsConfirmedAndEndsWhenItCannotBe() throws IOException {
        Wire stream = open();
        stream.event();
        assertThat(stream.fields()).containsEntry("", "confirmed");

        replica.gate.mode = Mode.REFUSE;

        assertThat(stream.event().get("data")).contains("\"retryable\":true").doesNotContain("block");
        assertThat(stream.closedByServer()).isTrue();
        assertThat(replica.get("/v1/stream").status()).isEqualTo(503);
    }

    @Test
    void stopTellsStreamsToGoElsewhere() throws IOException {
        Wire stream = open();
        stream.event();

        replica.server.close();

        assertThat(stream.event().get("data")).contains("\"stopping\"");
        assertThat(stream.closedByServer()).isTrue();
    }

    @Test
    void aClientThatIsAheadOfTheTipIsRefusedAndNotToldOfAFork() throws IOException {
        String target = "/v1/stream?blocks=all&after=10:" + A10.hash();
        assertThat(replica.get(target).status())
                .as("before the block is stored")
                .isEqualTo(503);
        replica.gate.stored.put(A10.hash(), A10);
        assertThat(replica.get(target).at("/error/code")).isEqualTo("ahead_of_tip");
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            assertThat(gateway.send(Wire.request("GET", target)).at("/error/code"))
                    .isEqualTo("ahead_of_tip");
        }

        moveTo(A7, A8, A9, A10);

        assertThat(openAt(target).fields()).containsEntry("", "confirmed");
    }

    @Test
    void aMarkThatAForkMovesToAnotherBlockOfTheSameHeightIsSentAgain() throws IOException {
        replica.gate.marks = new Finality(9L, 8L);
        moveTo(A7, A8, A9);
        Wire stream = open();
        for (String name : List.of("tip", "safe", "finalized")) {
            assertThat(stream.event()).containsEntry("event", name);
        }

        moveTo(A7, A8, B9);

        forkIn(stream.event());
        assertThat(stream.event()).containsEntry("event", "tip");
        assertThat(stream.fields())
                .containsEntry("event", "safe")
                .containsEntry("data", replica.get("/v1/blocks/safe").body());
        assertThat(stream.fields()).containsEntry("", "confirmed");
    }

    @Test
    void heightsMayHaveNineteenDigits() throws IOException {
        Block first = Sample.block(Long.MAX_VALUE - 1, 1, Sample.hash(0), 0, 0);
        Block last = Sample.block(Long.MAX_VALUE, 2, first.hash(), 0, 0);
        moveTo(first, last);

        Wire stream = openAt("/v1/stream?blocks=all&after=" + first.height() + ":" + first.hash());

        assertThat(stream.event()).containsEntry("id", last.height() + ":" + last.hash());
        assertThat(stream.fields()).containsEntry("", "confirmed");
        assertThat(replica.get("/v1/stream?after=9223372036854775808:" + last.hash())
                        .status())
                .isEqualTo(400);
    }

    @Test
    void theParentOfTheFirstBlockIsAnAncestorThoughItIsNotStored() throws IOException {
        moveTo(A9);
        Wire stream = openAt("/v1/stream?blocks=all&after=8:" + A8.hash());
        assertThat(stream.event()).containsEntry("id", "9:" + A9.hash());

        moveTo(B9);

        assertThat(forkIn(stream.event()).at("/data/commonAncestor/hash").asString())
                .isEqualTo(A8.hash().toString());
        assertThat(stream.event()).containsEntry("id", "9:" + B9.hash());
    }

    private Wire open(String... headers) throws IOException {
        return openAt("/v1/stream", headers);
    }

    private Wire openAt(String target, String... headers) throws IOException {
        Wire wire = replica.connect().send(Wire.request("GET", target, headers));
        assertThat(wire.readHead().headers()).containsEntry("Content-Type", "text/event-stream");
        return wire;
    }

    private void moveTo(Block... chain) {
        replica.gate.moveTo(chain);
        replica.server.tipChanged();
    }

    private static JsonNode forkIn(Map<String, String> event) {
        assertThat(event).containsEntry("event", "fork");
        return Mappers.JSON.readTree(event.get("data"));
    }
}
