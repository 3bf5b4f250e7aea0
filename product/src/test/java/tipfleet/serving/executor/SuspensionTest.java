package tipfleet.serving.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.http.TestServer.eventually;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.api.TurnTime;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.storage.search.HeldNeeds;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Supply;

/** Calls that wait for their needs or the disk with no thread. Closing the server checks that no pin has leaked. */
class SuspensionTest {
    private static final String OLD = "/v1/blocks/8";
    private static final int PLACES_OF_EACH_KIND = 64;
    private static final InetAddress CLIENT = InetAddress.getLoopbackAddress();

    @AutoClose
    private final TestServer replica = new TestServer();

    private final EventLoopGroup loops = Transport.eventLoops("test-suspension", 1);
    private final EventLoop loop = loops.next();
    private final QueryMetrics metrics = new QueryMetrics(new PrometheusRegistry());
    private final SnapshotAnswers answers = new SnapshotAnswers(
            new SnapshotSource(replica.gate, new JsonRpc(), metrics, Duration.ZERO, false, 1, 2 * PLACES_OF_EACH_KIND),
            loop);
    private final HeldNeeds own = new HeldNeeds();
    private final HeldNeeds link = new HeldNeeds();

    /** Dated ahead, so that no call's time runs out on a busy machine. */
    private final CallDeadline farOff =
            CallDeadline.since(System.nanoTime() + Duration.ofHours(1).toNanos());

    @AfterEach
    void stop() {
        loop.submit(answers::release).syncUninterruptibly();
        Transport.stop(loops);
    }

    @Test
    void aCallWaitsOnItsLoopForItsLinkAndIsAnsweredFromTheSnapshotThatItBeganOn() {
        String expected = ask(OLD).outcome();
        Set<Thread> readers = ConcurrentHashMap.newKeySet();
        replica.snapshot.duringRead = () -> {
            readers.add(Thread.currentThread());
            own.readArchive(1);
        };

        Caller caller = ask(OLD);
        replica.gate.moveTo(A7, A8, A9, A10);
        assertThat(caller.waits).isTrue();
        link.release();

        assertThat(caller.outcome()).isEqualTo(expected);
        assertThat(readers).singleElement().matches(loop::inEventLoop);
        assertThat(link.rounds).hasSize(1);
        assertThat(own.rounds).isEmpty();
        assertThat(new String(metrics.scrape(), UTF_8))
                .contains("tipfleet_query_needs_total{index=\"none\",need=\"bundle\",route=\"block\"} 1.0");
    }

    @Test
    void aCostlyCallSendsItsNeedsOverItsLinkToo() {
        link.release();
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(1 << 20);
            own.readArchive(1);
        };
        Caller caller = ask(OLD, farOff, CLIENT, (needs, client, deadlineNanos) -> {
            assertThat(loop.inEventLoop()).isTrue();
            return link.meet(needs, client, deadlineNanos);
        });

