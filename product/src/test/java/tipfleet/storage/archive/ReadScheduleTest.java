package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.storage.archive.SimulatedBucket.MILLI;
import static tipfleet.storage.archive.SimulatedBucket.SECOND;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.storage.archive.SimulatedBucket.Load;
import tipfleet.storage.archive.SimulatedBucket.Node;

class ReadScheduleTest {
    private static final InetAddress WALLET = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress CRAWLER = InetAddress.ofLiteral("192.0.2.2");

    private final SimulatedBucket bucket = new SimulatedBucket(1);
    private final Node node = bucket.new Node();

    /** The usual load is 80% of the limit, half of it in pages. A call that fails is tried on two more processes. */
    @ParameterizedTest
    @CsvSource({"3,460,1", "3,460,2", "3,460,3", "1,460,4", "8,5500,5", "60,5500,6"})
    void aSurgeOverTheStoresLimitLeavesChoresAndWholePagesGoingAndIsOverTenSecondsLater(
            int processes, int limit, int seed) {
        SimulatedBucket store = new SimulatedBucket(seed);
        store.mostPerSecond = limit;
        List<Node> nodes = store.nodes(processes);
        Node leader = store.new Node();
        leader.keepMakingChores(50 * MILLI);
        double usual = 0.8 * limit - 20;
        Load lookUps = store.new Load(nodes, WALLET, usual / 4, 3, 1, 1);
        Load pages = store.new Load(nodes, CRAWLER, usual / 52, 3, 1, 25);
        store.runFor(3 * SECOND);

        lookUps.perSecond *= 3;
        pages.perSecond *= 3;
        store.runFor(2 * SECOND);
        store.measure(5 * SECOND, lookUps, pages);
        long useful = 2L * lookUps.answeredNanos.size() + 26L * pages.answeredNanos.size();
        assertThat(store.requests).isLessThan((long) (1.1 * 5 * limit));
        assertThat(useful).isGreaterThan((long) (0.75 * 5 * limit));

        lookUps.perSecond /= 3;
        pages.perSecond /= 3;
        store.runFor(10 * SECOND);
        store.measure(15 * SECOND, lookUps, pages);
        assertThat(lookUps.failed + pages.failed).isZero();
        assertThat(leader.failedChores).isZero();
        assertThat(leader.longestChoreNanos).isLessThan(2 * SECOND);
    }

    /** The usual load is 70% of what the store serves. */
    @ParameterizedTest
    @CsvSource({"false,2,2000,2,1", "false,1,1000,3,2", "true,2,2000,2,1"})
    void aStoreThatSlowsOrThrottlesStaysUsefulUnderWalletsThatRepeatAndIsCalmSoonAfterTheSurge(
            boolean throttles, int processes, int capacity, int times, int seed) {
        SimulatedBucket store = new SimulatedBucket(seed);
        store.mostPerSecond = throttles ? capacity : Double.MAX_VALUE;
        store.servedPerSecond = throttles ? Double.MAX_VALUE : capacity;
        store.spread = 0.3;
        var wallets = store.new Wallets(store.nodes(processes), WALLET, 0.7 * capacity / 2);
        store.runFor(5 * SECOND);

        wallets.perSecond *= times;
        store.runFor(5 * SECOND);
        wallets.answeredNanos.clear();
        store.runFor(10 * SECOND);
        double useful = 2.0 * wallets.answeredNanos.size() / 10 / capacity;

        wallets.perSecond /= times;
        store.runFor(15 * SECOND);
        wallets.answeredNanos.clear();
        wallets.failed = 0;
        store.runFor(3 * SECOND);
        long slow = wallets.answeredNanos.stream()
                .filter(nanos -> nanos > 250 * MILLI)
                .count();
        assertThat(useful).isGreaterThan(0.85);
        assertThat(wallets.failed + slow).isZero();
    }

    @Test
    void strayErrorsAndStallsFailNoPageOfAThousandAndCostFewRequests() {
        bucket.stalls = 0.001;
        bucket.strayErrors = 0.001;
        bucket.strayThrottles = 0.001;
        node.patienceNanos = 2 * SECOND;
        Load pages = bucket.new Load(List.of(node), CRAWLER, 1, 1, 250, 250, 250, 250);

        bucket.runFor(60 * SECOND);

        assertThat(pages.answeredNanos).hasSizeGreaterThan(40);
        assertThat(pages.failed).isZero();
        assertThat(bucket.requests).isLessThan(1100L * pages.answeredNanos.size());
    }

