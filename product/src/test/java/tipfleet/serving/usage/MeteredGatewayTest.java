package tipfleet.serving.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.serving.api.Sample;
import tipfleet.serving.api.WatchedLedger;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.serving.websocket.ClientFrames;
import tools.jackson.databind.JsonNode;

/** Quotas, timing and the slow log, as a gateway's clients and its operator see them. */
class MeteredGatewayTest {
    private static final String ALICE = "X-Forwarded-For: alice";
    private static final String TIP = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}";

    /** Takes a quota of 1 a second far enough into debt that no pause of the test pays it off. */
    private static final String LARGE_BATCH = "[" + (TIP + ",").repeat(999) + TIP + "]";

    private final TestServer replica = new TestServer();
    private final TestGateway gateway = TestGateway.inFrontOf(replica);

    @AfterEach
    void stop() throws IOException {
        gateway.close();
        replica.close();
    }

    @Test
    void everyWayOfAskingAddsToTheNamesUsage() throws IOException {
        gateway.quotas.set(Map.of("alice", 1000L));
        try (Wire proxy = proxy();
                Wire socket = socket(ALICE);
                Wire stream = proxy()) {
            for (int i = 0; i < 5; i++) {
                proxy.get("/v1/tip", ALICE);
            }
            assertThat(gateway.metric("cache_hits_total")).isPositive();
            assertThat(costOfAlice()).isEqualTo(5);

            assertThat(post(proxy, "[" + TIP + "," + TIP + "," + TIP + "]", ALICE)
                            .headers())
                    .containsEntry("Ledger-Cost", "3");
            proxy.get("/api?module=proxy&action=eth_blockNumber", ALICE);
            call(socket, TIP);
            assertThat(costOfAlice()).isEqualTo(5 + 3 + 1 + 1);

            stream.send(Wire.request("GET", "/v1/stream", ALICE)).readHead();
            stream.event();
            assertThat(costOfAlice()).isEqualTo(10 + 4);

            call(socket, "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_subscribe\",\"params\":[\"newHeads\"]}");
            replica.gate.moveTo(Sample.A7, Sample.A8, Sample.B9);
            ClientFrames.nextPayload(socket);
            TestServer.eventually().until(() -> costOfAlice() >= 14 + 1 + 1 + 1);
        }
    }

    @Test
    void aWatcherThatFindsNothingPaysForItsAccountsAndForEachTip() throws IOException {
        gateway.quotas.set(Map.of("alice", 1000L));
        String idle = WatchedLedger.query(
                IntStream.range(1, 31).mapToObj(WatchedLedger::account).toList());
        try (Wire stream = proxy()) {
            stream.send(Wire.request("GET", "/v1/stream?" + idle, ALICE)).readHead();
            assertThat(costOfAlice()).isEqualTo(4 + 30);

            replica.gate.moveTo(Sample.A7, Sample.A8, Sample.A9, Sample.A10);
            TestServer.eventually().until(() -> costOfAlice() == 4 + 30 + 1);
        }
    }

    @Test
    void clientOverItsQuotaIsRefusedInEachDialectAndOthersAreServed() throws IOException {
        gateway.quotas.set(Map.of("alice", 1L));
        try (Wire proxy = proxy();
                Wire socket = socket(ALICE);
                Wire stream = proxy()) {
            stream.send(Wire.request("GET", "/v1/stream", ALICE)).readHead();
            stream.event();
            assertThat(call(socket, LARGE_BATCH)).contains("result");

            Wire.Response rest = proxy.get("/v1/tip", ALICE);
            assertThat(rest.status()).isEqualTo(429);
            assertThat(rest.at("/error/code")).isEqualTo("over_quota");
            assertThat(Integer.parseInt(rest.headers().get("Retry-After"))).isBetween(900, 1000);
            assertThat(post(proxy, TIP, ALICE).body()).contains("-32005", "over_quota");
            assertThat(proxy.get("/api?module=proxy&action=eth_blockNumber", ALICE)
                            .body())
                    .contains("NOTOK", "Error! over_quota: rate limit");
            assertThat(call(socket, TIP)).contains("-32005", "over_quota");
            assertThat(new String(stream.rest(), StandardCharsets.UTF_8)).contains("event: unavailable", "over_quota");
            assertThat(proxy.get("/health/ready", ALICE).status()).isEqualTo(200);
            assertThat(proxy.get("/v1/tip", "X-Forwarded-For: bob").status()).isEqualTo(200);
            assertThat(gateway.gateway.report("here", null).traffic().refusalsPerSecond())
                    .containsKey("over_quota");
        }
    }

    @Test
    void refusedEventSourceTellsTheProxyNoCost() throws IOException {
        gateway.quotas.set(Map.of("alice", 1L));
        try (Wire proxy = proxy()) {
            post(proxy, LARGE_BATCH, ALICE);

            proxy.send(Wire.request("GET", "/v1/stream", ALICE, "Accept: text/event-stream"));

            assertThat(proxy.readHead().headers()).doesNotContainKey("Ledger-Cost");
            assertThat(new String(proxy.rest(), StandardCharsets.UTF_8)).contains("over_quota");
        }
    }

    @Test
    void requestsOverAQuotaAreLeftOutOfTheirRoutesTimes() throws IOException {
        try (Wire client = new Wire(gateway.port())) {
            post(client, LARGE_BATCH, "Ledger-Quota: 1");
            client.get("/v1/tip", "Ledger-Quota: 1");

            assertThat(client.get("/metrics").body())
                    .contains("{route=\"other\",status=\"429\"} 1.0")
                    .doesNotContain("route=\"tip\"");
        }
    }

    @Test
    void nameIsBelievedOnlyFromATrustedProxy() throws IOException {
        gateway.quotas.set(Map.of("alice", 1000L, "*", 1L));
        try (Wire stranger = new Wire(gateway.port())) {
            post(stranger, LARGE_BATCH, ALICE);

            assertThat(stranger.get("/v1/tip", ALICE).status()).isEqualTo(429);
            assertThat(costOfAlice()).isZero();
        }
    }

    @Test
    void proxysOwnLineOfTheHeaderIsSkipped() throws IOException {
        gateway.quotas.set(Map.of("alice", 1000L));
        try (Wire proxy = proxy()) {
            proxy.get("/v1/tip", ALICE, "X-Forwarded-For: " + TestGateway.PROXY);
            proxy.get("/v1/tip", ALICE, "X-Forwarded-For: " + TestGateway.PROXY, "Connection: close");

            assertThat(costOfAlice()).isEqualTo(2);
        }
    }

    @Test
    void quotaThatTheProxyStatesHoldsOnASocketWithNoFile() throws IOException {
        try (Wire socket = socket(ALICE, "Ledger-Quota: 10");
                Wire proxy = proxy()) {
            call(socket, LARGE_BATCH);

            assertThat(call(socket, TIP)).contains("over_quota");
            assertThat(proxy.get("/v1/tip", ALICE, "Ledger-Quota: 10").status()).isEqualTo(429);
            assertThat(proxy.get("/v1/tip", ALICE, "Ledger-Quota: ten").status())
                    .isEqualTo(400);
        }
    }

    @Test
    void heldProofShowsAsTheTipsWait() throws Exception {
        try (Wire client = new Wire(gateway.port())) {
            assertThat(client.get("/v1/tip").headers()).doesNotContainKey("Server-Timing");
            gateway.holdingPolls = true;
            long before = gateway.gateway.requests();
            client.send(Wire.request("GET", "/v1/blocks/8", "Ledger-Timing: true"));
            TestServer.eventually().until(() -> gateway.gateway.requests() > before);
            Thread.sleep(100);
            gateway.holdingPolls = false;

            Map<String, Double> millis = timingOf(client.read());

            assertThat(millis.get("tip")).isBetween(100.0, millis.get("total"));
            assertThat(millis.get("replica")).isPositive();
            assertThat(millis).containsEntry("archive", 0.0).containsEntry("upstream", 0.0);
            assertThat(client.get("/metrics").body()).contains("tipfleet_query_gate_wait_seconds_count 2\n");
        }
    }

    @Test
    void slowLogKeepsAClientsTextAsTextAndLeavesOutItsKey() throws IOException {
        String method = "a\\n\\\"\\u001b[31m\\u202e";
        try (Wire proxy = proxy()) {
            post(
                    proxy,
                    TIP.replace("eth_blockNumber", method),
                    "X-Forwarded-For: \"x\" id=1",
                    "X-Request-Id: " + "i".repeat(1000));
        }

        String text = gateway.slowLines.getFirst();
        JsonNode line = RpcFixture.JSON.readTree(text);
        assertThat(text).matches("[ -~]{1,500}").doesNotContain("secret");
        assertThat(line.at("/methods/0").stringValue()).isEqualTo("a\n\"\u001b[31m\u202e");
        assertThat(line.get("client").stringValue()).isEqualTo("\"x\" id=1");
        assertThat(line.get("replicas")).hasSize(1);
        assertThat(line.get("ms").propertyNames()).containsExactly("tip", "replica", "archive", "upstream", "total");
    }

    @Test
    void slowLogNamesNoMethodsForAPostedForm() throws IOException {
        String form = "module=account&action=balance&address=" + Sample.ALICE;

        gateway.send(Wire.request("POST", "/api", "Content-Length: " + form.length()) + form);

        assertThat(gateway.slowLines.getFirst()).contains("/api").doesNotContain("calls", "methods");
    }

    @Test
    void floodOfSlowRequestsIsCountedAndNotLogged() throws IOException {
        long beganNanos = System.nanoTime();
        try (Wire client = new Wire(gateway.port())) {
            client.send(Wire.request("GET", "/v1/tip").repeat(500)
                            + Wire.request("GET", "/v1/tip", "Connection: close"))
                    .readAll();
        }
        long seconds = Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds() + 1;

        assertThat(gateway.slowLines).hasSizeBetween(1, (int) (SlowLog.LINES_PER_SECOND * (1 + seconds)));
        TestServer.eventually()
                .until(() -> gateway.send(Wire.request("GET", "/v1/tip")).status() == 200
                        && gateway.slowLines.stream().anyMatch(line -> line.contains("\"skipped\":")));
    }

    private static Map<String, Double> timingOf(Wire.Response response) {
        return Arrays.stream(response.headers().get("Server-Timing").split(", ", -1))
                .map(part -> part.split(";dur=", -1))
                .collect(Collectors.toMap(part -> part[0], part -> Double.valueOf(part[1])));
    }

    private double costOfAlice() throws IOException {
        return gateway.metric("client_cost_total{client=\"alice\"}");
    }

    private Wire proxy() throws IOException {
        return new Wire(gateway.port(), TestGateway.PROXY);
    }

    private Wire socket(String... headers) throws IOException {
        Wire socket = proxy();
        socket.send(Wire.request("GET", "/rpc", and(Wire.webSocketHeaders(), headers)))
                .readHead();
        return socket;
    }

    private static String call(Wire socket, String body) throws IOException {
        return new String(
                ClientFrames.nextPayload(socket.send(ClientFrames.frame(ClientFrames.TEXT, body))),
                StandardCharsets.UTF_8);
    }

    private static Wire.Response post(Wire wire, String body, String... headers) throws IOException {
        return wire.send(Wire.request("POST", "/rpc?apikey=secret", and(headers, "Content-Length: " + body.length()))
                        + body)
                .read();
    }

    private static String[] and(String[] first, String... more) {
        List<String> all = new ArrayList<>(List.of(first));
        all.addAll(List.of(more));
        return all.toArray(String[]::new);
    }
}
