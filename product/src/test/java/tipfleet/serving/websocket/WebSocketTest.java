package tipfleet.serving.websocket;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.B9;
import static tipfleet.serving.api.Sample.WITH_LOGS;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ledger.Block;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Sample;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.serving.rpc.SubscriptionCall;
import tipfleet.storage.search.QueryReads;
import tools.jackson.databind.JsonNode;

class WebSocketTest {
    @AutoClose
    private final TestServer replica = new TestServer();

    private final HttpClient client = HttpClient.newHttpClient();

    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final CompletableFuture<Integer> closed = new CompletableFuture<>();

    /** For each message so far, the payload of the last pong before it. */
    private final List<String> names = new CopyOnWriteArrayList<>();

    private WebSocket socket = open(replica, "/rpc");

    @AfterEach
    void hangUp() {
        client.shutdownNow();
    }

    @Test
    void callsAreAnsweredAndRefusedAsOverHttp() throws Exception {
        assertThat(call("eth_blockNumber", "").get("result").stringValue()).isEqualTo("0x9");
        assertThat(call("eth_subscribe", "'syncing'").at("/error/code").intValue())
                .isEqualTo(-32602);

        replica.gate.mode = ManualGate.Mode.REFUSE;

        assertThat(call("eth_blockNumber", "").at("/error/code").intValue()).isEqualTo(-32005);
        assertThat(call("eth_subscribe", "'newHeads'").at("/error/code").intValue())
                .isEqualTo(-32005);
    }

    @Test
    void aPongNamesTheBlockOfTheMessagesThatFollowIt() throws Exception {
        assertThat(call("eth_blockNumber", "").propertyNames()).containsExactly("jsonrpc", "id", "result");
        replica.gate.mode = ManualGate.Mode.REFUSE;
        call("eth_blockNumber", "");
        replica.gate.mode = ManualGate.Mode.CONFIRM;
        call("eth_subscribe", "'newHeads'");
        moveTo(A7, A8, A9, A10);
        next();

        String first = "9:" + A9.hash() + ":1";
        assertThat(names).containsExactly(first, "none", first, "10:" + A10.hash() + ":2");
    }

    @Test
    void aClientThatAsksHasTheBlockInEachReplyAndNotification() throws Exception {
        socket = open(replica, "/rpc?ledger=1");
        JsonNode ledger = RpcFixture.json("{'height':9,'hash':'" + A9.hash() + "','epoch':1,'lost':false}");
        String braces = RpcFixture.request("}{", "");

        socket.sendText(
                        ("[" + braces + "," + RpcFixture.request("eth_getBlockReceipts", "'0x8'") + "]")
                                .replace('\'', '"'),
                        true)
                .join();
        assertThat(next()).extracting(reply -> reply.get("ledger")).containsExactly(ledger, ledger);
        assertThat(call("eth_subscribe", "'logs'").get("ledger")).isEqualTo(ledger);

        moveTo(A7, A8, WITH_LOGS);
        for (int log = 0; log < 3; log++) {
            assertThat(next().at("/ledger/hash").stringValue()).isEqualTo("" + WITH_LOGS.hash());
        }
    }

    @Test
    void everyBlockOfABurstAndOfANewBranchIsAHead() throws Exception {
        replica.gate.moveTo(A7);
        String id = call("eth_subscribe", "'newHeads'").get("result").stringValue();

        moveTo(A7, A8, A9, A10);
        assertThat(notifications(3, id, "hash")).containsExactly("" + A8.hash(), "" + A9.hash(), "" + A10.hash());

        moveTo(A7, A8, B9);
        assertThat(notifications(1, id, "hash")).containsExactly("" + B9.hash());
    }

