package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.Wire;

class HubsTest {
    private static final int THREADS = 3;

    private final ScriptedReplica replica = new ScriptedReplica("only");
    private final TestGateway front = new TestGateway(THREADS, () -> tip(1), replica.endpoint());
    private final ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
    private final List<Wire> clients = new ArrayList<>();

    @BeforeEach
    void connectToEveryLoop() throws IOException {
        front.awaitReady(1);
        for (int i = 0; i < THREADS; i++) {
            clients.add(new Wire(front.port()));
        }
    }

    @AfterEach
    void stop() throws IOException {
        load.shutdownNow();
        for (Wire client : clients) {
            client.close();
        }
        front.close();
        replica.close();
    }

    @Test
    void gatewayWithManyThreadsAndLittleLoadHasOneLinkToAReplica() throws IOException {
        askOnEveryLoop();

        assertAnswersAt(1);
        assertThat(replica.linksOpened).hasValue(1);
        assertThat(front.metric("hubs")).isEqualTo(1);
    }

    @Test
    void underAHighLoadEachLoopSendsItsOwnCalls() throws IOException {
        useEveryHub();

        askOnEveryLoop();

        assertAnswersAt(1);
        assertThat(replica.links()).isEqualTo(THREADS);
        assertThat(IntStream.range(1, THREADS).mapToObj(front.gateway.hubs::forLoop))
                .allSatisfy(hub -> assertThat(hub.forwarder.requests.sum()).isEqualTo(1));
    }

    @Test
    void everyHubKeepsItsAnswersUntilTheSharedPollHasProvedTheirTip() throws IOException {
        useEveryHub();
        front.holdingPolls = true;
        front.tip = () -> tip(2);

        askOnEveryLoop();
        eventually().until(() -> replica.calls.get() == THREADS);
        front.holdingPolls = false;

        assertAnswersAt(2);
    }

    @Test
    void callsThatAreOutWhenTheirLoopsChangeHubsAreAnswered() throws IOException {
        replica.mood = Mood.COSTLY;
        askOnEveryLoop();
        eventually().until(() -> replica.kept.size() == THREADS);

        useEveryHub();
        replica.answerKept();

        assertAnswersAt(1);
    }

    @Test
    void hubTakesNoCallsUntilAReplicaServesOnItsLinks() throws IOException {
        replica.mood = Mood.UNREADY;
        countManyRequests();
        eventually().until(() -> replica.links() == THREADS);
        assertThat(front.metric("hubs")).isEqualTo(1);

        replica.mood = Mood.ANSWERING;

        eventually().until(() -> front.metric("hubs") == THREADS);
    }

    @Test
    void hubsGoOutOfUseOnceTheirRequestsTogetherAreFew() throws Exception {
        useEveryHub();
        load.close();
        long before = front.gateway.requests();

        askOnEveryLoop();
        assertAnswersAt(1);

        assertThat(front.gateway.requests()).isEqualTo(before + THREADS);
        eventually().until(() -> front.metric("hubs") == 1);
        askOnEveryLoop();
        assertAnswersAt(1);
    }

    private void useEveryHub() {
        countManyRequests();
        eventually().until(() -> front.metric("hubs") == THREADS);
    }

    /** They are only counted, so that the test needs no fast machine. */
    private void countManyRequests() {
        var _ = load.scheduleAtFixedRate(
                () -> front.gateway.hubs.first.forwarder.requests.add(THREADS * HubCount.REQUESTS_PER_SECOND),
                0,
                100,
                TimeUnit.MILLISECONDS);
    }

    private void askOnEveryLoop() throws IOException {
        for (int i = 0; i < THREADS; i++) {
            clients.get(i).send(Wire.request("GET", "/v1/blocks/" + i));
        }
    }

    private void assertAnswersAt(long epoch) throws IOException {
        for (int i = 0; i < THREADS; i++) {
            assertThat(clients.get(i).read().body()).isEqualTo("only " + epoch + " /v1/blocks/" + i);
        }
    }

    private static TipId tip(long epoch) {
        return new TipId(1, epoch, epoch, new Hash(0, 0, 0, epoch));
    }
}
