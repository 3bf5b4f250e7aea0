package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.B9;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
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
        assertThat(open("Last-Event-ID: rubbish").event()).containsEntry("event", "tip");

        JsonNode fork = forkIn(open("Last-Event-ID: 9:" + B9.hash()).event());

        assertThat(fork.at("/data/abandoned/hash").asString())
                .isEqualTo(B9.hash().toString());
        assertThat(fork.at("/data/commonAncestor").isNull()).isTrue();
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

    private Wire open(String... headers) throws IOException {
        Wire wire = replica.connect().send(Wire.request("GET", "/v1/stream", headers));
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