    @Test
    void aLoadThatTriplesAtOnceWaitsForNoTurnThoughOneRequestInAHundredIsThrottled() {
        bucket.strayThrottles = 0.01;
        Load reads = bucket.new Load(List.of(node), WALLET, 1700, 1, 1);
        bucket.runFor(5 * SECOND);

        reads.perSecond = 5000;
        bucket.measure(5 * SECOND, reads);

        assertThat(reads.failed).isZero();
        assertThat(reads.p99Millis()).isLessThan(110);
    }

    @Test
    void aStoreThatWasFullForAMomentIsNotHeldFullByHostsThatStandStillNowAndThen() {
        bucket.hiccups = 0.02;
        Load reads = bucket.new Load(List.of(node), WALLET, 1000, 1, 1, 1);
        bucket.runFor(5 * SECOND);

        reads.perSecond = 2500;
        bucket.hiccups = 0.25;
        bucket.servedPerSecond = 1500;
        bucket.runFor(2 * SECOND);
        assertThat(reads.failed).isPositive();
        bucket.servedPerSecond = Double.MAX_VALUE;
        bucket.runFor(4 * SECOND);

        bucket.measure(3 * SECOND, reads);
        assertThat(reads.failedShare()).isZero();
    }

    /** The process still has time for 1.6 times its usual load. Its longest stalls fail calls by themselves, so this counts eight runs together. */
    @ParameterizedTest
    @CsvSource({"20,0.02", "40,0.1"})
    void aProcessThatLosesOverHalfOfItsTimeStopsRefusingOnceASurgeIsOver(int pauseMillis, double mostFailed) {
        double failed = 0;
        for (int seed = 1; seed <= 8; seed++) {
            SimulatedBucket store = new SimulatedBucket(seed);
            Node starved = store.new Node();
            starved.host.workNanos = 40_000;
            Load reads = store.new Load(List.of(starved), WALLET, 1000, 1, 1, 1);
            store.runFor(5 * SECOND);

            starved.host.loseTime(0.57, pauseMillis * MILLI);
            reads.perSecond = 5000;
            store.runFor(2 * SECOND);
            assertThat(reads.failed).isPositive();
            reads.perSecond = 1500;
            store.runFor(5 * SECOND);

            store.measure(5 * SECOND, reads);
            failed += reads.failedShare() / 8;
        }
        assertThat(failed).isLessThan(mostFailed);
    }

    @Test
    void aLoadThatRisesByHalfIsAdmittedAtOnceThoughTwoOfEightAddressesLoseOverHalfOfTheirTime() {
        Stream.generate(() -> bucket.new Host()).limit(8).forEach(bucket.addresses::add);
        Load reads = bucket.new Load(List.of(node), WALLET, 1000, 1, 1, 1);
        bucket.runFor(5 * SECOND);

        bucket.addresses.subList(0, 2).forEach(address -> address.loseTime(0.58, 50 * MILLI));
        reads.perSecond = 1500;
        bucket.measure(5 * SECOND, reads);

        assertThat(reads.failed).isZero();
        assertThat(reads.p99Millis()).isLessThan(200);
    }

    @Test
    void aStoreThatFailsEveryRequestGetsFewMoreThanWereAsked() {
        bucket.strayErrors = 1;
        Load reads = bucket.new Load(List.of(node), WALLET, 500, 1, 1);

        bucket.runFor(20 * SECOND);

        assertThat(bucket.requests).isLessThan(reads.failed + 600);
    }

    @Test
    void aStoreThatThrottlesEveryRequestAtOnceGetsFewAndTheLimitReopensWithoutLoad() {
        bucket.strayThrottles = 1;
        bucket.medianNanos = MILLI / 10;
        Load reads = bucket.new Load(List.of(node), WALLET, 2000, 1, 1);
        bucket.runFor(2 * SECOND);
        bucket.measure(5 * SECOND);
        assertThat(bucket.requests).isBetween(50L, 400L);

        reads.perSecond = 1e-6;
        bucket.runFor(10 * SECOND);

        assertThat(placesTaken()).isEqualTo(36);
    }

