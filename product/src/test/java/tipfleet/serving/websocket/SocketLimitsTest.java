package tipfleet.serving.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;
import static tipfleet.serving.websocket.ClientFrames.TEXT;
import static tipfleet.serving.websocket.ClientFrames.frame;
import static tipfleet.serving.websocket.ClientFrames.nextPayload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Sample;
import tipfleet.serving.api.Status;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.serving.rpc.SubscriptionCall;
import tipfleet.serving.usage.Client;
import tipfleet.serving.usage.ClientQuotas;
import tipfleet.serving.usage.RequestMeter;
import tipfleet.serving.usage.Sender;
import tipfleet.serving.usage.SocketMeter;

/** What a WebSocket's client can make the server keep or wait for, with frames that no library would choose. */
class SocketLimitsTest {
    private static final int FIRST_FRAGMENT = 0x01;
    private static final int LAST_FRAGMENT = 0x80;
    private static final String CALL = RpcFixture.request("eth_blockNumber", "").replace('\'', '"');
    private static final String SUBSCRIBE =
            RpcFixture.request("eth_subscribe", "'newHeads'").replace('\'', '"');

    @AutoClose
    private final TestServer replica = new TestServer();

    private final List<Recipient> asked = new ArrayList<>();

    @Test
    void aSocketWhoseMessageWaitsIsNotReadThoughTheNextIsUnfinished() {
        AtomicInteger reads = new AtomicInteger();
        EmbeddedChannel socket = embedded();
        socket.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                reads.incrementAndGet();
            }
        });
        socket.writeInbound(buffer(frame(TEXT, CALL)));
        reads.set(0);

        socket.writeInbound(buffer(frame(TEXT, CALL) + frame(FIRST_FRAGMENT, "{")));

        assertThat(asked).hasSize(1);
        assertThat(reads).hasValue(0);
        socket.finishAndReleaseAll();
    }

    @Test
    void aClientIsNotSilentWhileItsMessagesAreLeftUnread() {
        EmbeddedChannel socket = embedded();
        socket.writeInbound(buffer(frame(TEXT, CALL).repeat(3)));

        for (int i = 0; i < 2; i++) {
            pass(socket, 50);
            asked.getLast().answered(null, new Answer(Status.OK, UTF_8.encode("1")));
            socket.runPendingTasks();
        }
        pass(socket, 50);
        assertThat(socket.isOpen()).isTrue();

        pass(socket, 20);
        assertThat(socket.isOpen()).isFalse();
        socket.finishAndReleaseAll();
    }

    @Test
    void aPauseOfTheServerIsNotTakenForTheClientsSilence() {
        EmbeddedChannel socket = embedded();

        tickAfter(socket, 600);

        assertThat(socket.isOpen()).isTrue();
        socket.finishAndReleaseAll();
    }

    @Test
    void anUnreadAnswerIsTimedOnlyWhileTheServerRuns() {
        EmbeddedChannel socket = embedded();
        stopReading(socket);
        socket.writeInbound(buffer(frame(TEXT, CALL)));
        asked.getLast().answered(null, new Answer(Status.OK, UTF_8.encode("1")));

        tickAfter(socket, 600);
        pass(socket, 50);
        assertThat(socket.isOpen()).isTrue();

        pass(socket, 20);
        assertThat(socket.isOpen()).isFalse();
        socket.finishAndReleaseAll();
    }

    @Test
    void oneFrameOverTheLimitClosesTheSocketWith1009() throws IOException {
        Wire socket = open("127.0.0.1").send(frame(TEXT, " ".repeat(1 << 20)));

        assertThat(closeCode(socket)).isEqualTo(1009);
        assertThat(socket.closedByServer()).isTrue();
    }

    @Test
    void largeFiltersAreRefusedOnceTheyFillTheirRoomAndOtherSubscriptionsAreNot() throws IOException {
        String large = frame(FIRST_FRAGMENT, SUBSCRIBE) + frame(LAST_FRAGMENT, " ".repeat(130_000));
        List<Wire> sockets = new ArrayList<>();
        String reply = "result";
        for (int taken = 0; reply.contains("result") && taken < 300; taken++) {
            if (taken % Subscriptions.MAX_SUBSCRIPTIONS == 0) {
                sockets.add(open("127.0.0.1"));
            }
            reply = retried(sockets.getLast(), large);
        }

        assertThat(reply).contains("-32005", "no room");
        assertThat(sockets).hasSize(9);
        assertThat(retried(sockets.getLast(), frame(TEXT, SUBSCRIBE))).contains("result");
        assertThat(retried(open("127.0.0.2"), large)).contains("result");
        sockets.getFirst().close();
        eventually().until(() -> retried(sockets.getLast(), large).contains("result"));
    }

    @Test
    void largeMessagesThatWaitShareOneRoom() {
        WebSocketUpgrade port = new WebSocketUpgrade();
        List<EmbeddedChannel> sockets = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            sockets.add(embedded(port));
            sockets.getLast().writeInbound(buffer(frame(TEXT, CALL + " ".repeat(130_000))));
        }
        assertThat(asked).hasSizeBetween(250, 300);

        asked.clear();
        sockets.add(embedded(port));
        sockets.getLast().writeInbound(buffer(frame(TEXT, CALL)));

        assertThat(asked).as("a short message").hasSize(1);
        sockets.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void unfinishedMessagesShareOneRoomAndIdleSocketsTakeNone() {
        WebSocketUpgrade port = new WebSocketUpgrade();
        String fragment = frame(FIRST_FRAGMENT, " ".repeat(130_000));
        for (String unfinished : List.of(fragment, fragment.substring(0, 129_000))) {
            List<EmbeddedChannel> sockets =
                    Stream.generate(() -> embedded(port)).limit(2_500).toList();

            sockets.subList(0, 1_100).forEach(socket -> socket.writeInbound(buffer(unfinished)));

            assertThat(sockets.stream().filter(socket -> !socket.isOpen()).count())
                    .isBetween(1L, 100L);
            sockets.forEach(EmbeddedChannel::close);
        }
    }

    @Test
    void smallAnswersThatAreLeftUnreadShareOneRoom() {
        WebSocketUpgrade port = new WebSocketUpgrade();
        ByteBuffer answer = ByteBuffer.allocate(Recipient.PIECE_BYTES);
        List<EmbeddedChannel> sockets =
                Stream.generate(() -> embedded(port)).limit(2_100).toList();

        for (EmbeddedChannel socket : sockets) {
            stopReading(socket);
            socket.writeInbound(buffer(frame(TEXT, CALL)));
            asked.getLast().answered(null, new Answer(Status.OK, answer.duplicate()));
        }

        assertThat(sockets.stream().filter(EmbeddedChannel::isOpen).count()).isEqualTo(2_048);
        sockets.forEach(EmbeddedChannel::close);
    }

    @Test
    void callsThatWaitForTheNodeHoldUpNoOthersAndItsSendsKeepTheirOrder() {
        EmbeddedChannel socket = embedded();
        String read = frame(TEXT, CALL.replace("blockNumber", "gasPrice"));
        String send = frame(TEXT, CALL.replace("blockNumber", "sendRawTransaction"));

        socket.writeInbound(buffer(read + read + send + send + frame(TEXT, CALL)));
        assertThat(asked).as("the first read and the replicas' call").hasSize(2);

        for (int[] answeredAndAsked : new int[][] {{0, 3}, {2, 4}, {3, 5}}) {
            asked.get(answeredAndAsked[0]).answered(null, new Answer(Status.OK, UTF_8.encode("1")));
            socket.runPendingTasks();
            assertThat(asked).hasSize(answeredAndAsked[1]);
        }
        socket.finishAndReleaseAll();
    }

    @Test
    void aSocketIsNotReadWhileALargeCallWaitsForTheNode() {
        EmbeddedChannel socket = embedded();
        String large = frame(TEXT, CALL.replace("blockNumber", "estimateGas") + " ".repeat(120_000));

        socket.writeInbound(buffer(large + large));

        assertThat(socket.config().isAutoRead()).isFalse();
        socket.finishAndReleaseAll();
    }

    @Test
    void aSilentNodeCostsASocketOneWaitAndKeepsNoCallFromTheReplicas() {
        EmbeddedChannel socket = embedded();
        String forNode = frame(TEXT, CALL.replace("blockNumber", "gasPrice"));
        socket.writeInbound(buffer(forNode.repeat(300)));

        pass(socket, 2);

        assertThat(socket.config().isAutoRead()).isTrue();
        socket.writeInbound(buffer(forNode + frame(TEXT, CALL)));
        assertThat(refusals(socket)).as("the call that found the lane full").isEqualTo(1);
        asked.get(1).answered(null, new Answer(Status.OK, UTF_8.encode("1")));

        pass(socket, 8);
        asked.getFirst().refused(new TipGate.Refused("upstream", "silent"));
        socket.runPendingTasks();

        assertThat(refusals(socket)).isEqualTo(301);
        socket.writeInbound(buffer(forNode));
        assertThat(asked).as("a later call tries the node again").hasSize(3);
        socket.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallWaitsForOneSubscriptionsTurnAtMost(boolean tipHasMoved) {
        EmbeddedChannel socket = embedded();
        TipName tip = new TipName(1, BlockName.of(Sample.A9.header()));
        for (int i = 0; i < Subscriptions.MAX_SUBSCRIPTIONS; i++) {
            socket.writeInbound(buffer(frame(TEXT, SUBSCRIBE)));
            asked.removeLast()
                    .answered(
                            tip,
                            new Answer(
                                    Status.PARTIAL,
                                    UTF_8.encode("{}\n\n=" + SubscriptionCall.firstPosition("0x" + "0".repeat(32)))));
        }
        pass(socket, 1);
        if (tipHasMoved) {
            asked.removeLast().answered(tip, new Answer(Status.OK, UTF_8.encode("{}")));
        }

        socket.writeInbound(buffer(frame(TEXT, CALL)));
        for (int poll = 0; poll < 2; poll++) {
            List<Recipient> waiting = List.copyOf(asked);
            asked.clear();
            waiting.forEach(each -> each.refused(ManualGate.CUT_OFF));
            socket.runPendingTasks();
        }

        assertThat(refusals(socket)).isEqualTo(1);
        socket.finishAndReleaseAll();
    }

    @Test
    void lookUpsThatWaitForThePoolHoldUpNoOtherCall() {
        EmbeddedChannel socket = embedded();
        String lookUp = frame(TEXT, CALL.replace("blockNumber", "getTransactionByHash"));

        socket.writeInbound(
                buffer(frame(TEXT, CALL.replace("blockNumber", "gasPrice")) + lookUp.repeat(3) + frame(TEXT, CALL)));

        assertThat(asked).hasSize(3);
        socket.finishAndReleaseAll();
    }

    @Test
    void aCallThatComesDuringAStopIsRefusedAndNotDropped() {
        EmbeddedChannel socket = embedded();
        socket.writeInbound(buffer(frame(TEXT, CALL.replace("blockNumber", "sendRawTransaction"))));
        socket.pipeline().fireUserEventTriggered(Upgrade.Event.DRAINING);

        socket.writeInbound(buffer(frame(TEXT, CALL)));

        assertThat(asked).hasSize(1);
        assertThat(socket.outboundMessages().stream().map(bytes -> ((ByteBuf) bytes).toString(ISO_8859_1)))
                .anyMatch(sent -> sent.contains("-32005"));
        socket.finishAndReleaseAll();
    }

    @Test
    void aStopRefusesTheSendsThatHaveNotBegun() {
        EmbeddedChannel socket = embedded();
        socket.writeInbound(buffer(
                frame(TEXT, CALL.replace("blockNumber", "sendRawTransaction")).repeat(2)));
        socket.pipeline().fireUserEventTriggered(Upgrade.Event.DRAINING);

        asked.getFirst().answered(null, new Answer(Status.OK, UTF_8.encode("1")));
        socket.runPendingTasks();

        assertThat(asked).hasSize(1);
        assertThat(socket.outboundMessages().stream().map(bytes -> ((ByteBuf) bytes).toString(ISO_8859_1)))
                .anyMatch(sent -> sent.contains("-32005"))
                .anyMatch(sent -> sent.contains("this server is stopping"));
        socket.finishAndReleaseAll();
    }

    @Test
    void aStopWaitsForASocketsCallAndThenClosesItWith1012() throws Exception {
        replica.gate.mode = ManualGate.Mode.HOLD;
        Wire socket = open("127.0.0.1").send(frame(TEXT, CALL));
        Consumer<TipGate.Admission> call = replica.gate.nextCall();

        Thread stopping = Thread.startVirtualThread(replica.server::close);
        assertThat(stopping.join(Duration.ofMillis(300))).isFalse();
        call.accept(replica.gate.pin());

        assertThat(new String(nextPayload(socket), UTF_8)).contains("0x9");
        assertThat(closeCode(socket)).isEqualTo(1012);
        socket.close();
        stopping.join();
    }

    private static long refusals(EmbeddedChannel socket) {
        return socket.outboundMessages().stream()
                .filter(bytes -> ((ByteBuf) bytes).toString(ISO_8859_1).contains("-32005"))
                .count();
    }

    private static void stopReading(EmbeddedChannel socket) {
        socket.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                // The client reads nothing.
            }
        });
    }

    private EmbeddedChannel embedded() {
        return embedded(new WebSocketUpgrade());
    }

    /** A socket whose calls wait in {@link #asked}. */
    private EmbeddedChannel embedded(WebSocketUpgrade port) {
        EmbeddedChannel socket = new EmbeddedChannel();
        RequestMeter meter = new RequestMeter(new ClientQuotas(), null, new QueryMetrics(new PrometheusRegistry()));
        socket.attr(SocketMeter.OF_CHANNEL).set(new SocketMeter(meter, Client.named("anyone"), Sender.UNSAID));
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/rpc");
        for (String header : Wire.webSocketHeaders()) {
            request.headers().add(header.substring(0, header.indexOf(':')), header.substring(header.indexOf(' ') + 1));
        }
        port.take(socket, request, new Backend() {
            @Override
            public void answer(Call call, Recipient recipient) {
                asked.add(recipient);
            }

            @Override
            public boolean mayWaitForNode(byte[] body) {
                return !new String(body, UTF_8).contains("eth_blockNumber") && !mayAskPool(body);
            }

            @Override
            public boolean mayAskPool(byte[] body) {
                return new String(body, UTF_8).contains("ByHash");
            }

            @Override
            public boolean ready() {
                return true;
            }
        });
        return socket;
    }

    /** With a tick each second, as on a server that runs. */
    private static void pass(EmbeddedChannel socket, int seconds) {
        for (int i = 0; i < seconds; i++) {
            tickAfter(socket, 1);
        }
    }

    private static void tickAfter(EmbeddedChannel socket, int seconds) {
        socket.advanceTimeBy(seconds, TimeUnit.SECONDS);
        socket.pipeline().fireUserEventTriggered(Upgrade.Event.WAKE);
        socket.runPendingTasks();
    }

    private Wire open(String from) throws IOException {
        Wire wire = replica.connect(from);
        assertThat(wire.get("/rpc", Wire.webSocketHeaders()).status()).isEqualTo(101);
        return wire;
    }

    /** The turns of large subscriptions are costly calls, so the replica may be too busy for one more at first. */
    private static String retried(Wire socket, String frames) throws IOException {
        String reply = new String(nextPayload(socket.send(frames)), UTF_8);
        return reply.contains("retry on another replica") ? retried(socket, frames) : reply;
    }

    private static int closeCode(Wire socket) throws IOException {
        return ByteBuffer.wrap(nextPayload(socket)).getShort();
    }

    private static ByteBuf buffer(String frames) {
        return Unpooled.copiedBuffer(frames, ISO_8859_1);
    }
}
