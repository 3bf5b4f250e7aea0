package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.NETWORK;
import static tipfleet.serving.http.TestServer.eventually;
import static tipfleet.serving.link.LinkedPair.CLIENT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.OlderNetworks;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Status;
import tipfleet.serving.link.LinkedPair.Meeting;
import tipfleet.serving.link.LinkedPair.Sent;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.needs.NeedFrames;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.Supply;

@Timeout(60)
class LinkTest {
    private static final List<Need> NEEDS = List.of(new Need.Bundle(7));
    private static final List<Supply> UNAVAILABLE = List.of(Supply.Failure.UNAVAILABLE);

    private LinkedPair pair = new LinkedPair();

    @AfterEach
    void stop() {
        pair.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1 << 20})
    void callsNeedsAreMetByItsGatewayAndTakeNoRoom(int bytes) throws Exception {
        Sent sent = pair.send();
        Recipient call = pair.arrived.take();

        for (int round = 0; round < 2; round++) {
            CompletableFuture<List<Supply>> supplies = suspend(call);
            Meeting meeting = pair.meetings.take();
            assertThat(NeedFrames.readNeeds(meeting.needs())).isEqualTo(NEEDS);
            eventually().until(() -> pair.atGateway(pair.link::unsettled) == 0);
            List<Supply> met = content(bytes + round);
            meeting.supplies().complete(encode(met));
            assertThat(supplies.get()).isEqualTo(met);
        }

        answer(call, 5);
        assertThat(sent.outcome.get()).isEqualTo(answerOf(5));
    }

    @Test
    void gatewayThatStoodStillWithAFrameOnItsWayDoesNotTakeTheReplicaForSilent() throws Exception {
        Semaphore pause = new Semaphore(0);
        pair.replicasEnd.eventLoop().execute(pause::acquireUninterruptibly);
        pair.send();
        eventually().until(() -> pair.atGateway(() -> pair.link.silenceNanos(System.nanoTime())) > 0);

        long grewNanos = pair.atGateway(() -> {
            long beforeNanos = pair.link.silenceNanos(System.nanoTime());
            pause.release();
            TimeUnit.NANOSECONDS.sleep(CallLink.DEAD_SILENCE_NANOS);
            return pair.link.silenceNanos(System.nanoTime()) - beforeNanos;
        });

        assertThat(grewNanos).isZero();
    }

    @Test
    void resultsReachTheirOwnCallsInAnyOrder() throws Exception {
        CompletableFuture<List<Supply>> first = sendAndSuspend();
        CompletableFuture<List<Supply>> second = sendAndSuspend();
        Meeting ofFirst = pair.meetings.take();

        pair.meetings.take().supplies().complete(encode(content(2)));
        assertThat(second.get()).isEqualTo(content(2));
        ofFirst.supplies().complete(encode(content(1)));

        assertThat(first.get()).isEqualTo(content(1));
    }

    @Test
    void meeterThatFailsLeavesTheNeedsUnavailable() throws Exception {
        CompletableFuture<List<Supply>> supplies = sendAndSuspend();

        pair.meetings.take().supplies().completeExceptionally(new IllegalStateException());

        assertThat(supplies.get()).isEqualTo(UNAVAILABLE);
    }

    @Test
    void suppliesThatDoNotMatchTheNeedsAreNeverUsed() throws Exception {
        CompletableFuture<List<Supply>> supplies = sendAndSuspend();

        pair.meetings.take().supplies().complete(encode(List.of(Supply.Failure.MISSING, Supply.Failure.MISSING)));

        assertThat(supplies.get()).isEqualTo(UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"is cancelled", "loses its link"})
    void suspendedCallIsFreedAtBothEndsWhenIt(String fate) throws Exception {
        Sent sent = pair.send();
        Recipient call = pair.arrived.take();
        CompletableFuture<List<Supply>> supplies = suspend(call);
        Meeting meeting = pair.meetings.take();

        if (fate.equals("is cancelled")) {
            pair.runAtGateway(() -> pair.link.cancel(sent.id));
        } else {
            pair.replicasEnd.close();
            assertThat(sent.outcome.get()).isEqualTo(CallLink.BROKEN);
        }

        assertThat(supplies.get()).isEqualTo(UNAVAILABLE);
        assertThat(call.isWaiting()).isFalse();
        assertThat(meeting.supplies()).isCancelled();
    }

    @Test
    void callThatItsReplicaEndsCancelsItsMeeting() throws Exception {
        Sent sent = pair.send();
        Recipient call = pair.arrived.take();
        suspend(call);

        answer(call, 1);

        assertThat(sent.outcome.get()).isEqualTo(answerOf(1));
        assertThat(pair.meetings.take().supplies()).isCancelled();
    }

    @Test
    void linkHoldsOnlySoManySuspendedCalls() throws Exception {
        IntStream.rangeClosed(0, LinkCall.MOST_SUSPENDED).forEach(_ -> pair.send());
        for (int i = 0; i < LinkCall.MOST_SUSPENDED; i++) {
            assertThat(suspend(pair.arrived.take())).isNotDone();
        }

        assertThat(suspend(pair.arrived.take())).isCompletedWithValue(UNAVAILABLE);
    }

    @Test
    void gatewayThatCannotReadTheArchiveLeavesNeedsToTheReplica() throws Exception {
        pair.readsArchive = false;
        pair.send();

        assertThat(pair.atReplica(pair.arrived.take()::needs)).isNull();
    }

    @Test
    void searchIsAnsweredWhileTheReplicaIsUnreadyAndItsWindowIsFull() throws Exception {
        while (pair.atGateway(() -> pair.link.unsettled() < pair.link.window())) {
            pair.send();
        }
        pair.ready = false;
        eventually().until(() -> !pair.atGateway(pair.link::isReady));
        pair.disk = search -> findings(search.limit());

        assertThat(search(1).get()).contains(findings(1));
        assertThat(search(100).get()).as("findings of many pieces").contains(findings(100));
    }

    @Test
    void searchThatWaitsForTheDiskHoldsUpNoOtherAndEndsWithItsLink() throws Exception {
        Semaphore cold = new Semaphore(0);
        pair.disk = search -> {
            if (search.limit() == 1 && !Thread.currentThread().isVirtual()) {
                throw new ColdReadException();
            } else if (search.limit() == 1) {
                cold.acquireUninterruptibly();
            }
            return findings(search.limit());
        };
        CompletableFuture<Optional<Findings>> slow = search(1);

        assertThat(search(2).get()).contains(findings(2));
        assertThat(slow).isNotDone();
        pair.replicasEnd.close();
        assertThat(slow.get()).isEmpty();
        cold.release();
    }

    @Test
    void largeAnswersTakeTurnsByThePiece() throws Exception {
        Sent huge = pair.send();
        Sent large = pair.send();
        List<Recipient> calls = List.of(pair.arrived.take(), pair.arrived.take());
        CompletableFuture<Boolean> hugeCameFirst = large.outcome.thenApply(_ -> huge.outcome.isDone());

        pair.runAtReplica(() -> {
            calls.getFirst().answered(null, answerOf(4 << 20));
            calls.getLast().answered(null, answerOf(200_000));
        });

        assertThat(hugeCameFirst.get()).isFalse();
        assertThat(large.outcome.get()).isEqualTo(answerOf(200_000));
        assertThat(huge.outcome.get()).isEqualTo(answerOf(4 << 20));
        assertThat(pair.gatewayBytes.tryTake(CLIENT, Long.MAX_VALUE / 2))
                .as("all room is free again")
                .isTrue();
    }

    @Test
    void replicaThatStandsStillTurnsSilentThoughItsOnlyCallWaitsElsewhere() throws Exception {
        sendAndSuspend();
        Semaphore pause = new Semaphore(0);
        pair.replicasEnd.eventLoop().execute(pause::acquireUninterruptibly);

        try {
            eventually().until(() -> silenceNanos() > CallLink.DEAD_SILENCE_NANOS);
        } finally {
            pause.release();
        }
        eventually().until(() -> silenceNanos() == 0);
    }

    /** Each end then takes the other for release 0.8.0, and keeps to its frames. */
    @Test
    void linkWithTheLastReleaseCarriesCallsButNoNeedsOrSearches() throws Exception {
        pair.close();
        pair = new LinkedPair(
                OlderNetworks.ofLastRelease(NETWORK.credentials()), OlderNetworks.ofLastRelease(NETWORK.credentials()));

        for (int bytes : List.of(1, 1 << 20)) {
            Sent sent = pair.send();
            Recipient call = pair.arrived.take();
            assertThat(pair.atReplica(call::needs)).isNull();
            answer(call, bytes);
            assertThat(sent.outcome.get()).isEqualTo(answerOf(bytes));
        }
        assertThat(pair.atGateway(() -> pair.link.search(searchFor(1), _ -> {})))
                .isFalse();
    }

    private long silenceNanos() {
        return pair.atGateway(() -> pair.link.silenceNanos(System.nanoTime()));
    }

    private CompletableFuture<List<Supply>> sendAndSuspend() throws InterruptedException {
        pair.send();
        return suspend(pair.arrived.take());
    }

    private CompletableFuture<List<Supply>> suspend(Recipient call) {
        return pair.atReplica(
                () -> call.needs().meet(NEEDS, CLIENT, CallDeadline.fromNow().cheapNanos()));
    }

    private void answer(Recipient call, int bytes) {
        pair.runAtReplica(() -> call.answered(null, answerOf(bytes)));
    }

    private CompletableFuture<Optional<Findings>> search(int limit) {
        var found = new CompletableFuture<Optional<Findings>>();
        assertThat(pair.atGateway(
                        () -> pair.link.search(searchFor(limit), given -> found.complete(Optional.ofNullable(given)))))
                .isTrue();
        return found;
    }

    private static Search searchFor(int limit) {
        return new Search(Indexes.HISTORY, new RunKey(1, Bytes.wrap(new byte[20])), 900, 8, 7, limit);
    }

    private static Findings findings(int entries) {
        return new Findings(
                IntStream.range(0, entries)
                        .mapToObj(i -> new RunEntry(900 - i, 0, Bytes.wrap(noise(4000 + i))))
                        .toList(),
                6);
    }

    private static Answer answerOf(int bytes) {
        return new Answer(Status.OK, ByteBuffer.wrap(noise(bytes)));
    }

    private static List<Supply> content(int bytes) {
        return List.of(new Supply.Content(Bytes.wrap(noise(bytes))));
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    private static byte[] encode(List<Supply> supplies) {
        ByteBuf out = Unpooled.buffer();
        NeedFrames.writeSupplies(out, supplies);
        return ByteBufUtil.getBytes(out);
    }
}
