package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.http.TestServer.eventually;
import static tipfleet.serving.http.Wire.post;
import static tipfleet.serving.http.Wire.request;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.api.Sample;
import tipfleet.serving.http.Wire.Response;
import tipfleet.storage.store.DamagedDataException;

/** The query port's part of P2 and P3: which decision of the gate a request may use, and how it is refused. */
class AdmissionTest {
    private static final String TIP = request("GET", "/v1/tip");
    private static final String BLOCK_NUMBER =
            post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":7,\"method\":\"eth_blockNumber\"}");

    @AutoClose
    private final TestServer replica = new TestServer();

    private final ManualGate gate = replica.gate;

    @Test
    void requestThatArrivesAfterTheGateWasAskedNeverUsesThatDecision() throws Exception {
        gate.mode = Mode.HOLD;
        Wire early = replica.connect().send(TIP);
        Consumer<Admission> first = gate.nextCall();
        Admission old = gate.pin();
        gate.moveTo(A7, A8, A9, A10);
        early.send(TIP);
        Wire late = replica.connect().send(TIP);
        Consumer<Admission> second = gate.nextCall();

        first.accept(old);
        second.accept(gate.pin());
        gate.nextCall().accept(gate.pin());

        assertThat(early.read().at("/block/height")).isEqualTo("9");
        assertThat(early.read().at("/block/height")).isEqualTo("10");
        assertThat(late.read().at("/block/height")).isEqualTo("10");
    }

    @Test
    void requestsThatArriveTogetherShareOneConfirmation() throws Exception {
        gate.mode = Mode.HOLD;
        Wire wire = replica.connect().send(TIP.repeat(10));

        gate.nextCall().accept(gate.pin());

        for (int i = 0; i < 10; i++) {
            assertThat(wire.read().status()).isEqualTo(200);
        }
        assertThat(gate.held).isEmpty();
        assertThat(replica.metrics()).contains("tipfleet_query_gate_wait_seconds_count 10");
    }

    @Test
    void pipelinedResponsesKeepTheirOrderWhateverEachWaitsFor() throws IOException {
        String round = BLOCK_NUMBER
                + request("GET", "/v1/blocks/x")
                + request("GET", "/metrics")
                + TIP
                + request("GET", "/v1/blocks/99");
        Wire wire = replica.connect().send(round.repeat(60));

        for (int i = 0; i < 60; i++) {
            assertThat(wire.read().at("/result")).isEqualTo("0x9");
            assertThat(wire.read().status()).isEqualTo(400);
            assertThat(wire.read().body()).contains("tipfleet_query_connections 1");
            assertThat(wire.read().at("/data/height")).isEqualTo("9");
            assertThat(wire.read().status()).isEqualTo(404);
        }
    }

    @Test
    void refusalIsRetryableNamesNoBlockAndIsCounted() throws IOException {
        gate.mode = Mode.REFUSE;

        Response response = replica.get("/v1/tip", "If-None-Match: \"" + A9.hash() + '"');

        assertThat(response.status()).isEqualTo(503);
        assertThat(response.body()).isEqualTo("""
                {"error":{"code":"coordinator_unreachable","message":"cut \\"off\\"","retryable":true}}""");
        assertThat(response.headers()).containsEntry("Retry-After", "1").doesNotContainKeys("Ledger-Block", "ETag");
        assertThat(replica.get("/health/ready").status()).isEqualTo(503);
        assertThat(replica.get("/health/live").status()).isEqualTo(200);
        assertThat(replica.get("/metrics").body())
                .contains("tipfleet_query_refusals_total{reason=\"coordinator_unreachable\"} 1");
    }

    @Test
    void rpcIsRefusedInTheFormThatWalletsRetry() throws IOException {
        Wire wire = replica.connect();
        assertThat(wire.send(BLOCK_NUMBER).read().headers()).containsEntry("Ledger-Block", "9:" + A9.hash());
        gate.mode = Mode.REFUSE;

        Response response = wire.send(BLOCK_NUMBER).read();

        assertThat(response.status()).isEqualTo(429);
        assertThat(response.at("/error/code")).isEqualTo("-32005");
        assertThat(response.headers()).doesNotContainKeys("Retry-After", "Ledger-Block");
    }

    @Test
    void damagedDataIsRefusedAndReportedNeverTakenForAbsent() throws IOException {
        DamagedDataException damage = new DamagedDataException("bad checksum", null);
        replica.snapshot.failure = damage;
        Wire wire = replica.connect();

        assertThat(wire.get("/v1/blocks/8").at("/error/code")).isEqualTo("damaged_data");
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"" + Sample.BOB
                + "\",\"latest\"]}";
        assertThat(wire.send(post("/rpc", call)).read().status()).isEqualTo(429);
        assertThat(gate.damage).containsExactly(damage, damage);
    }

    @Test
    void aBugInOneReadRefusesThatRequestAlone() throws IOException {
        replica.snapshot.failure = new IllegalStateException("planted");
        Wire wire = replica.connect().send(TIP + request("GET", "/v1/blocks/8") + TIP);

        assertThat(List.of(
                        wire.read().status(), wire.read().status(), wire.read().status()))
                .containsExactly(200, 503, 200);
    }

    @Test
    void clientThatLeavesWhileTheGateDecidesLeaksNoPin() throws Exception {
        gate.mode = Mode.HOLD;
        Wire wire = replica.connect().send(TIP + BLOCK_NUMBER);
        Consumer<Admission> call = gate.nextCall();
        wire.socket.setSoLinger(true, 0);
        wire.close();

        call.accept(gate.pin());

        eventually().untilAsserted(() -> assertThat(gate.pins()).isZero());
    }

    @Test
    void drainingTurnsUnreadyButStillAnswers() throws IOException {
        assertThat(replica.get("/health/ready").status()).isEqualTo(200);

        replica.server.drain();

        assertThat(replica.get("/health/ready").at("/error/code")).isEqualTo("stopping");
        assertThat(replica.get("/v1/tip").status()).isEqualTo(200);
    }

    @Test
    void stopFinishesTheRequestsThatHaveArrived() throws Exception {
        Wire idle = replica.connect();
        idle.get("/v1/tip");
        gate.mode = Mode.HOLD;
        Wire busy = replica.connect().send(TIP + TIP);
        Consumer<Admission> call = gate.nextCall();

        CompletableFuture<Void> stop = CompletableFuture.runAsync(replica.server::close);
        assertThat(idle.closedByServer()).isTrue();
        call.accept(gate.pin());

        List<Response> responses = busy.readAll();
        assertThat(responses).extracting(Response::status).containsExactly(200, 200);
        assertThat(responses.getLast().headers()).containsEntry("Connection", "close");
        stop.join();
    }

    @Test
    void aReplicaThatHasItsLeaseButCannotProveTheTipIsNotReady() throws Exception {
        replica.gate.mode = Mode.HOLD;
        Wire check = replica.connect().send(Wire.request("GET", "/health/ready"));

        replica.gate.nextCall().accept(ManualGate.CUT_OFF);

        assertThat(check.read().status()).isEqualTo(503);
    }
}
