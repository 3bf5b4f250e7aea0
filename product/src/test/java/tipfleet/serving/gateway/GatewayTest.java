package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.api.Sample;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;

class GatewayTest {
    private static final int THREADS = 2;

    /** An answer is kept the second time, whichever loops the requests came to. */
    private static final int CALLS_UNTIL_CACHED = 2;

    private static final String BODY = "{\"jsonrpc\":\"2.0\",\"id\":7,\"method\":\"eth_blockNumber\"}";
    private static final String CALL = Wire.post("/rpc", BODY);
    private static final String STREAM = Wire.request("GET", "/v1/stream");

    private final ScriptedReplica first = new ScriptedReplica("first");
    private final ScriptedReplica second = new ScriptedReplica("second");
    private final TestGateway front = new TestGateway(THREADS, () -> tip(1), first.endpoint(), second.endpoint());

    @BeforeEach
    void awaitBothReplicas() {
        front.awaitReady(2);
    }

    @AfterEach
    void stop() {
        front.close();
        first.close();
        second.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSING", "HANGING_UP", "BABBLING", "UNREADY"})
    void clientsNeverNoticeOneBadReplica(Mood mood) throws IOException {
        first.mood = mood;

        assertAllComeFromSecond();
    }

    @Test
    void afterAnOutageItIsNotReadyUntilItsOtherLinksHaveHadTimeToConnect() {
        second.close();
        first.mood = Mood.UNREADY;
        eventually().until(() -> front.send(get("/health/ready")).status() == 503);

        long backNanos = front.clock.getAsLong();
        first.mood = Mood.ANSWERING;
        eventually().until(() -> front.send(get("/health/ready")).status() == 200);

        assertThat(front.clock.getAsLong() - backNanos).isGreaterThan(ReplicaPool.RECONNECT_NANOS / 3);
    }

    @Test
    void clientsNeverNoticeAPausedReplicaWhichLeavesTheRotationAndReturns() throws IOException {
        first.pause();

        assertAllComeFromSecond();
        front.awaitReady(1);
        first.resume();
        front.awaitReady(2);
    }

    @Test
    void everyAnswerEchoesItsOwnRequestUnderHedgesResetsAndNewTips() throws Exception {
        first.mood = Mood.ERRATIC;
        second.mood = Mood.ERRATIC;
        // Retries of so many refusals would leave nothing for hedges.
        front.fillBudget();
        AtomicLong epoch = new AtomicLong(1);
        front.tip = () -> tip(epoch.get());
        AtomicInteger answered = new AtomicInteger();
        Callable<Void> client = () -> {
            try (Wire wire = new Wire(front.port())) {
                for (int round = 0; round < 40; round++) {
                    long oldest = round % 10 == 0 ? epoch.incrementAndGet() : epoch.get();
                    List<String> targets = Stream.of("", "", "/transactions", "", "", "")
                            .map(page ->
                                    "/v1/blocks/" + ThreadLocalRandom.current().nextInt(1 << 30) + page)
                            .toList();
                    wire.send(targets.stream().map(GatewayTest::get).collect(Collectors.joining()));
                    for (String target : targets) {
                        answered.addAndGet(assertEchoes(wire.read(), target, oldest) ? 1 : 0);
                    }
                }
            }
            return null;
        };

        try (ExecutorService clients = Executors.newFixedThreadPool(8)) {
            for (var done : clients.invokeAll(Collections.nCopies(8, client))) {
                done.get();
            }
        }

        assertThat(answered.get()).isGreaterThan(8 * 40 * 6 * 9 / 10);
        assertThat(front.metric("hedges_total")).isPositive();
        assertThat(front.metric("retries_total")).isPositive();
    }

    @Test
    void answerWaitsForAPollSentAfterItsRequestAndIsAskedAgainIfTheTipHasMoved() throws IOException {
        onlyFirst();
        front.holdingPolls = true;
        front.tip = () -> tip(2);
        try (Wire client = new Wire(front.port()).send(get("/v1/tip"))) {
            eventually().until(() -> first.calls.get() == 1);
            front.holdingPolls = false;

            Wire.Response response = client.read();

            assertThat(response.body()).isEqualTo("first 2 /v1/tip");
            assertThat(response.headers()).containsEntry("Ledger-Epoch", "2");
        }
    }

    @Test
    void repeatedQueryComesFromTheCacheButOnlyUnderItsOwnProof() throws IOException {
        onlyFirst();
        for (int i = 0; i < 10; i++) {
            assertThat(front.send(get("/v1/tip")).body()).isEqualTo("first 1 /v1/tip");
        }
        assertThat(first.calls).hasValue(CALLS_UNTIL_CACHED);

        front.holdingPolls = true;
        front.tip = () -> tip(2);
        try (Wire client = new Wire(front.port()).send(get("/v1/tip") + get("/v1/blocks/5"))) {
            eventually().until(() -> first.calls.get() == CALLS_UNTIL_CACHED + 1);
            front.holdingPolls = false;
            assertThat(client.read().body()).isEqualTo("first 2 /v1/tip");
            client.read();

            client.get("/v1/tip");
            front.tip = () -> null;
            assertThat(client.get("/v1/tip").status()).isEqualTo(503);
        }
    }

    @Test
    void replyThatNamesNoBlockIsNotCached() throws IOException {
        onlyFirst();
        first.namesTip = false;

        for (int i = 0; i <= CALLS_UNTIL_CACHED; i++) {
            assertThat(front.send(get("/v1/tip")).headers()).doesNotContainKey("Ledger-Block");
        }
    }

    @Test
    void refusalThatRestsOnTheTipWaitsForItsProofToo() throws IOException {
        onlyFirst();
        first.mood = Mood.REFUSING;
        first.refusal = Refusals.AHEAD_OF_TIP;
        front.holdingPolls = true;
        front.tip = () -> tip(2);
        try (Wire client = new Wire(front.port()).send(CALL)) {
            eventually().until(() -> first.calls.get() == 1);
            // This returns once the replica's loop has sent the refusal.
            first.answerKept();
            first.mood = Mood.ANSWERING;
            front.awaitReady(1);
            front.holdingPolls = false;

            assertThat(client.read().body()).isEqualTo("first 2 /rpc" + BODY);
        }
    }

    @Test
    void blockInLedgerAfterIsCheckedAgainInANewGeneration() throws IOException {
        try (TestServer replica = new TestServer();
                TestGateway gateway = TestGateway.inFrontOf(replica)) {
            String request = Wire.request("GET", "/v1/tip", "Ledger-After: 9:" + Sample.A9.hash());
            assertThat(gateway.send(request).status()).isEqualTo(200);

            gateway.tip = () -> TipId.of(2, replica.gate.tip());
            assertThat(gateway.send(request).status())
                    .as("one that has the block")
                    .isEqualTo(200);

            replica.gate.moveTo(Sample.A7, Sample.A8);
            gateway.tip = () -> TipId.of(3, replica.gate.tip());
            assertThat(gateway.send(request).body()).contains("ahead_of_tip");
        }
    }

    @Test
    void oneEpochOfAnotherGenerationDoesNotShareTheCache() throws IOException {
        onlyFirst();
        for (int i = 0; i < CALLS_UNTIL_CACHED; i++) {
            front.send(get("/v1/tip"));
        }
        front.gateway.setReplicas(List.of(second.endpoint()));

        front.tip = () -> new TipId(2, 1, 1, new Hash(0, 0, 0, 99));

        assertThat(front.send(get("/v1/tip")).body()).isEqualTo("second 1 /v1/tip");
    }

    @Test
    void withNoProofNothingIsPassedOnThoughReplicasAnswer() throws IOException {
        front.holdingPolls = true;
        front.tip = () -> null;
        try (Wire client = new Wire(front.port()).send(get("/v1/tip"))) {
            eventually().until(() -> first.calls.get() + second.calls.get() > 0);
            front.holdingPolls = false;

            assertThat(client.read().at("/error/code")).isEqualTo("coordinator_unreachable");
            assertThat(client.get("/health/ready").status()).isEqualTo(503);
            front.tip = () -> TipId.of(1, null);
            assertThat(client.get("/v1/tip").at("/error/code")).isEqualTo("no_tip");
            front.tip = () -> TipId.rewinding(2);
            assertThat(client.get("/v1/tip").at("/error/code")).isEqualTo("rewinding");
        }
    }

    @Test
    void answeredCallWaitsForItsProofOnlyUntilItsDeadline() throws IOException {
        front.holdingPolls = true;
        front.awaitReady(2);
        long sentNanos = front.clock.getAsLong();

        assertThat(front.send(get("/v1/tip")).at("/error/code")).isEqualTo("coordinator_unreachable");
        assertThat(Duration.ofNanos(front.clock.getAsLong() - sentNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void replicaOfAnotherFleetIsNeverAsked() throws IOException {
        try (var stray = new ScriptedReplica("stray", Network.loopback(Credentials.generate()))) {
            front.gateway.setReplicas(List.of(stray.endpoint(), second.endpoint()));

            assertAllComeFromSecond();
            assertThat(stray.calls).hasValue(0);
        }
    }

    @Test
    void queryThatIsLateAtAHealthyReplicaIsAskedOfAnotherAndCancelledThere() throws IOException {
        first.mood = Mood.WORKING;

        for (int i = 0; first.calls.get() < 3; i++) {
            assertThat(front.send(get("/v1/blocks/" + i)).body()).isEqualTo("second 1 /v1/blocks/" + i);
        }

        assertThat(front.metric("hedges_total")).isPositive();
        eventually().until(() -> !first.isKeepingACall());
    }

    @Test
    void queryThatItsReplicaHasPassedIsLeftToItForAWhile() throws IOException {
        onlyFirst();
        // At the shortest delay, any hiccup of this machine would count as the replica's stall.
        front.hedgeAfter(CallAttempt.LONG_WORK_NANOS / 2);
        first.mood = Mood.STUCK;
        long sentNanos = front.clock.getAsLong();
        try (Wire client = new Wire(front.port()).send(get("/v1/blocks/1"))) {
            eventually().until(first::isKeepingACall);
            first.mood = Mood.ANSWERING;
            client.send(get("/v1/blocks/2"));
            eventually().until(() -> first.calls.get() == 2);
            front.gateway.setReplicas(List.of(first.endpoint(), second.endpoint()));

            assertThat(client.read().body()).isEqualTo("second 1 /v1/blocks/1");
            assertThat(front.clock.getAsLong() - sentNanos).isGreaterThan(CallAttempt.LONG_WORK_NANOS);
        }
    }

    @Test
    void loneQueryThatWaitsForTheArchiveIsLeftToItsReplicaForAWhile() throws IOException {
        front.hedgeAfter(CallAttempt.LONG_WORK_NANOS / 2);
        first.mood = Mood.WORKING;

        eventually().until(() -> {
            int calls = first.calls.get();
            long sentNanos = front.clock.getAsLong();
            front.send(get("/v1/blocks/" + ThreadLocalRandom.current().nextInt(1 << 30)));
            return first.calls.get() > calls && front.clock.getAsLong() - sentNanos > CallAttempt.LONG_WORK_NANOS;
        });
    }

    @Test
    void losingHedgeDoesNotAnswerTheConnectionsNextRequest() throws IOException {
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;
        try (Wire client = new Wire(front.port()).send(get("/v1/blocks/1"))) {
            eventually().until(() -> first.isKeepingACall() && second.isKeepingACall());
            first.answerKept();
            assertThat(client.read().body()).isEqualTo("first 1 /v1/blocks/1");
            onlyFirst();

            client.send(get("/v1/blocks/2"));
            eventually().until(first::isKeepingACall);
            second.answerKept();
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first 1 /v1/blocks/2");
        }
    }

    @Test
    void costlyCallAtAReplicaThatIsAliveIsWaitedForAndHoldsUpNoOther() throws IOException {
        onlyFirst();
        first.mood = Mood.WORKING;
        try (Wire client = new Wire(front.port()).send(CALL)) {
            eventually().until(first::isKeepingACall);
            first.callKeptCostly();
            first.mood = Mood.ANSWERING;
            long sentNanos = front.clock.getAsLong();
            for (int i = 0; front.clock.getAsLong() - sentNanos < CallDeadline.CHEAP_NANOS * 5 / 4; i++) {
                assertThat(front.send(get("/v1/blocks/" + i)).body()).isEqualTo("first 1 /v1/blocks/" + i);
            }
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first 1 /rpc" + BODY);
            assertThat(first.links()).isEqualTo(1);
        }
    }

    @Test
    void ordinaryQueryThatLiveReplicasKeepIsRefusedAndCancelled() throws IOException {
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;

        assertThat(front.send(get("/v1/tip")).at("/error/code")).isEqualTo("no_replica");
        eventually().until(() -> !first.isKeepingACall() && !second.isKeepingACall());
    }

    @Test
    void queryThatEveryReplicaRefusesGoesRoundOnlySoOftenAndEjectsNone() throws IOException {
        first.mood = Mood.REFUSING;
        second.mood = Mood.REFUSING;

        assertThat(front.send(get("/v1/tip")).at("/error/message")).contains("overloaded");
        assertThat(first.calls.get() + second.calls.get()).isBetween(2, HedgedCall.MAX_ATTEMPTS);
        assertThat(front.metric("replicas_ready")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"history_unavailable", "indexing"})
    void refusalKeepsItsCauseWhileReplicasServe(String code) throws IOException {
        for (ScriptedReplica replica : List.of(first, second)) {
            replica.refusal = new Refused(code, "retry");
            replica.mood = Mood.REFUSING;
        }

        assertThat(front.send(get("/v1/tip")).at("/error/code")).isEqualTo(code);
    }

    @Test
    void replicaThatIsFarBehindGetsNoMoreCallsAndServesAgainAfterwards() throws IOException {
        onlyFirst();
        first.mood = Mood.SLOW;
        List<Wire> crowd = new ArrayList<>();
        try {
            while (crowd.size() < 300) {
                crowd.add(new Wire(front.port()).send(get("/v1/blocks/" + crowd.size())));
            }
            eventually().until(() -> {
                crowd.add(new Wire(front.port()).send(get("/v1/blocks/" + crowd.size())));
                crowd.add(new Wire(front.port()).send(get("/v1/blocks/" + crowd.size())));
                return front.send(get("/metrics")).body().contains("refusals_total{reason=\"overloaded\"}");
            });
        } finally {
            for (Wire client : crowd) {
                client.close();
            }
        }
        first.mood = Mood.ANSWERING;

        assertThat(first.calls.get()).isLessThan(crowd.size());
        eventually().until(() -> front.send(get("/v1/tip")).status() == 200);
    }

    @Test
    void fleetThatLacksTimeGetsFewMoreCallsThanTheClientsSend() throws IOException {
        first.mood = Mood.REFUSING;
        second.mood = Mood.REFUSING;
        int requests = 0;

        try (Wire client = new Wire(front.port())) {
            for (int round = 0; round < 3; round++) {
                client.send(get("/v1/tip").repeat(30));
                for (int i = 0; i < 30; i++, requests++) {
                    assertThat(client.read().at("/error/code")).isEqualTo("overloaded");
                }
            }
        }

        assertThat(first.calls.get() + second.calls.get())
                .as("free retries would make it %d", requests * HedgedCall.MAX_ATTEMPTS)
                .isLessThan(requests * 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"HANGING_UP", "UNREADY"})
    void withNoGoodReplicaEachInterfaceGetsItsOwnFormOfRefusal(Mood mood) throws IOException {
        first.mood = mood;
        second.mood = mood;

        assertAllAreRefused();
    }

    @Test
    void withEveryReplicaSilentRequestsAreRefusedAndLinksAreDialledAfresh() throws IOException {
        first.pause();
        second.pause();

        assertAllAreRefused();
        second.resume();
        front.awaitReady(1);
    }

    @Test
    void replicaThatIsTakenOffTheListFinishesItsRequestAndGetsNoMore() throws IOException {
        onlyFirst();
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;
        try (Wire client = new Wire(front.port()).send(get("/v1/blocks/1"))) {
            eventually().until(() -> first.calls.get() == 1);
            front.gateway.setReplicas(List.of(second.endpoint()));
            eventually().until(() -> second.calls.get() == 1);
            first.answerKept();

            assertThat(client.read().body()).isEqualTo("first 1 /v1/blocks/1");
        }
        second.mood = Mood.ANSWERING;

        assertAllComeFromSecond();
        assertThat(first.calls).hasValue(1);
        eventually().until(() -> first.links() == 0);
    }

    @Test
    void drainingReplicaLeavesTheRotation() {
        first.server.drain();

        front.awaitReady(1);
    }

    @Test
    void streamOutlivesItsReplicaAndEndsWithTheProofs() throws IOException {
        onlyFirst();
        try (Wire client = new Wire(front.port()).send(STREAM)) {
            client.readHead();
            assertThat(client.event()).containsEntry("data", "first");

            front.gateway.setReplicas(List.of(second.endpoint()));
            front.tip = () -> tip(2);
            eventually().until(() -> client.event().get("data").equals("second"));
            front.tip = () -> null;

            eventually().until(() -> client.event().get("event").equals("unavailable"));
            assertThat(client.closedByServer()).isTrue();
        }
    }

    @Test
    void subscriberThatNeverReadsCostsLittleHoldsUpNobodyAndIsDropped() throws IOException {
        onlyFirst();
        first.flooding = true;
        try (Wire subscriber = new Wire(front.port()).send(STREAM)) {
            eventually().until(() -> first.calls.get() > 1);

            assertThat(front.send(get("/v1/blocks/1")).body()).isEqualTo("first 1 /v1/blocks/1");
            eventually().until(() -> front.send(get("/metrics")).body().contains("{reason=\"slow_reader\"} 1"));
            assertThat(first.calls.get())
                    .as("events of 50 kB that were fetched, which only the sockets' buffers may hold")
                    .isLessThan(400);
            assertThat(subscriber.readHead().status()).isEqualTo(200);
        }
    }

    @Test
    void clientThatLeavesCancelsItsCallAtTheReplica() throws IOException {
        onlyFirst();
        first.mood = Mood.WORKING;
        try (Wire _ = new Wire(front.port()).send(CALL)) {
            eventually().until(first::isKeepingACall);
        }

        eventually().until(() -> !first.isKeepingACall());
    }

    @Test
    void stopEndsStreamsAtOnceAndWaitsForAnswers() throws Exception {
        onlyFirst();
        try (Wire subscriber = new Wire(front.port()).send(STREAM);
                Wire asker = new Wire(front.port())) {
            subscriber.readHead();
            first.mood = Mood.WORKING;
            asker.send(CALL);
            eventually().until(first::isKeepingACall);

            Thread stopping = Thread.startVirtualThread(front.gateway::close);
            eventually().until(() -> subscriber.event().get("data").contains("stopping"));
            first.answerKept();

            assertThat(asker.readAll()).extracting(Wire.Response::status).containsExactly(200);
            stopping.join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"stalls", "dies", "lacks history"})
    void costlyCallGoesToAnotherReplicaHoweverLongItHasRun(String fault) throws Exception {
        onlyFirst();
        first.mood = Mood.WORKING;
        try (Wire client = new Wire(front.port()).send(CALL)) {
            eventually().until(first::isKeepingACall);
            first.callKeptCostly();
            front.gateway.setReplicas(List.of(first.endpoint(), second.endpoint()));
            front.awaitReady(2);
            front.clock.sleep(CallDeadline.CHEAP_NANOS);

            switch (fault) {
                case "stalls" -> first.pause();
                case "dies" -> first.close();
                default -> first.refuseKept(Refusals.NO_HISTORY);
            }

            assertThat(client.read().body()).isEqualTo("second 1 /rpc" + BODY);
        }
    }

    @Test
    void firstCostlyCallOfAnOutageDoesNotWaitForTheArchiveTwice() throws Exception {
        onlyFirst();
        first.mood = Mood.WORKING;
        // The two are never ready together, so that a hiccup of this machine cannot add a hedge to the count.
        eventually().until(() -> second.links() == 0);
        second.mood = Mood.UNREADY;
        front.gateway.setReplicas(List.of(first.endpoint(), second.endpoint()));
        eventually().until(() -> second.links() == 1);
        try (Wire client = new Wire(front.port()).send(get("/v1/blocks/1"))) {
            eventually().until(first::isKeepingACall);
            first.callKeptCostly();

            first.mood = Mood.UNREADY;
            first.refuseKept(Refusals.NO_HISTORY);
            front.awaitReady(0);
            second.mood = Mood.COSTLY;
            front.clock.sleep(Duration.ofSeconds(2).toNanos());
            second.answerKept();

            assertThat(client.read().at("/error/code")).isEqualTo("history_unavailable");
            assertThat(second.calls).hasValue(1);
        }
    }

    @Test
    void costlyCallStaysWithAReplicaThatStoodStillAndWentOn() throws Exception {
        onlyFirst();
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;
        try (Wire client = new Wire(front.port()).send(CALL)) {
            eventually().until(first::isKeepingACall);
            first.callKeptCostly();
            front.gateway.setReplicas(List.of(first.endpoint(), second.endpoint()));
            front.awaitReady(2);
            first.pause();
            eventually().until(second::isKeepingACall);
            second.callKeptCostly();

            first.resume();

            eventually().until(() -> !second.isKeepingACall());
            first.answerKept();
            assertThat(client.read().body()).isEqualTo("first 1 /rpc" + BODY);
        }
    }

    @Test
    void callThatALiveReplicaKeepsWithoutFindingItCostlyIsAskedOfAnother() throws IOException {
        first.mood = Mood.WORKING;

        while (first.calls.get() < 2) {
            assertThat(front.send(CALL).body()).isEqualTo("second 1 /rpc" + BODY);
        }
    }

    @Test
    void replicaThatIsAskedLateGetsOnlyTheTimeThatIsLeft() throws Exception {
        long waitedNanos = Duration.ofMillis(100).toNanos();
        onlyFirst();
        first.mood = Mood.WORKING;
        second.mood = Mood.WORKING;
        long sentNanos = front.clock.getAsLong();
        try (Wire _ = new Wire(front.port(), "127.0.0.2").send(get("/v1/blocks/1"))) {
            eventually().until(first::isKeepingACall);
            front.clock.sleep(waitedNanos);
            front.gateway.setReplicas(List.of(first.endpoint(), second.endpoint()));
            eventually().until(() -> !second.kept.isEmpty());
            long mostUsedNanos =
                    front.clock.getAsLong() - sentNanos + Duration.ofMillis(1).toNanos();

            Call call = second.kept.getFirst().call();
            CallDeadline fresh = CallDeadline.since(call.deadline().arrivedNanos());
            assertThat(fresh.cheapNanos() - call.deadline().cheapNanos()).isBetween(waitedNanos, mostUsedNanos);
            assertThat(fresh.costlyNanos() - call.deadline().costlyNanos()).isBetween(waitedNanos, mostUsedNanos);
            assertThat(call.client().getHostAddress()).isEqualTo("127.0.0.2");
        }
    }

    @Test
    void callThatMovesToAnotherQueueIsNotKeptBehindYoungerOnes() throws Exception {
        first.mood = Mood.STUCK;
        second.mood = Mood.UNREADY;
        int overAWindow = 14;
        List<Wire> others = new ArrayList<>();
        try (var oneLoop = new TestGateway(1, () -> tip(1), first.endpoint(), second.endpoint());
                Wire moved = new Wire(oneLoop.port())) {
            oneLoop.awaitReady(1);
            for (int i = 0; i < 2 * overAWindow; i++) {
                others.add(new Wire(oneLoop.port()));
            }
            for (Wire older : others.subList(0, overAWindow)) {
                older.send(CALL);
            }
            eventually().until(() -> oneLoop.metric("queued_calls") > 0);
            long sentNanos = oneLoop.clock.getAsLong();
            moved.send(CALL);
            oneLoop.clock.sleep(CallDeadline.PATIENCE_NANOS * 2 / 3);

            second.mood = Mood.STUCK;
            oneLoop.awaitReady(2);
            for (Wire younger : others.subList(overAWindow, others.size())) {
                younger.send(CALL);
            }
            eventually().until(second::isKeepingACall);
            first.mood = Mood.UNREADY;

            assertThat(moved.read().body()).contains("-32005");
            assertThat(oneLoop.clock.getAsLong() - sentNanos).isLessThan(CallDeadline.CHEAP_NANOS);
        } finally {
            for (Wire other : others) {
                other.close();
            }
        }
    }

    private void onlyFirst() {
        front.gateway.setReplicas(List.of(first.endpoint()));
        front.awaitReady(1);
    }

    private void assertAllComeFromSecond() throws IOException {
        for (int i = 0; i < 20; i++) {
            assertThat(front.send(get("/v1/blocks/" + i)).body()).isEqualTo("second 1 /v1/blocks/" + i);
            assertThat(front.send(CALL).body()).isEqualTo("second 1 /rpc" + BODY);
            try (Wire stream = new Wire(front.port())) {
                stream.send(STREAM).readHead();
                assertThat(stream.event()).containsEntry("data", "second");
            }
        }
    }

    private void assertAllAreRefused() throws IOException {
        Wire.Response call = front.send(CALL);
        assertThat(call.status()).isEqualTo(429);
        assertThat(call.headers()).doesNotContainKey("Retry-After");
        assertThat(List.of(call.at("/id"), call.at("/error/code"))).containsExactly("7", "-32005");
        for (String request : List.of(get("/v1/tip"), STREAM)) {
            Wire.Response query = front.send(request);
            assertThat(query.status()).isEqualTo(503);
            assertThat(query.headers()).containsKey("Retry-After");
            assertThat(query.at("/error/code")).isEqualTo("no_replica");
        }
    }

    /** Returns false for a refusal. */
    private static boolean assertEchoes(Wire.Response response, String target, long oldestEpoch) {
        if (response.status() == 503) {
            return false;
        }
        String[] echo = response.body().strip().split(" ", -1);
        assertThat(echo[2]).isEqualTo(target);
        assertThat(Long.parseLong(echo[1])).isGreaterThanOrEqualTo(oldestEpoch);
        assertThat(response.headers()).containsEntry("Ledger-Epoch", echo[1]);
        return true;
    }

    private static String get(String target) {
        return Wire.request("GET", target);
    }

    private static TipId tip(long epoch) {
        return new TipId(1, epoch, epoch, new Hash(0, 0, 0, epoch));
    }
}
