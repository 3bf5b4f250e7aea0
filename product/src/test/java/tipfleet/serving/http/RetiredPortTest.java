package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Sample;

/** The port of a replica that starts again within its process. */
class RetiredPortTest {
    private static final Refused REWINDING = new Refused("rewinding", "the fleet is rewinding");

    @AutoClose
    private final TestServer old = new TestServer();

    @Test
    void itRefusesUntilAnotherServerHasItsSocketWhileASlowReaderGetsAWholeAnswer() throws IOException {
        old.gate.moveTo(Sample.block(0, 1, Sample.hash(0), 25, 100_000));
        Wire slow = old.connect().send(Wire.request("GET", "/v1/blocks/0/transactions"));
        int length = Integer.parseInt(slow.readHead().headers().get("Content-Length"));

        retire();

        assertThat(old.get("/health/live").status()).isEqualTo(200);
        assertThat(old.get("/health/ready").status()).isEqualTo(503);
        assertThat(old.get("/v1/tip").at("/error/code")).isEqualTo("rewinding");
        assertThat(old.get("/rpc", Wire.webSocketHeaders()).body()).contains("rewinding");
        try (TestServer next = new TestServer(old.server.socket())) {
            old.server.giveWay();
            assertThat(next.get("/v1/tip").at("/block/height")).isEqualTo("9");
        }
        assertThat(slow.bytes(length)).hasSize(length);
    }

    @Test
    void aQueryThatWasAdmittedIsNotAnsweredFromAStoreThatMayBeClosed() throws Exception {
        old.gate.mode = ManualGate.Mode.HOLD;
        Wire client = old.connect().send(Wire.request("GET", "/v1/tip"));
        Consumer<TipGate.Admission> call = old.gate.nextCall();

        retire();
        call.accept(old.gate.pin());

        assertThat(client.read().at("/error/code")).isEqualTo("rewinding");
    }

    private void retire() {
        old.gate.closedFor = REWINDING;
        old.server.retire(REWINDING);
    }
}
