package tipfleet.serving.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;
import static tipfleet.serving.http.TestServer.eventually;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.serving.admission.HistoryLimit;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.http.TestServer;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.SlowReads;

/** Each test begins with as many calls waiting for owners as the limit allows. */
class HistoryQueueTest {
    private static final String OLD = "/v1/blocks/8";

    @AutoClose
    private final TestServer replica = new TestServer();

    private final EventLoopGroup loops = Transport.eventLoops("test-history", 1);
    private final EventLoop loop = loops.next();
    private final long farOffNanos = System.nanoTime() + 3600 * SECOND;
    private final HistoryLimit limit = new HistoryLimit(() -> true, System.nanoTime());
    private final SnapshotAnswers answers = new SnapshotAnswers(replica.source, loop, limit);
    private final CompletableFuture<Void> owners = new CompletableFuture<>();
    private final AtomicInteger searches = new AtomicInteger();
    private volatile boolean cold;
    private List<Caller> admitted;

    @BeforeEach
    void fillTheLimit() {
        // Dated ahead, so that the limit stays as this leaves it.
        limit.finished(SECOND, farOffNanos);
        replica.snapshot.duringRead = () -> {
            if (cold && loop.inEventLoop()) {
                throw new ColdReadException();
            }
            if (!owners.isDone()) {
                SlowReads.requireOwners();
                searches.incrementAndGet();
                throw new NotCoveredException(owners);
            }
        };
        admitted = Stream.generate(() -> ask(OLD, farOffNanos))
                .limit(limit.calls())
                .toList();
        assertThat(searches).hasValue(limit.calls());
    }

    @AfterEach
    void stop() {
        owners.complete(null);
        eventually().until(() -> replica.gate.pins() == 0);
        loop.submit(answers::release).syncUninterruptibly();
        Transport.stop(loops);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextCallAsksNobodyUntilItsTurnWhichComesThoughTheOthersWereCancelled(boolean readsTheDiskFirst) {
        cold = readsTheDiskFirst;
        Caller next = ask(OLD, farOffNanos);
        eventually().until(() -> next.waits);
        assertThat(searches).hasValue(limit.calls());

        admitted.forEach(caller -> caller.gone = true);
        owners.complete(null);

        eventually().until(() -> next.outcome, "answered"::equals);
    }

    @Test
    void recentCallGoesFirstAndAnOldOneThatGetsNoTurnIsRefused() {
        Caller old = ask(OLD, System.nanoTime());

        assertThat(ask("/v1/tip", farOffNanos).outcome).isEqualTo("answered");
        eventually().until(() -> old.outcome, "overloaded"::equals);
        assertThat(searches).hasValue(limit.calls());
    }

    @Test
    void callsAtTheEndOfALongQueueStayInTheirLinksWindow() {
        List<Caller> queued = Stream.generate(() -> ask(OLD, farOffNanos))
                .limit(limit.calls())
                .toList();

        assertThat(queued).allMatch(caller -> caller.waits);
        assertThat(ask(OLD, farOffNanos).waits).isFalse();
    }

    @Test
    void aModestClientWaitsForNoneOfThePlacesThatAnotherHoards() {
        ask(OLD, farOffNanos);
        for (int call = 0; call < 20; call++) {
            ask(OLD, farOffNanos, InetAddress.ofLiteral("192.0.2.1"));
        }

        assertThat(searches).hasValue(limit.calls() + 8);
    }

    private Caller ask(String target, long arrivedNanos) {
        return ask(target, arrivedNanos, InetAddress.getLoopbackAddress());
    }

    private Caller ask(String target, long arrivedNanos, InetAddress client) {
        var route = (Route.Gated) Router.route(HttpMethod.GET, target);
        var call = new Call(route, target, "", Bytes.EMPTY, client, CallDeadline.since(arrivedNanos));
        var caller = new Caller();
        loop.submit(() -> {
                    try (var pin = replica.gate.pin()) {
                        answers.answer(call, pin, caller);
                    }
                })
                .syncUninterruptibly();
        return caller;
    }

    private static final class Caller implements Recipient {
        volatile boolean gone;
        volatile boolean waits;
        volatile String outcome = "";

        @Override
        public boolean isWaiting() {
            return !gone;
        }

        @Override
        public void waitsElsewhere() {
            waits = true;
        }

        @Override
        public void answered(TipName tip, Answer answer) {
            outcome = "answered";
        }

        @Override
        public void refused(Refused refused) {
            outcome = refused.code();
        }
    }
}
