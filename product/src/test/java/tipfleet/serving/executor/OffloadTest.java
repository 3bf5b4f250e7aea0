package tipfleet.serving.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.http.TestServer.eventually;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.Standby;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Gap;
import tipfleet.storage.search.HeldNeeds;
import tipfleet.storage.search.Supply;
import tipfleet.storage.store.NotIndexedException;
import tipfleet.testing.KnownIssue;

/** Queries that cannot be answered on the event loop, and the cheap ones beside them. */
class OffloadTest {
    private static final String BLOCK = Wire.request("GET", "/v1/blocks/8");
    private static final String BALANCE_CALL = Wire.post(
            "/rpc",
            "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"" + BOB + "\",\"latest\"]}");

    @AutoClose
    private final TestServer replica = new TestServer();

    private final Semaphore disk = new Semaphore(0);
    private final HeldNeeds archive = new HeldNeeds();

    @AfterEach
    void freeReads() {
        disk.release(1 << 20);
    }

    @Test
    void queriesThatNeedAnotherMachineWaitSideBySideAndHoldUpNoOther() throws IOException {
        String expected = replica.get("/v1/blocks/8").body();
        replica.snapshot.duringRead = () -> archive.readArchive(1);
        Wire wire = replica.connect().send(BLOCK.repeat(30));
        Wire caller = replica.connect().send(BALANCE_CALL);
        eventually().until(() -> archive.rounds.size() == 31);

        assertThat(replica.get("/v1/tip").status()).isEqualTo(200);
        archive.release();

        for (int i = 0; i < 30; i++) {
            assertThat(wire.read().body()).isEqualTo(expected);
        }
        assertThat(caller.read().headers()).containsEntry("Ledger-Block", "9:" + A9.hash());
    }

    /** As on a cold and starved core. The calls lie unread for 0.9 s, so there is time for a few of 40 ms, and not for 25. */
    @Test
    void theTimeThatACallLayUnreadCountsTowardsItsRefusal() throws IOException {
        List<Wire> crowd = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            crowd.add(replica.connect());
            assertThat(crowd.getLast().get("/v1/tip").status()).isEqualTo(200);
        }
        AtomicInteger reads = new AtomicInteger();
        replica.snapshot.duringRead = () -> {
            if (reads.incrementAndGet() == 1) {
                disk.acquireUninterruptibly();
            }
            LockSupport.parkNanos(40_000_000);
        };
        Wire blocker = replica.connect().send(BLOCK);
        eventually().until(disk::hasQueuedThreads);
        for (Wire wire : crowd) {
            wire.send(BLOCK);
        }
        LockSupport.parkNanos(900_000_000);
        freeReads();

