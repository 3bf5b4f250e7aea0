package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.Wire;

class GatewayTest {
    private static final String TIP = Wire.request("GET", "/v1/tip");
    private static final String STREAM = Wire.request("GET", "/v1/stream");
    private static final String CALL =
            Wire.post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":7,\"method\":\"eth_blockNumber\"}");

    private final ScriptedReplica first = new ScriptedReplica("first");
    private final ScriptedReplica second = new ScriptedReplica("second");
    private final Gateway gateway =
            new Gateway(GatewaySettings.onLoopback(0), List.of(first.address(), second.address()));

    @BeforeEach
    void awaitBothReplicas() {
        awaitReady(2);
    }

    @AfterEach
    void stop() {
        gateway.close();
        first.close();
        second.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSING", "HANGING_UP", "BABBLING", "UNREADY", "PAUSED"})
    void clientsNeverNoticeOneBadReplica(Mood mood) throws IOException {
        first.mood = mood;

        for (int i = 0; i < 20; i++) {
            assertThat(send(TIP).body()).isEqualTo("second");
            assertThat(send(CALL).body()).isEqualTo("second");
            try (Wire stream = new Wire(gateway.port())) {
                stream.send(STREAM).readHead();
                assertThat(stream.event()).containsEntry("data", "second");
            }
        }
    }

    @Test
    void queryThatIsLateAtAHealthyReplicaIsAskedOfAnother() throws IOException {
        first.mood = Mood.WORKING;

        while (first.queries.get() < 3) {
            assertThat(send(TIP).body()).isEqualTo("second");
        }

        assertThat(metric("hedges_total")).isPositive();
    }

    @Test
    void losingHedgeDoesNotAnswerTheConnectionsNextRequest() throws IOException {
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;
        try (Wire client = new Wire(gateway.port()).send(TIP)) {
            soon().until(() -> first.isKeepingAQuery() && second.isKeepingAQuery());
            first.answerKept();
            assertThat(client.read().body()).isEqualTo("first");

            gateway.setReplicas(List.of(first.address()));
            soon().until(() -> metric("replicas_ready") == 1);
            client.send(TIP);
            soon().until(first::isKeepingAQuery);
            second.answerKept();
            soon().until(second.connections::isEmpty);
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first");
        }
    }

    @Test
    void longCallAtAReplicaThatIsWorkingOnItIsWaitedFor() throws IOException {
        gateway.setReplicas(List.of(first.address()));
        awaitReady(1);
        first.mood = Mood.WORKING;

        try (Wire client = new Wire(gateway.port()).send(CALL)) {
            int longerThanPatience = first.healthChecks.get() + (int) (Errand.PATIENCE_MICROS / Upstream.SWEEP_MICROS);
            soon().until(() -> first.healthChecks.get() > longerThanPatience);
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first");
        }
    }

    @Test
    void queryThatIsLostOnALossyLinkIsRefusedBeforeItsAttemptTimesOut() throws IOException {
        gateway.setReplicas(List.of(first.address()));
        awaitReady(1);
        first.mood = Mood.LOSSY;

        assertThat(send(TIP).at("/error/code")).isEqualTo("no_replica");
        assertThat(first.isKeepingAQuery()).isTrue();
    }

    @Test
    void queryThatEveryReplicaRefusesGoesRoundOnlySoOften() throws IOException {
        first.mood = Mood.REFUSING;
        second.mood = Mood.REFUSING;

        assertThat(send(TIP).status()).isEqualTo(503);
        assertThat(first.queries.get() + second.queries.get()).isBetween(2, Errand.MAX_ATTEMPTS);
    }

    @ParameterizedTest
    @EnumSource(names = {"HANGING_UP", "UNREADY", "PAUSED"})
    void withNoGoodReplicaEachInterfaceGetsItsOwnFormOfRefusal(Mood mood) throws IOException {
        first.mood = mood;
        second.mood = mood;

        Wire.Response call = send(CALL);
        assertThat(call.status()).isEqualTo(429);
        assertThat(call.headers()).doesNotContainKey("Retry-After");
        assertThat(List.of(call.at("/id"), call.at("/error/code"))).containsExactly("7", "-32005");
        for (String request : List.of(TIP, STREAM)) {
            Wire.Response query = send(request);
            assertThat(query.status()).isEqualTo(503);
            assertThat(query.headers()).containsKey("Retry-After");
            assertThat(query.at("/error/code")).isEqualTo("no_replica");
        }
    }

    @Test
    void pausedReplicaLeavesTheRotationAndReturns() {
        first.mood = Mood.PAUSED;
        awaitReady(1);

        first.mood = Mood.ANSWERING;
        awaitReady(2);
    }

    @Test
    void connectionsToAMachineThatFellSilentAreAllGivenUpAtOnce() throws IOException {
        gateway.setReplicas(List.of(first.address()));
        awaitReady(1);
        first.mood = Mood.WORKING;
        try (Resources clients = new Resources()) {
            for (int i = 0; i < 100; i++) {
                clients.add(new Wire(gateway.port())).send(TIP);
            }
            soon().until(() -> first.queries.get() >= 100);
            first.answerKept();
        }

        first.mood = Mood.PAUSED;

        soon().until(() -> first.connections.size() <= 1);
    }

    @Test
    void replicaThatIsTakenOffTheListFinishesItsRequestAndGetsNoMore() throws IOException {
        gateway.setReplicas(List.of(first.address()));
        awaitReady(1);
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;

        try (Wire client = new Wire(gateway.port()).send(TIP)) {
            soon().until(() -> first.queries.get() == 1);
            gateway.setReplicas(List.of(second.address()));
            soon().until(() -> second.queries.get() == 1);
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first");
        }
        second.mood = Mood.ANSWERING;
        for (int i = 0; i < 10; i++) {
            assertThat(send(TIP).body()).isEqualTo("second");
        }
        assertThat(first.queries).hasValue(1);
    }

    @Test
    void streamEndsWhenItsReplicaFallsSilent() throws IOException {
        try (Wire client = new Wire(gateway.port()).send(STREAM)) {
            client.readHead();
            client.event();

            assertThat(client.closedByServer()).isTrue();
        }
    }

    @Test
    void clientThatLeavesAStreamFreesTheReplicasConnection() throws IOException {
        try (Wire client = new Wire(gateway.port()).send(STREAM)) {
            client.readHead();
            client.event();
        }

        soon().until(() -> Stream.concat(first.streams.stream(), second.streams.stream())
                // Comments keep the stream from ending by silence.
                .map(channel -> channel.writeAndFlush(channel.alloc().buffer().writeByte('\n')))
                .noneMatch(written -> written.channel().isOpen()));
    }

    private void awaitReady(int replicas) {
        soon().until(() -> metric("replicas_ready") == replicas);
    }

    private double metric(String name) throws IOException {
        String prefix = "tipfleet_gateway_" + name + " ";
        return send(Wire.request("GET", "/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    private Wire.Response send(String request) throws IOException {
        try (Wire wire = new Wire(gateway.port())) {
            return wire.send(request).read();
        }
    }

    private static ConditionFactory soon() {
        return await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(30));
    }
}
