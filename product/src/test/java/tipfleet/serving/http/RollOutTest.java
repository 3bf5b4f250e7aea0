package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.api.Sample;
import tipfleet.serving.gateway.GatewaySettings;
import tipfleet.serving.rpc.JsonRpc;

/** What balancers and pooled clients need of a server that is full, or is about to stop. */
class RollOutTest {
    @AutoClose
    private final TestServer replica = new TestServer();

    @Test
    void drainingServerEndsEachConnectionWithItsAnswers() throws IOException {
        Wire pooled = replica.connect();
        assertThat(pooled.get("/v1/tip").headers()).doesNotContainKey("Connection");

        replica.server.drain();

        List<Wire.Response> responses =
                pooled.send(Wire.request("GET", "/v1/tip").repeat(3)).readAll();
        assertThat(responses).extracting(Wire.Response::status).containsExactly(200, 200, 200);
        assertThat(responses.getLast().headers()).containsEntry("Connection", "close");
    }

    @Test
    void longDrainEndsSocketsAndStreamsAFewAtATime() throws IOException {
        List<Wire> sockets = new ArrayList<>();
        List<Wire> streams = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            sockets.add(replica.connect().send(Wire.request("GET", "/rpc", Wire.webSocketHeaders())));
            sockets.getLast().readHead();
            streams.add(replica.connect().send(Wire.request("GET", "/v1/stream")));
            streams.getLast().readHead();
        }
        long beganNanos = System.nanoTime();

        replica.server.drainOver(Duration.ofSeconds(2));

        // The chance that a hundred random moments all fall in the first half is nil, and a busy machine only makes
        // them later.
        List<CompletableFuture<Duration>> ends = Stream.of(sockets, streams)
                .map(wires ->
                        CompletableFuture.supplyAsync(() -> untilAllEnd(wires, beganNanos), Thread::startVirtualThread))
                .toList();
        assertThat(ends).allSatisfy(end -> assertThat(end.join()).isGreaterThan(Duration.ofSeconds(1)));
    }

    private static Duration untilAllEnd(List<Wire> wires, long sinceNanos) {
        assertThat(wires)
                .allSatisfy(wire -> assertThat(new String(wire.rest(), StandardCharsets.ISO_8859_1))
                        .contains("stopping"));
        return Duration.ofNanos(System.nanoTime() - sinceNanos);
    }

    @Test
    void gatewayDrainsLongUnlessNoBalancerCanReachIt() {
        assertThat(GatewaySettings.defaultDrainTime("0.0.0.0")).hasSeconds(30);
        assertThat(GatewaySettings.defaultDrainTime("127.0.0.5")).hasSeconds(1);
        assertThat(GatewaySettings.defaultDrainTime("::1")).hasSeconds(1);
    }

    @Test
    void stopLetsASlowClientReadTheWholeOfALargeAnswer() throws Exception {
        replica.gate.moveTo(Sample.block(0, 1, Sample.hash(0), 60, 100_000));
        Wire slow = replica.connect().send(Wire.request("GET", "/v1/blocks/0/transactions?limit=60"));
        eventually().until(() -> slow.socket.getInputStream().available() > 0);

        Thread stopping = Thread.startVirtualThread(replica.server::close);

        assertThat(stopping.join(Duration.ofSeconds(4))).isFalse();
        assertThat(slow.read().json().at("/data/items")).hasSize(60);
        stopping.join();
    }

    @Test
    void serverWhoseConnectionsAreAllBusyIsNotReady() throws IOException {
        try (TestServer full = new TestServer(TestServer.limits(2, 1 << 20, Duration.ofMinutes(1)), new JsonRpc())) {
            Wire checker = full.connect();
            assertThat(checker.get("/health/ready").status()).isEqualTo(200);

            full.connect().keepBusy();

            assertThat(checker.get("/health/ready").at("/error/code")).isEqualTo("too_many_connections");
            checker.keepBusy();
            assertThat(full.get("/health/ready").status()).isEqualTo(503);
        }
    }

    @Test
    void serverAtItsLimitClosesItsLongestIdleConnectionAndStaysReady() throws IOException {
        try (TestServer full = new TestServer(TestServer.limits(4, 1 << 20, Duration.ofMinutes(1)), new JsonRpc())) {
            Wire subscriber = full.connect().send(Wire.request("GET", "/v1/stream"));
            subscriber.readHead();
            subscriber.event();
            Wire sending = full.connect();
            sending.keepBusy();
            Wire lately = full.connect();
            lately.keepBusy();
            Wire longest = full.connect();
            longest.get("/v1/tip");
            eventually().until(() -> full.server.port.idle.size() == 1);
            lately.send("\r\n").read();
            eventually().until(() -> full.server.port.idle.size() == 2);

            assertThat(full.connect().get("/health/ready").status()).isEqualTo(200);

            assertThat(longest.closedByServer()).isTrue();
            assertThat(lately.get("/v1/tip").status()).isEqualTo(200);
            assertThat(sending.send("\r\n").read().status()).isEqualTo(200);
            assertThat(full.metrics()).contains("{reason=\"idle_at_limit\"} 1.0");
        }
    }

    @Test
    void clientsNeverGetTheDescriptorsThatAReplicaNeedsForItself() {
        assertThat(QueryLimits.DEFAULT.within(1024, 4096).connections() * 11 / 10)
                .isBetween(500, 512);
        assertThat(QueryLimits.DEFAULT.within(1 << 20, 4096)).isEqualTo(QueryLimits.DEFAULT);
    }

    @Test
    void eventSourceIsRefusedInTheOneWayThatItRetries() throws IOException {
        replica.gate.mode = ManualGate.Mode.REFUSE;

        Wire browser = replica.connect().send(Wire.request("GET", "/v1/stream", "Accept: text/event-stream"));

        Wire.Response head = browser.readHead();
        assertThat(head.status()).isEqualTo(200);
        assertThat(head.headers())
                .containsEntry("Content-Type", "text/event-stream")
                .doesNotContainKey("Ledger-Block");
        assertThat(browser.event()).containsEntry("event", "unavailable").containsEntry("retry", "1000");
        assertThat(browser.closedByServer()).isTrue();
    }
}