    @Test
    void subscribersThatShareATurnEachGetTheirOwnId() throws Exception {
        replica.gate.moveTo(A7, A8);
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            socket = open(replica, "/rpc");
            call("eth_subscribe", "'logs',{'address':'" + Sample.ALICE + "'}");
            expected.add(call("eth_subscribe", "'newHeads'").get("result").stringValue());
            expected.addAll(Collections.nCopies(
                    3, call("eth_subscribe", "'logs'").get("result").stringValue()));
        }

        moveTo(A7, A8, WITH_LOGS);

        while (!expected.isEmpty()) {
            assertThat(expected.remove(next().at("/params/subscription").stringValue()))
                    .isTrue();
        }
    }

    @Test
    void theLogsOfAnAbandonedBlockAreSentAgainAsRemoved() throws Exception {
        replica.gate.moveTo(A7, A8);
        call("eth_subscribe", "'logs',{'address':'" + Sample.ALICE + "'}");
        String id = call("eth_subscribe", "'logs',{'address':'" + Sample.BOB + "'}")
                .get("result")
                .stringValue();

        moveTo(A7, A8, WITH_LOGS);
        assertThat(notifications(3, id, "removed")).containsOnly("false");

        moveTo(A7, A8, A9, A10);
        assertThat(notifications(3, id, "removed")).containsOnly("true");
    }

    @Test
    void aSubscriptionMissesNothingWhileItIsRefusedAndEndsWhenTold() throws Exception {
        replica.gate.moveTo(A7);
        String id = call("eth_subscribe", "'newHeads'").get("result").stringValue();
        replica.gate.mode = ManualGate.Mode.REFUSE;
        moveTo(A7, A8);
        assertThat(call("eth_chainId", "").has("error")).isTrue();

        replica.gate.mode = ManualGate.Mode.CONFIRM;
        assertThat(notifications(1, id, "number")).containsExactly("0x8");

        assertThat(call("eth_unsubscribe", "'" + id + "'").get("result").booleanValue())
                .isTrue();
        moveTo(A7, A8, A9);
        assertThat(call("eth_unsubscribe", "'" + id + "'").get("result").booleanValue())
                .isFalse();
    }

    @Test
    void subscriptionsAndMessagesAreBounded() throws Exception {
        for (int i = 0; i < Subscriptions.MAX_SUBSCRIPTIONS; i++) {
            assertThat(call("eth_subscribe", "'newHeads'").has("result")).isTrue();
        }
        assertThat(call("eth_subscribe", "'newHeads'").has("error")).isTrue();

        socket.sendText(" ".repeat(WebSocketUpgrade.MAX_MESSAGE_BYTES + 1), true);

        assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1009);
    }

    @Test
    void aSubscriberIsToldWhenTheLedgerIsLost() throws Exception {
        call("eth_subscribe", "'newHeads'");

        replica.gate.ledger = LedgerStatus.WARNED;

        assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1011);
    }

    @Test
    void aSubscriberIsToldWhenARewindUndoesAFinalizedBlock() throws Exception {
        call("eth_subscribe", "'newHeads'");

        replica.gate.rewoundPast(A9);
        moveTo(A7, A8, B9);

        assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1011);
    }

    @Test
    void aSocketWithNoSubscriptionIsToldWhenTheLedgerIsLost() throws Exception {
        replica.gate.ledger = LedgerStatus.WARNED;

        assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1011);
    }

    @Test
    void aCallThatIsUnderWayWhenTheLedgerIsLostIsRefusedBeforeTheSocketEnds() throws Exception {
        replica.gate.mode = ManualGate.Mode.HOLD;
        socket.sendText(RpcFixture.request("eth_blockNumber", "").replace('\'', '"'), true)
                .join();
        var call = replica.gate.nextCall();

        replica.gate.ledger = LedgerStatus.WARNED;
        call.accept(replica.gate.pin());

        assertThat(next().at("/error/message").stringValue("")).startsWith("ledger_lost");
        assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1011);
    }

    @Test
    void aServerThatServesALostLedgerAnswersCallsWithAWarningAndTakesNoSubscription() throws Exception {
        try (TestServer lenient = new TestServer(TestServer.PATIENT, new JsonRpc(), true)) {
            lenient.gate.ledger = LedgerStatus.LOST;
            socket = open(lenient, "/rpc?ledger=1");

            assertThat(call("eth_blockNumber", "").at("/ledger/lost").booleanValue(false))
                    .isTrue();
            socket.sendText("{", true);
            assertThat(next().get("ledger")).as("a reply that names no block").hasToString("{\"lost\":true}");
            assertThat(names).containsExactly("9:" + A9.hash() + ":1:lost", "none:lost");

            assertThat(call("eth_subscribe", "'newHeads'").has("error")).isTrue();
            assertThat(closed.get(30, TimeUnit.SECONDS)).isEqualTo(1011);
        }
    }

    @Test
    void aBadHandshakeIsAnswered() throws IOException {
        String[] upgrade = {"Upgrade: websocket", "Connection: Upgrade", "Sec-WebSocket-Version: 13"};

        assertThat(replica.get("/rpc", upgrade).status()).isEqualTo(400);
        assertThat(replica.get("/rpc", "Upgrade: websocket").status()).isEqualTo(400);
        assertThat(replica.get("/v1/tip", upgrade).status()).isEqualTo(404);
    }

    @Test
    void aForkIsUndoneWhateverItsBlocksComeToTogether() throws Exception {
        replica.gate.moveTo(A7);
        String id = call("eth_subscribe", "'logs'").get("result").stringValue();
        List<Block> chain = branch(0x10, 5, 10 << 20);
        moveTo(chain.toArray(Block[]::new));
        assertThat(notifications(5, id, "blockNumber")).containsExactly("0x8", "0x9", "0xa", "0xb", "0xc");

        moveTo(A7, A8, WITH_LOGS);

        assertThat(notifications(8, id, "blockNumber"))
                .containsExactly("0xc", "0xb", "0xa", "0x9", "0x8", "0x9", "0x9", "0x9");
    }

    @Test
    void eachLogOfAForkThatTakesSeveralTurnsIsRemovedOnce() throws Exception {
        replica.gate.moveTo(branch(0x10, 100, 1).toArray(Block[]::new));
        String id = call("eth_subscribe", "'logs'").get("result").stringValue();

        moveTo(A7, A8, WITH_LOGS);

        assertThat(notifications(100, id, "blockNumber"))
                .map(Long::decode)
                .containsExactlyElementsOf(
                        LongStream.range(8, 108).boxed().toList().reversed());
        assertThat(notifications(3, id, "removed")).containsOnly("false");
    }

    @Test
    void headsGoOnFromTheFirstBlockOfADeepForksNewBranch() throws Exception {
        replica.gate.moveTo(Sample.longChain(1, 3_000));
        String id = call("eth_subscribe", "'newHeads'").get("result").stringValue();

        moveTo(A7, A8, A9, A10);

        assertThat(notifications(2, id, "hash")).containsExactly("" + A9.hash(), "" + A10.hash());
    }

    @ParameterizedTest
    @CsvSource({"9437184,0", "1,310"})
    void aTurnEndsOnceItHasReadMuchOrWaitedLongThoughNothingMatched(int bytes, int archiveMillis) throws Exception {
        replica.gate.moveTo(A7);
        String request = RpcFixture.request("eth_subscribe", "'logs',{'address':'" + Sample.ALICE + "'}");
        List<Block> left = branch(0x10, 3, bytes);
        replica.gate.moveTo(left.toArray(Block[]::new));
        replica.gate.moveTo(branch(0x20, 3, bytes).toArray(Block[]::new)).readTime = Duration.ofMillis(archiveMillis);
        String position = SubscriptionCall.firstPosition("0x1")
                + BlockName.of(left.getLast().header());
        int turns = 0;

        try (TipGate.Admitted at = replica.gate.pin()) {
            for (boolean behind = true; behind; turns++) {
                String from = position;
                byte[] body = QueryReads.waiting(
                        Long.MAX_VALUE,
                        () -> new JsonRpc()
                                .answer(
                                        Route.Rpc.UNPARSED,
                                        RpcFixture.bytes(request).array(),
                                        from,
                                        at)
                                .body());
                Turn turn = Turn.of(new Answer(Status.PARTIAL, ByteBuffer.wrap(body)));
                position = turn.position();
                behind = turn.behind();
            }
        }

        assertThat(turns).as("one for each block, back and forward").isEqualTo(6);
    }

    @Test
    void aForkOfTheFirstBlockIsFollowed() throws Exception {
        replica.gate.moveTo(A9);
        String id = call("eth_subscribe", "'newHeads'").get("result").stringValue();

        moveTo(B9);

        assertThat(notifications(1, id, "hash")).containsExactly("" + B9.hash());
    }

    @Test
    void logsOfAHeightThatAShorterForkTookAwayAreRefusedAndThoseOfAHigherOneAreAnError() throws Exception {
        moveTo(A7, A8, A9, A10);
        moveTo(A7, A8, B9);

        assertThat(call("eth_getLogs", "{'fromBlock':'0xa','toBlock':'0xa'}")
                        .at("/error/code")
                        .intValue())
                .isEqualTo(-32005);
        assertThat(call("eth_getLogs", "{'fromBlock':'0xa','toBlock':'0xb'}")
                        .at("/error/code")
                        .intValue())
                .isEqualTo(-32602);
    }

    /** It asks from above its last event, which was in block 10, up to the tip. */
    @Test
    void theEventPollerOfEthersSurvivesAShorterForkThatTookItsLastEventAway() throws Exception {
        moveTo(A7, A8, A9, A10);
        moveTo(A7, A8, B9);

        JsonNode reply = call("eth_getLogs", "{'fromBlock':'0xb','toBlock':'0x9'}");

        assertThat(reply.path("result")).hasToString("[]");
    }

    private WebSocket open(TestServer server, String target) {
        return client.newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + server.server.port() + target), new Listener())
                .join();
    }

    private JsonNode call(String method, String params) throws InterruptedException {
        socket.sendText(RpcFixture.request(method, params).replace('\'', '"'), true)
                .join();
        return next();
    }

    private List<String> notifications(int count, String id, String field) throws InterruptedException {
        List<String> values = new ArrayList<>();
        while (values.size() < count) {
            JsonNode notification = next();
            assertThat(notification.at("/params/subscription").stringValue()).isEqualTo(id);
            values.add(notification.at("/params/result/" + field).asString());
        }
        return values;
    }

    /** A7 and so many more, each with one log of that size. */
    private static List<Block> branch(int name, int blocks, int logBytes) {
        List<Block> chain = new ArrayList<>(List.of(A7));
        for (int i = 0; i < blocks; i++) {
            chain.add(Sample.logged(8 + i, name + i, chain.getLast().hash(), logBytes));
        }
        return chain;
    }

    private JsonNode next() throws InterruptedException {
        return RpcFixture.JSON.readTree(messages.poll(30, TimeUnit.SECONDS));
    }

    private void moveTo(Block... chain) {
        replica.gate.moveTo(chain);
        replica.server.tipChanged();
    }

    private final class Listener implements WebSocket.Listener {
        private final StringBuilder text = new StringBuilder();
        private String name = "none";

        @Override
        public CompletionStage<?> onPong(WebSocket from, ByteBuffer payload) {
            name = StandardCharsets.US_ASCII.decode(payload).toString();
            from.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onText(WebSocket from, CharSequence data, boolean last) {
            text.append(data);
            if (last) {
                names.add(name);
                messages.add(text.toString());
                text.setLength(0);
            }
            from.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
            closed.complete(status);
            return null;
        }
    }
}