        assertThat(caller.outcome()).startsWith("200");
        assertThat(link.rounds).hasSize(1);
        assertThat(own.rounds).isEmpty();
    }

    @Test
    void theReplicaMeetsOnlyTheNeedsThatItsLinkDeclines() {
        replica.snapshot.duringRead = () -> OverlappedReads.each(List.of(1, 2, 3), Integer.MAX_VALUE, number -> {
            own.readArchive(number);
            return number;
        });
        link.supply =
                need -> need.equals(new Need.Bundle(2)) ? Supply.Failure.DECLINED : new Supply.Content(Bytes.EMPTY);
        link.release();
        own.release();

        assertThat(ask(OLD).outcome()).startsWith("200");
        assertThat(link.rounds).singleElement().matches(round -> round.needs().size() == 3);
        assertThat(own.rounds).map(HeldNeeds.Asked::needs).containsExactly(List.of(new Need.Bundle(2)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNeedThatFailsOrALinkThatClosesGivesARetryableRefusal(boolean closes) {
        replica.snapshot.duringRead = () -> own.readArchive(1);
        Caller caller = ask(OLD);

        if (closes) {
            link.rounds.getFirst().result().completeExceptionally(new IllegalStateException("closed"));
        } else {
            link.supply = _ -> Supply.Failure.UNAVAILABLE;
            link.release();
        }

        assertThat(caller.outcome()).isEqualTo("history_unavailable");
        assertThat(caller.refusal).isEqualTo(Refusals.NEEDS_UNMET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatFailsADeclinedNeedDoesNotBlameItsGateway(boolean costly) {
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(costly ? 1 << 20 : 0);
            own.readArchive(1);
        };
        link.supply = _ -> Supply.Failure.DECLINED;
        own.supply = _ -> Supply.Failure.UNAVAILABLE;
        link.release();
        own.release();

        Caller caller = ask(OLD);

        assertThat(caller.outcome()).isEqualTo("history_unavailable");
        assertThat(caller.refusal).isEqualTo(Refusals.NO_HISTORY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallThatIsCancelledOrLateFreesItsSnapshotAndItsRoundThoughItsLinkIsSilent(boolean late) {
        replica.snapshot.duringRead = () -> own.readArchive(1);
        Caller caller = ask(OLD, late ? CallDeadline.fromNow() : farOff, CLIENT, link);

        caller.gone = !late;

        eventually().until(() -> replica.gate.pins() == 0);
        assertThat(link.rounds).allMatch(round -> round.result().isCancelled());
        assertThat(caller.outcome()).isEqualTo("history_unavailable");
        assertThat(caller.refusal).isEqualTo(Refusals.NEEDS_UNMET);
    }

    @Test
    void aHungArchiveFillsOnlyItsOwnPlacesAndAModestClientStillGetsOne() {
        replica.snapshot.duringRead = () -> own.readArchive(1);
        List<Caller> waiting =
                Stream.generate(() -> ask(OLD)).limit(PLACES_OF_EACH_KIND).toList();

        assertThat(ask(OLD).outcome()).isEqualTo("overloaded");
        assertThat(link.rounds).hasSize(PLACES_OF_EACH_KIND);
        Caller modest = ask(OLD, farOff, InetAddress.ofLiteral("192.0.2.1"), link);
        assertThat(modest.waits).isTrue();
        Runnable old = replica.snapshot.duringRead;
        replica.snapshot.duringRead = () -> own.askOwners(1);
        assertThat(ask(OLD, farOff, CLIENT, HeldNeeds.after(Duration.ZERO)).outcome())
                .startsWith("200");

        replica.snapshot.duringRead = old;
        link.release();
        assertThat(waiting).allMatch(caller -> caller.outcome().startsWith("200"));
        assertThat(ask(OLD).outcome()).startsWith("200");
    }

    @Test
    void longBatchesHoldNoThreadWhileTheArchiveHangs() {
        String call =
                "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"" + BOB + "\",\"latest\"]}";
        byte[] body = Stream.generate(() -> call).limit(50).toList().toString().getBytes(UTF_8);
        replica.snapshot.duringRead = () -> own.readArchive(1);

        List<Caller> callers = new ArrayList<>();
        // One at a time, since a call that waits half a second for a thread is refused.
        while (callers.size() < 20) {
            callers.add(ask(new Call(Route.Rpc.UNPARSED, "/rpc", "", Bytes.wrap(body), CLIENT, farOff), link));
            eventually().until(() -> link.rounds.size() == callers.size());
        }

        for (int i = 0; i < callers.size(); i++) {
            link.rounds.get(i).result().complete(List.of(new Supply.Content(Bytes.EMPTY)));
            assertThat(callers.get(i).outcome()).startsWith("200");
        }
    }

    @Test
    void aCallWithManyRoundsInTurnEndsOnACostlyThreadAndAsksForNothingTwice() {
        link.release();
        replica.snapshot.duringRead = () -> LongStream.range(0, 100).forEach(number -> {
            own.readArchive(number);
            // As in a real query. Waits with nothing read between them would share 0.85 s.
            ReadMeter.charge(1);
        });

        Caller caller = ask(OLD);

        assertThat(caller.outcome()).startsWith("200");
        assertThat(caller.costly).isTrue();
        assertThat(link.rounds).hasSize(100);
    }

    @Test
    void aTurnThatHasWaitedLongEndsAfterTheStepsThatItHasWaitedFor() throws InterruptedException {
        AtomicInteger steps = new AtomicInteger();
        replica.snapshot.duringRead = () -> {
            for (steps.set(0); steps.get() < 10 && !TurnTime.isUp(); steps.incrementAndGet()) {
                if (steps.get() >= 2) {
                    own.readArchive(steps.get());
                }
            }
        };
        Caller caller = ask(OLD);

        Thread.sleep(350);
        link.release();

        assertThat(caller.outcome()).startsWith("200");
        assertThat(steps).hasValue(3);
    }

    @Test
    void aCallSeesOneSealedHeightInAllItsRuns() {
        AtomicInteger sealed = new AtomicInteger(5);
        replica.snapshot.duringRead = () -> own.readArchive(QueryReads.sealedHeight(sealed.getAndIncrement()));
        link.release();

        assertThat(ask(OLD).outcome()).startsWith("200");
        assertThat(link.rounds).map(HeldNeeds.Asked::needs).containsExactly(List.of(new Need.Bundle(5)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageThatTheDiskIsFetchingTakesAThreadOnlyIfItDoesNotArrive(boolean arrives) {
        AtomicInteger tries = new AtomicInteger();
        Set<Thread> readers = ConcurrentHashMap.newKeySet();
        replica.snapshot.duringRead = () -> {
            readers.add(Thread.currentThread());
            if (PageCache.isOnlySource() && (tries.incrementAndGet() < 5 || !arrives)) {
                throw new ColdReadException(true);
            }
        };

        Caller caller = ask(OLD);

        assertThat(caller.outcome()).startsWith("200");
        assertThat(readers).hasSize(arrives ? 1 : 2);
        assertThat(caller.waits).as("it stays in its link's window").isFalse();
    }

    @Test
    void aCallThatIsResumedWhileAnotherIsDeliveredLeavesThatOnesBodyAlone() {
        String expected = ask("/v1/tip").outcome();
        replica.snapshot.duringRead = () -> own.readArchive(1);
        Caller suspended = ask(OLD);
        Caller first = new Caller(link);
        first.beforeReading = link::release;

        submit(callOf("/v1/tip", farOff, CLIENT), first);

        assertThat(first.outcome()).isEqualTo(expected);
        assertThat(suspended.outcome()).startsWith("200");
    }

    @Test
    void aPageThatRanOutOfTimeIsNotCachedAsTheTipsAnswer() {
        String history = "/v1/accounts/" + BOB + "/transactions";
        replica.snapshot.failure = new OutOfTimeException(null);
        for (int miss = 0; miss < 3; miss++) {
            assertThat(ask(history).outcome()).contains("too_slow");
        }

        replica.snapshot.failure = null;

        assertThat(ask(history).outcome()).startsWith("200");
    }

    @Test
    void aThreadThatRunsOutOfMemoryRefusesItsCallAtOnce() {
        replica.snapshot.onDisk = true;
        replica.snapshot.duringRead = () -> {
            throw new OutOfMemoryError("planted");
        };

        assertThat(ask(OLD).outcome()).isEqualTo(Refusals.FAILED.code());
    }

    private Caller ask(String target) {
        return ask(target, farOff, CLIENT, link);
    }

    private Caller ask(String target, CallDeadline deadline, InetAddress client, NeedSource source) {
        return ask(callOf(target, deadline, client), source);
    }

    private Caller ask(Call call, NeedSource source) {
        Caller caller = new Caller(source);
        submit(call, caller);
        return caller;
    }

    private static Call callOf(String target, CallDeadline deadline, InetAddress client) {
        return new Call((Route.Gated) Router.route(HttpMethod.GET, target), target, "", Bytes.EMPTY, client, deadline);
    }

    private void submit(Call call, Caller caller) {
        loop.submit(() -> {
                    try (var pin = replica.gate.pin()) {
                        answers.answer(call, pin, caller);
                    }
                })
                .syncUninterruptibly();
    }

    private static final class Caller implements Recipient {
        private final NeedSource link;
        private final CompletableFuture<String> outcome = new CompletableFuture<>();
        volatile Runnable beforeReading = () -> {};
        volatile Refused refusal;
        volatile boolean gone;
        volatile boolean waits;
        volatile boolean costly;

        Caller(NeedSource link) {
            this.link = link;
        }

        String outcome() {
            eventually().until(outcome::isDone);
            return outcome.join();
        }

        @Override
        public boolean isWaiting() {
            return !gone;
        }

        @Override
        public NeedSource needs() {
            return link;
        }

        @Override
        public void waitsElsewhere() {
            waits = true;
        }

        @Override
        public void turnedCostly() {
            costly = true;
        }

        @Override
        public void answered(TipName tip, Answer answer) {
            beforeReading.run();
            outcome.complete(answer.status().code + " " + tip + " "
                    + UTF_8.decode(answer.body().duplicate()));
        }

        @Override
        public void refused(Refused refused) {
            refusal = refused;
            outcome.complete(refused.code());
        }
    }
}