    @Test
    void throttledChoresLowerTheLimitOfQueriesAndUseUpTheirRetries() {
        bucket.strayThrottles = 1;
        node.keepMakingChores(100 * MILLI);
        bucket.runFor(10 * SECOND);

        var reads = Stream.generate(() -> node.read(WALLET)).limit(50).toList();
        long before = bucket.requests;
        bucket.runFor(0);
        assertThat(bucket.requests - before).isEqualTo(2);

        bucket.runFor(100 * MILLI);
        assertThat(reads.getFirst()).isCompletedExceptionally();
    }

    @ParameterizedTest
    @CsvSource({"50,32,32", "600,150,210", "5000,1024,1024"})
    void theLimitFollowsWhatTheArchiveAnswers(int perSecond, int least, int most) {
        Load reads = bucket.new Load(List.of(node), WALLET, perSecond, 1, 1);
        bucket.runFor(5 * SECOND);

        bucket.stalls = 1;
        var _ = node.readAll(WALLET, 1000);
        reads.perSecond = 1e-6;
        bucket.runFor(0);

        assertThat(bucket.underWay).isBetween(least, most + most / 10);
    }

    @Test
    void aSuddenLoadOnAPromptArchiveIsCarriedWithinASecond() {
        Load reads = bucket.new Load(List.of(node), WALLET, 5000, 1, 1);
        bucket.runFor(SECOND);
        assertThat(reads.failed).isZero();

        bucket.measure(SECOND, reads);
        assertThat(reads.p99Millis()).isLessThan(110);
    }

    @Test
    void anArchiveThatTurnsSlowSoonHasFewReadsUnderWay() {
        var _ = bucket.new Load(List.of(node), WALLET, 2000, 1, 1);
        bucket.runFor(3 * SECOND);

        node.patienceNanos = 2 * SECOND;
        bucket.medianNanos = 600 * MILLI;
        bucket.spread = 0;
        bucket.runFor(15 * SECOND);

        assertThat(bucket.underWay).isEqualTo(32);
    }

    @Test
    void aClientWhoseReadsHoldEveryPlaceKeepsNoOtherWaiting() {
        bucket.medianNanos = 350 * MILLI;
        bucket.spread = 0;
        Load crawl = bucket.new Load(List.of(node), CRAWLER, 250, 1, 25);
        Load lookUps = bucket.new Load(List.of(node), WALLET, 2, 1, 1);
        bucket.runFor(5 * SECOND);

        bucket.measure(20 * SECOND, crawl, lookUps);

        assertThat(crawl.failedShare()).isGreaterThan(0.9);
        assertThat(lookUps.failed).isZero();
        assertThat(lookUps.p99Millis()).isEqualTo(350);
    }

    @Test
    void everyReadOfAHungStoreEndsByItsDeadlineAndOnlyThoseNeverSentAreCalledBusy() {
        bucket.stalls = 1;
        var reads = IntStream.range(0, 40)
                .mapToObj(call -> node.read(WALLET, SECOND + call))
                .toList();

        bucket.runFor(SECOND + 40);

        assertThat(reads.stream().map(CompletableFuture::exceptionNow))
                .allMatch(ArchiveAwayException.class::isInstance)
                .filteredOn(ArchiveBusyException.class::isInstance)
                .hasSize(8);
    }

    @Test
    void cancelledReadsThatWaitAreNeverSent() {
        bucket.spread = 0;
        var reads = Stream.generate(() -> node.read(WALLET)).limit(20_000).toList();
        bucket.runFor(MILLI);

        reads.forEach(read -> read.cancel(false));
        bucket.runFor(SECOND);

        assertThat(bucket.requests).isEqualTo(32);
        assertThat(placesTaken()).isEqualTo(36);
    }

    /** By two clients at once, so with the reserve. */
    private long placesTaken() {
        bucket.stalls = 1;
        var _ = node.readAll(WALLET, 1000);
        var _ = node.readAll(CRAWLER, 1000);
        bucket.measure(0);
        return bucket.requests;
    }
}
