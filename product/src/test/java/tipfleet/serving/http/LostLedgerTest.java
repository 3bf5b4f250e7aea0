package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.LedgerStatus;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.rpc.JsonRpc;

class LostLedgerTest {
    private static final String TIP = Wire.request("GET", "/v1/tip");
    private static final String READY = Wire.request("GET", "/health/ready");
    private static final String CALL =
            Wire.post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}");

    @AutoClose
    private final TestServer replica = new TestServer();

    @Test
    void aReplicaRefusesInEachProtocolUntilTheLedgerIsFound() throws IOException {
        replica.gate.ledger = LedgerStatus.LOST;
        assertRefusesEverything(replica.server.port());

        replica.gate.ledger = LedgerStatus.FOLLOWED;
        assertThat(replica.get("/v1/tip").status()).isEqualTo(200);
        assertThat(replica.get("/health/ready").status()).isEqualTo(200);
    }

    @Test
    void soDoesAGatewayWithTheAnswersInItsCache() throws IOException {
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            TestServer.eventually()
                    .until(() -> gateway.send(TIP).status() == 200 && gateway.metric("cache_hits_total") > 0);

            replica.gate.ledger = LedgerStatus.LOST;
            TestServer.eventually().until(() -> gateway.send(TIP).status() == 503);
            assertRefusesEverything(gateway.port());

            replica.gate.ledger = LedgerStatus.FOLLOWED;
            TestServer.eventually().until(() -> gateway.send(TIP).status() == 200);
        }
    }

    @Test
    void aQueryThatIsUnderWayIsRefusedToo() throws Exception {
        replica.gate.mode = ManualGate.Mode.HOLD;
        Wire client = replica.connect().send(TIP);
        var call = replica.gate.nextCall();

        replica.gate.ledger = LedgerStatus.LOST;
        call.accept(replica.gate.pin());

        assertThat(client.read().status()).isEqualTo(503);
    }

    @Test
    void aForkThatNoPublisherVouchesForOnlyWarns() throws IOException {
        replica.gate.ledger = LedgerStatus.WARNED;

        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            assertOnlyWarns(replica.server.port());
            assertOnlyWarns(gateway.port());
        }
    }

    @Test
    void eachServerDecidesForItsOwnClientsWhetherToServeALostLedger() throws IOException {
        replica.gate.ledger = LedgerStatus.LOST;
        try (TestGateway lenient = TestGateway.inFrontOf(replica, true)) {
            assertOnlyWarns(lenient.port());
        }

        try (TestServer lenient = new TestServer(TestServer.PATIENT, new JsonRpc(), true)) {
            lenient.gate.ledger = LedgerStatus.LOST;
            assertOnlyWarns(lenient.server.port());
            try (TestGateway strict = TestGateway.inFrontOf(lenient)) {
                assertRefusesEverything(strict.port());
            }
        }
    }

    private static void assertOnlyWarns(int port) throws IOException {
        assertThat(warned(port, TIP, 200)).contains("\"height\":9");
        assertThat(warned(port, CALL, 200)).contains("0x9");
        assertThat(warned(port, Wire.post("/rpc", "{"), 200))
                .as("it names no block")
                .contains("-32700");
        try (Wire wire = new Wire(port)) {
            assertThat(wire.send(READY).read().status()).isEqualTo(200);
        }
    }

    private static void assertRefusesEverything(int port) throws IOException {
        for (String request : List.of(
                TIP, READY, Wire.request("GET", "/v1/stream"), Wire.request("GET", "/rpc", Wire.webSocketHeaders()))) {
            assertThat(warned(port, request, 503)).contains("\"code\":\"ledger_lost\"", "\"retryable\":true");
        }
        assertThat(warned(port, CALL, 429)).contains("-32005", "ledger_lost");
        assertThat(warned(port, CALL.replace("/rpc", "/rpc?lost=serve"), 200)).contains("0x9");
        assertThat(warned(port, CALL.replace("/rpc", "/rpc?apikey=k&lost=serve"), 200))
                .contains("0x9");
        try (Wire browser = new Wire(port)) {
            browser.send(Wire.request("GET", "/v1/stream", "Accept: text/event-stream"));
            assertThat(browser.readHead().headers()).containsEntry("Ledger-Lost", "true");
            assertThat(browser.event().toString()).contains("unavailable", "ledger_lost");
        }
    }

    /** The body of a response that has that status, and the warning. */
    private static String warned(int port, String request, int status) throws IOException {
        try (Wire wire = new Wire(port)) {
            Wire.Response response = wire.send(request).read();
            assertThat(response.status()).as(request).isEqualTo(status);
            assertThat(response.headers()).containsEntry("Ledger-Lost", "true");
            return response.body();
        }
    }
}