        assertThat(blocker.read().status()).isEqualTo(200);
        int answered = 0;
        for (Wire wire : crowd) {
            answered += wire.read().status() == 200 ? 1 : 0;
        }
        assertThat(answered).isBetween(1, 12);
    }

    @Test
    void historyThatCannotBeHadIsRefusedAndNeverAbsent() throws IOException {
        replica.snapshot.duringRead = () -> archive.readArchive(1);
        archive.supply = _ -> Supply.Failure.UNAVAILABLE;
        archive.release();

        assertThat(replica.get("/v1/blocks/8").at("/error/code")).isEqualTo("history_unavailable");
    }

    @Test
    void queryWhoseOwnersNeverAnswerIsRefusedOnceAndLateBytesChangeNothing() throws IOException {
        replica.snapshot.duringRead = () -> archive.askOwners(1);
        Wire wire = replica.connect();

        assertThat(wire.get("/v1/blocks/8").at("/error/code")).isEqualTo("history_unavailable");
        archive.release();

        assertThat(wire.get("/v1/blocks/7").at("/data/height")).isEqualTo("7");
    }

    @Test
    void cheapCallsDoNotWaitBehindCostlyOnes() throws IOException {
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(16 << 20);
            disk.acquireUninterruptibly();
        };
        List<Wire> heavy = new ArrayList<>();
        for (int i = 0; i < 32; i++) {
            heavy.add(replica.connect().send(i % 2 == 0 ? BLOCK : BALANCE_CALL));
        }
        eventually().until(replica::metrics, text -> text.contains("{reason=\"overloaded\"} 30"));
        replica.snapshot.duringRead = () -> {};

        assertThat(replica.connect().send(BALANCE_CALL).read().status()).isEqualTo(200);
        assertThat(replica.get("/v1/blocks/8").status()).isEqualTo(200);
        freeReads();
        int answered = 0;
        for (Wire wire : heavy) {
            answered += wire.read().status() == 200 ? 1 : 0;
        }
        assertThat(answered).isEqualTo(2);
    }

    @Test
    void hangingUpStopsACostlyCallAtItsNextRead() throws IOException {
        AtomicInteger reading = new AtomicInteger();
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(16 << 20);
            reading.incrementAndGet();
            while (disk.availablePermits() == 0) {
                ReadMeter.charge(1);
                LockSupport.parkNanos(1_000_000);
            }
        };
        Wire wire = replica.connect().send(BALANCE_CALL);
        eventually().until(() -> reading.get() == 1);

        wire.close();

        eventually().until(replica.gate::pins, pins -> pins == 0);
        assertThat(replica.metrics()).contains("{reason=\"hung_up\"}").doesNotContain("{reason=\"timeout\"}");
    }

    @Test
    void whileTheLoopItselfIsStuckItsClientsAreLetGoAndAnotherLoopRefuses() throws IOException {
        EventLoopGroup spare = Transport.eventLoops("spare", 1);
        try (Standby standby = replica.server.standby(spare.next())) {
            Wire stuck = replica.connect();
            assertThat(stuck.get("/v1/tip").status()).isEqualTo(200);
            replica.snapshot.duringRead = disk::acquireUninterruptibly;

            stuck.send(BLOCK);

            assertThat(stuck.closedByServer()).isTrue();
            assertThat(replica.connect().get("/v1/tip").at("/error/code")).isEqualTo("timeout");
            assertThat(replica.connect().get("/health/ready").status()).isEqualTo(503);
            eventually().until(standby::isHung);
            freeReads();
            eventually()
                    .ignoreExceptions()
                    .until(() -> replica.connect().get("/v1/blocks/8").status() == 200);
            assertThat(standby.isHung()).isFalse();
        } finally {
            Transport.stop(spare);
        }
    }

    @Test
    void clientThatResetsItsConnectionToAStuckLoopDoesNotKeepThePortRefusing() throws IOException {
        EventLoopGroup spare = Transport.eventLoops("spare", 1);
        try (Standby standby = replica.server.standby(spare.next())) {
            reset(stickTheLoop());
            eventually().until(standby::isHung);

            freeReads();

            eventually()
                    .ignoreExceptions()
                    .until(() -> replica.connect().get("/health/ready").status() == 200);
        } finally {
            Transport.stop(spare);
        }
    }

    @Test
    void standbyEndsAllOfItsConnectionsEvenIfSomeHaveJustBeenReset() throws IOException {
        EventLoopGroup spare = Transport.eventLoops("spare", 1);
        try (var _ = replica.server.standby(spare.next())) {
            assertThat(stickTheLoop().closedByServer()).isTrue();
            List<Wire> kept = new ArrayList<>();
            List<Wire> leaving = new ArrayList<>();
            for (int i = 0; i < 40; i++) {
                Wire wire = replica.connect();
                assertThat(wire.get("/health/ready").status()).isEqualTo(503);
                (i % 2 == 0 ? kept : leaving).add(wire);
            }

            // As on a starved machine, the resets and the next look come with no poll of the sockets between them.
            var _ = spare.submit(() -> {
                var _ = spare.schedule(() -> leaving.forEach(OffloadTest::reset), 0, TimeUnit.SECONDS);
                freeReads();
                Thread.sleep(500);
                return null;
            });

            for (Wire wire : kept) {
                assertThat(wire.closedByServer()).isTrue();
            }
        } finally {
            Transport.stop(spare);
        }
    }

    /** Returns the connection whose query holds the loop until the reads are freed. */
    private Wire stickTheLoop() throws IOException {
        replica.snapshot.duringRead = disk::acquireUninterruptibly;
        Wire wire = replica.connect().send(BLOCK);
        eventually().until(disk::hasQueuedThreads);
        return wire;
    }

    private static void reset(Wire wire) {
        try (wire) {
            wire.socket.setSoLinger(true, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void hungReadIsRefusedByItsDeadlineAndMakesTheReplicaUnreadyWhileItLasts() throws IOException {
        replica.snapshot.onDisk = true;
        replica.snapshot.duringRead = disk::acquireUninterruptibly;

        assertThat(replica.connect().send(BALANCE_CALL).read().status()).isEqualTo(429);
        assertThat(replica.get("/v1/blocks/8").at("/error/code")).isEqualTo("timeout");
        eventually().until(() -> replica.get("/health/ready").status() == 503);
        freeReads();
        eventually().until(() -> replica.get("/health/ready").status() == 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallIsGivenUpAtItsSendersDeadlineAndNotAtTheReplicasOwn(boolean costly) {
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(costly ? 300 << 10 : 1);
            disk.acquireUninterruptibly();
        };
        replica.snapshot.onDisk = true;
        long soonNanos = System.nanoTime() + Duration.ofMillis(100).toNanos();
        // Dated ahead, so that the replica's own limit for a cheap call is an hour off. For a costly one it is 10 s.
        long laterNanos = soonNanos + Duration.ofHours(1).toNanos();
        var deadline = new CallDeadline(laterNanos, costly ? laterNanos : soonNanos, costly ? soonNanos : laterNanos);
        var route = (Route.Gated) Router.route(HttpMethod.GET, "/v1/blocks/8");
        var call = new Call(route, "/v1/blocks/8", "", Bytes.EMPTY, InetAddress.getLoopbackAddress(), deadline);

        assertThat(replica.refusalOf(call))
                .succeedsWithin(Duration.ofSeconds(9))
                .isIn(Refusals.TOO_SLOW, Refusals.OVERLOADED);
    }

    @Test
    void aCostlyCallGivesEachWaitForHistoryASecondAndNotItsWholeTime() throws IOException {
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(300 << 10);
            archive.readArchive(1);
        };

        assertThat(replica.get("/v1/blocks/8").at("/error/code")).isEqualTo("history_unavailable");
        assertThat(archive.rounds).singleElement().matches(round -> round.time().toMillis() < 1000);
    }

    @Test
    void aCostlyCallsRoundsWithNoReadBetweenThemShareTheirTime() throws IOException {
        HeldNeeds slow = HeldNeeds.after(Duration.ofMillis(500));
        replica.snapshot.duringRead = () -> {
            ReadMeter.charge(300 << 10);
            LongStream.range(0, 4).forEach(slow::readArchive);
        };

        assertThat(replica.get("/v1/blocks/8").at("/error/code")).isEqualTo("history_unavailable");
        assertThat(slow.rounds).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void aCostlyCallThatFirstWorksOnRecentBlocksIsRefusedWithinTwoSecondsWhileTheArchiveHangs() throws IOException {
        replica.snapshot.duringRead = () -> {
            for (int block = 0; block < 15; block++) {
                ReadMeter.charge(300 << 10);
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            archive.readArchive(1);
        };
        long startNanos = System.nanoTime();

        assertThat(replica.get("/v1/blocks/8").at("/error/code")).isEqualTo("history_unavailable");

        Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
        KnownIssue.shows(() -> assertThat(took).isLessThan(Duration.ofSeconds(2)));
    }

    @Test
    void aPageThatReachesTopicsWhichAreNotIndexedGetsAnErrorInNoBlocksNameAndNoRefusal() throws IOException {
        replica.snapshot.duringRead = () -> {
            throw new NotIndexedException(Indexes.TOPICS, new Gap(0, 7));
        };

        Wire.Response response = replica.get("/v1/logs?topic0=0x" + "ab".repeat(32));

        assertThat(response.at("/error/code")).isEqualTo("not_indexed");
        assertThat(response.at("/error/message")).contains("up to 7");
        assertThat(response.headers()).doesNotContainKeys("Ledger-Block", "Retry-After");
    }

    @Test
    void aCallWhoseReadsOfHistoryOutlastItsTimeIsToldToAskForLessInNoBlocksName() throws IOException {
        HeldNeeds slow = HeldNeeds.after(Duration.ofMillis(5));
        replica.snapshot.duringRead = () -> {
            for (long read = 0; ; read++) {
                ReadMeter.charge(16 << 10);
                slow.readArchive(read);
            }
        };
        Wire page = replica.connect().send(Wire.request("GET", "/v1/logs?address=" + BOB));
        Wire search = replica.connect()
                .send(Wire.post(
                        "/rpc",
                        RpcFixture.json(RpcFixture.request(
                                        "eth_getLogs", "{'fromBlock':'0x7','toBlock':'0x9','address':'" + BOB + "'}"))
                                .toString()));

        List<Wire.Response> responses = List.of(page.read(), search.read());

        assertThat(responses.getFirst().at("/error/code")).isEqualTo("too_slow");
        assertThat(responses.getLast().at("/error/message"))
                .startsWith("block range too large")
                .endsWith("[0x7, 0x7]");
        assertThat(responses).noneMatch(response -> response.headers().containsKey("Ledger-Block"));
    }

    @Test
    void aCostlyCallWhoseReadsOfHistoryGoOnIsAnswered() throws IOException {
        HeldNeeds slow = HeldNeeds.after(Duration.ofMillis(100));
        replica.snapshot.duringRead = () -> {
            for (int read = 0; read < 15; read++) {
                ReadMeter.charge(300 << 10);
                slow.readArchive(read);
            }
        };

        assertThat(replica.get("/v1/blocks/8").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneClientsCostlyCallsLeaveATurnForAnothers(boolean throughGateway) throws IOException {
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            int port = throughGateway ? gateway.port() : replica.server.port();
            replica.snapshot.duringRead = () -> {
                ReadMeter.charge(16 << 20);
                disk.acquireUninterruptibly();
            };
            try (Wire _ = new Wire(port).send(BLOCK.repeat(2));
                    Wire other = new Wire(port, "127.0.0.2")) {
                eventually().until(() -> disk.getQueueLength() == 2);
                replica.snapshot.duringRead = () -> ReadMeter.charge(300 << 10);

                int status = other.send(BLOCK).read().status();
                freeReads();

                assertThat(status).isEqualTo(200);
            }
        }
    }

    @Test
    void soDoThoseOfOneUserOfATrustedProxy() throws IOException {
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            replica.snapshot.duringRead = () -> {
                ReadMeter.charge(16 << 20);
                disk.acquireUninterruptibly();
            };
            try (Wire _ = new Wire(gateway.port(), TestGateway.PROXY)
                            .send(Wire.request("GET", "/v1/blocks/8", "X-Forwarded-For: bob, indexer")
                                    .repeat(2));
                    Wire other = new Wire(gateway.port(), TestGateway.PROXY)) {
                eventually().until(() -> disk.getQueueLength() == 2);
                replica.snapshot.duringRead = () -> ReadMeter.charge(300 << 10);

                Wire.Response bobs = other.get("/v1/blocks/7", "X-Forwarded-For: bob");
                freeReads();

                assertThat(bobs.status()).isEqualTo(200);
                assertThat(bobs.headers()).containsEntry("Ledger-Cost", "1");
            }
        }
    }

    @Test
    void aStrangerCannotTakeMoreTurnsByNamingOtherUsers() throws IOException {
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            replica.snapshot.duringRead = () -> {
                ReadMeter.charge(16 << 20);
                disk.acquireUninterruptibly();
            };
            try (Wire _ = new Wire(gateway.port(), "127.0.0.2").send(BLOCK.repeat(2));
                    Wire again = new Wire(gateway.port(), "127.0.0.2")) {
                eventually().until(() -> disk.getQueueLength() == 2);
                replica.snapshot.duringRead = () -> ReadMeter.charge(300 << 10);

                int status = again.get("/v1/blocks/7", "X-Forwarded-For: bob").status();
                freeReads();

                assertThat(status).isEqualTo(503);
            }
        }
    }
}
