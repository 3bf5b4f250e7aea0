package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;
import static tipfleet.serving.http.Wire.post;
import static tipfleet.serving.http.Wire.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.http.Forwarder.Call;
import tipfleet.serving.http.Forwarder.Recipient;
import tipfleet.serving.http.Wire.Response;
import tipfleet.serving.rpc.JsonRpc;

/** The port of a gateway, in front of a forwarder that the test plays. */
class ForwardingTest {
    private static final String STREAM_HEADERS = "Content-Type: text/event-stream\r\n";

    private final EventLoopGroup loops = Transport.eventLoops("test-gateway", 1);
    private final FakeForwarder forwarder = new FakeForwarder();
    private final QueryServer server = QueryServer.forwarding(
            new Endpoint("127.0.0.1", 0),
            TestServer.limits(99, 1 << 20, Duration.ofSeconds(60)),
            _ -> forwarder,
            new JsonRpc(),
            new PrometheusRegistry(),
            loops);
    private final List<Wire> wires = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
        server.close();
        Transport.stop(loops);
    }

    @Test
    void answerIsPassedOnWithItsStatusAndHeaders() throws Exception {
        Wire client = send(request("GET", "/v1/blocks/9", "If-None-Match: \"a\"", "Connection: close"));

        Taken taken = forwarder.next();
        reply(taken, to -> to.answered(404, "Ledger-Epoch: 4\r\nContent-Length: 2\r\n", bytes("{}")));

        assertThat(taken.call())
                .extracting(Call::method, Call::target, Call::stream, Call::known)
                .containsExactly("GET", "/v1/blocks/9", false, "\"a\"");
        Response response = client.read();
        assertThat(response.status()).isEqualTo(404);
        assertThat(response.body()).isEqualTo("{}");
        assertThat(response.headers()).containsEntry("Ledger-Epoch", "4").containsEntry("Connection", "close");
        assertThat(client.closedByServer()).isTrue();
        assertThat(forwarder.cancelled).hasValue(0);
    }

    @Test
    void pipelinedRequestsGoOneAtATimeAndKeepTheirOrderHoweverSoonTheyAreAnswered() throws Exception {
        Wire client = send(request("GET", "/health/live")
                + request("GET", "/v1/tip?_refuse")
                + request("GET", "/v1/blocks/1")
                + request("GET", "/v1/blocks/x")
                + request("GET", "/v1/blocks/2", "Connection: close"));

        for (String body : List.of("1", "2")) {
            Taken taken = forwarder.next();
            assertThat(taken.call().target()).isEqualTo("/v1/blocks/" + body);
            reply(taken, to -> {
                assertThat(forwarder.calls).isEmpty();
                to.answered(200, "Content-Length: 1\r\n", bytes(body));
            });
        }

        List<Response> responses = client.readAll();
        assertThat(responses).extracting(Response::status).containsExactly(200, 503, 200, 400, 200);
        assertThat(responses.get(1).at("/error/code")).isEqualTo("no_replica");
        assertThat(responses.getLast().body()).isEqualTo("2");
    }

    @Test
    void rpcCallKeepsItsBodyAndIsRefusedInItsOwnForm() throws Exception {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":7,\"method\":\"eth_blockNumber\"}";
        Wire client = send(post("/rpc", call));

        Taken taken = forwarder.next();
        reply(taken, Recipient::refused);

        assertThat(taken.call().method()).isEqualTo("POST");
        assertThat(taken.call().body().array()).asString(ISO_8859_1).isEqualTo(call);
        Response response = client.read();
        assertThat(response.status()).isEqualTo(429);
        assertThat(response.at("/id")).isEqualTo("7");
    }

    @Test
    void targetLosesItsAuthority() throws Exception {
        send(request("HEAD", "http://elsewhere:1/v1/tip?_x=%01"));

        Taken taken = forwarder.next();
        reply(taken, Recipient::refused);

        assertThat(taken.call()).extracting(Call::method, Call::target).containsExactly("HEAD", "/v1/tip?_x=%01");
    }

    @Test
    void controlCharactersAreNeverForwarded() throws IOException {
        for (char control = 0; control < ' '; control++) {
            assertThat(send(request("GET", "/v1/tip?_x=a" + control + "b"))
                            .read()
                            .status())
                    .isEqualTo(400);
        }
        assertThat(send(request("GET", "/v1/tip", "If-None-Match: a\rb: c"))
                        .read()
                        .status())
                .isEqualTo(400);
        assertThat(forwarder.calls).isEmpty();
    }

    @Test
    void readinessIsTheForwardersUntilThePortDrains() throws IOException {
        Wire client = send("");
        assertThat(client.get("/health/ready").status()).isEqualTo(503);
        forwarder.ready = true;
        assertThat(client.get("/health/ready").status()).isEqualTo(200);
        server.drain();
        assertThat(client.get("/health/ready").status()).isEqualTo(503);
    }

    @Test
    void streamIsPassedOnAndItsConnectionEndsWithIt() throws Exception {
        Wire client = send(request("GET", "/v1/stream", "Last-Event-ID: 3:0xaa"));
        Taken taken = beginStream(client);
        assertThat(taken.call()).extracting(Call::stream, Call::known).containsExactly(true, "3:0xaa");

        reply(taken, Recipient::streamEnded);

        assertThat(client.closedByServer()).isTrue();
        assertThat(forwarder.cancelled).hasValue(0);
    }

    @Test
    void refusedStreamEndsItsConnection() throws IOException {
        assertThat(send(request("GET", "/v1/stream?_refuse")).readAll())
                .extracting(Response::status)
                .containsExactly(503);
    }

    @Test
    void clientsThatLeaveCancelTheirCalls() throws Exception {
        Wire subscriber = send(request("GET", "/v1/stream"));
        beginStream(subscriber);
        Wire asker = send(request("GET", "/v1/tip"));
        forwarder.next();

        subscriber.close();
        // A reset: a client that only closes its side may still be waiting for the answer.
        asker.socket.setSoLinger(true, 0);
        asker.close();

        eventually().until(() -> forwarder.cancelled.get() == 2);
    }

    @Test
    void subscriberThatNeverReadsIsDroppedAndCancelled() throws Exception {
        Taken first = beginStream(send(request("GET", "/v1/stream")));
        Taken second = beginStream(send(request("GET", "/v1/stream")));
        ByteBuf events = bytes("x".repeat(256 << 10));

        eventually().until(() -> {
            for (Taken taken : List.of(first, second)) {
                reply(taken, to -> {
                    if (forwarder.cancelled.get() == 0) {
                        to.streamed(events);
                    }
                });
            }
            return forwarder.cancelled.get() == 1;
        });
    }

    @Test
    void stopEndsStreamsAtOnceAndWaitsForAnswers() throws Exception {
        Wire subscriber = send(request("GET", "/v1/stream"));
        beginStream(subscriber);
        Wire hopeful = send(request("GET", "/v1/stream"));
        forwarder.next();
        Wire asker = send(request("GET", "/v1/tip"));
        Taken asked = forwarder.next();

        Thread stopping = Thread.startVirtualThread(server::close);

        assertThat(subscriber.closedByServer()).isTrue();
        assertThat(hopeful.read().at("/error/code")).isEqualTo("stopping");
        reply(asked, to -> to.answered(200, "Content-Length: 0\r\n", bytes("")));
        assertThat(asker.readAll()).extracting(Response::status).containsExactly(200);
        stopping.join();
        assertThat(forwarder.cancelled).hasValue(2);
    }

    private Taken beginStream(Wire client) throws Exception {
        Taken taken = forwarder.next();
        reply(taken, to -> to.streamBegan(STREAM_HEADERS));
        reply(taken, to -> to.streamed(bytes("event: tip\n\n")));
        assertThat(client.readHead().headers()).containsEntry("Connection", "close");
        assertThat(client.event()).containsEntry("event", "tip");
        return taken;
    }

    private Wire send(String text) throws IOException {
        wires.add(new Wire(server.port()));
        return wires.getLast().send(text);
    }

    private void reply(Taken taken, Consumer<Recipient> reply) {
        loops.submit(() -> reply.accept(taken.recipient())).syncUninterruptibly();
    }

    private static ByteBuf bytes(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1));
    }

    private record Taken(Call call, Recipient recipient) {}

    /** It refuses a target that ends in "refuse" before returning, and leaves the others to the test. */
    private static final class FakeForwarder implements Forwarder {
        final BlockingQueue<Taken> calls = new LinkedBlockingQueue<>();
        final AtomicInteger cancelled = new AtomicInteger();
        volatile boolean ready;

        Taken next() throws InterruptedException {
            return Objects.requireNonNull(calls.poll(30, TimeUnit.SECONDS), "nothing was forwarded");
        }

        @Override
        public boolean ready() {
            return ready;
        }

        @Override
        public Runnable forward(Call call, Recipient recipient) {
            if (call.target().endsWith("refuse")) {
                recipient.refused();
            } else {
                calls.add(new Taken(call, recipient));
            }
            return cancelled::incrementAndGet;
        }
    }
}
