package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.shard.Cells;
import tipfleet.serving.gateway.SimulatedFleet.Request;

/** Runs the product's routing, hedging, queues, windows and slots in a {@link SimulatedFleet}. {@code -Dseeds=N} sets the number of runs. */
@ParameterizedClass
@MethodSource("seeds")
class SimulatedOverloadTest {
    /** Of the capacity. Packets and the imports' bursts bring a replica's core to about 85%. */
    private static final double USUAL = 0.6;

    private final long seed;

    SimulatedOverloadTest(long seed) {
        this.seed = seed;
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 6", "1, 90"})
    void threeTimesTheCapacityGetsTimelyAnswersAndPromptRefusalsAndCalmReturns(int zones, int gatewaysEach) {
        assertCopesWithASurge(new SimulatedFleet(seed, zones, 8, gatewaysEach));
    }

    @Test
    void aFleetOfUnequalReplicasCopesWithThreeTimesItsCapacity() {
        var random = new SplittableRandom(seed);
        var fleet = new SimulatedFleet(seed, 1, random.nextInt(5, 9), random.nextInt(1, 9));
        fleet.replicas.forEach(replica -> replica.speed = random.nextDouble(0.5, 1.5));

        assertCopesWithASurge(fleet);
    }

    @Test
    void hubThatSeldomGetsToItsTimersStillRefusesWithinTwoSeconds() {
        var fleet = new SimulatedFleet(seed, 1, 8, 1);
        fleet.sweepNanos = 300_000_000;
        fleet.archiveNanos = 10_000_000_000L;

        List<Request> requests = fleet.run(3, 100);
        fleet.run(5, 0);

        assertThat(requests.stream()
                        .mapToLong(request -> request.refusalMillis)
                        .max()
                        .orElseThrow())
                .isBetween(1000L, 2000L);
    }

    private static void assertCopesWithASurge(SimulatedFleet fleet) {
        double capacity = fleet.capacity();
        fleet.run(2, USUAL * capacity);
        long callsBefore = sum(fleet.replicas, replica -> replica.calls);

        List<Request> surge = fleet.run(10, 3 * capacity);
        fleet.run(4, USUAL * capacity);
        List<Request> later = runToItsEnd(fleet, 2, USUAL * capacity);

        assertThat(surge.stream().filter(request -> request.tryMillis <= 300).count() / (10 * capacity))
                .as("answers within 300 ms that were still needed, over the capacity")
                .isGreaterThan(0.8);
        assertThat(surge).allMatch(request -> request.openTries == 0 && request.refusalMillis < 2000);
        assertThat(sum(fleet.replicas, replica -> replica.callsFromOtherZones))
                .as("calls that left their cell")
                .isLessThan((sum(fleet.replicas, replica -> replica.calls) - callsBefore) / 100);
        assertCalm(later);
    }

    @Test
    void aFleetThatHasJustStartedKeepsItsCallsInTheirCellsThroughAnOverload() {
        var fleet = new SimulatedFleet(seed, 2, 8, 2);
        fleet.replicas.forEach(SimulatedReplica::pause);
        fleet.run(4, 0);
        fleet.replicas.forEach(SimulatedReplica::resume);
        fleet.run(2, 1.2 * fleet.capacity());
        long before = sum(fleet.replicas, replica -> replica.callsFromOtherZones);

        List<Request> later = fleet.run(2, 1.2 * fleet.capacity());

        assertThat(sum(fleet.replicas, replica -> replica.callsFromOtherZones) - before)
                .isLessThan(later.size() / 100);
    }

    @Test
    void noReplicaGetsCallsFromManyMoreThanTwelveOfNinetyGateways() {
        var fleet = new SimulatedFleet(seed, 1, 16, 90);

        fleet.run(2, 0.3 * fleet.capacity());

        long mean = sum(fleet.replicas, replica -> replica.calls) / fleet.replicas.size();
        for (SimulatedReplica replica : fleet.replicas) {
            assertThat(fleet.gateways.stream().map(gateway -> gateway.links.get(replica.id)))
                    .filteredOn(link -> link.sentCalls + link.searches > 5)
                    .hasSizeBetween(Cells.MOST_GATEWAYS - 1, Cells.MOST_GATEWAYS + 1);
            assertThat(replica.calls).isBetween(mean * 2 / 3, mean * 3 / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.3})
    void aSlowReplicaInTenIsLeftWithLessWork(double speed) {
        var fleet = new SimulatedFleet(seed, 2, 10, 6);
        double usual = 0.55 * fleet.capacity();
        List<SimulatedReplica> slow = fleet.replicas.subList(0, 2);
        slow.forEach(replica -> replica.speed = speed);
        fleet.run(2, usual);

        assertCalm(runToItsEnd(fleet, 4, usual));
        assertThat(sum(slow, replica -> replica.calls))
                .as("an equal part would be a tenth")
                .isLessThan(sum(fleet.replicas, replica -> replica.calls) / 20);
    }

    @Test
    void replicasThatTurnFiveTimesSlowerGetOnlyWhatTheyCanAnswer() {
        var fleet = new SimulatedFleet(seed, 1, 10, 6);
        double usual = USUAL * fleet.capacity();
        List<SimulatedReplica> slow = fleet.replicas.subList(0, 6);
        fleet.run(2, usual);

        // Imports take a quarter of a core, so this leaves a fifth of the capacity.
        slow.forEach(replica -> replica.speed = 0.4);
        double left = fleet.capacity();
        List<Request> meanwhile = fleet.run(10, usual);
        slow.forEach(replica -> replica.speed = 1);
        fleet.run(4, usual);
        List<Request> later = runToItsEnd(fleet, 2, usual);

        assertThat(meanwhile.stream().filter(Request::isAnswered).count() / (10 * left))
                .isGreaterThan(0.8);
        assertThat(meanwhile).allMatch(request -> request.openTries == 0 && request.refusalMillis < 2000);
        assertCalm(later);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void callsOnTheLinksOfAZoneThatFallsSilentAreAnsweredWithin250Milliseconds(boolean canHedge) {
        var fleet = new SimulatedFleet(seed, 3, 8, 6);
        double usual = 0.3 * fleet.capacity();
        fleet.run(2.9, usual);
        List<Request> onLinks = fleet.run(0.1, usual);

        fleet.inZone("a").forEach(SimulatedReplica::pause);
        if (!canHedge) {
            fleet.gateways.forEach(gateway -> {
                for (int i = 0; i < 10_000; i++) {
                    gateway.forwarder.budget.pay();
                }
            });
        }
        List<Request> after = runToItsEnd(fleet, 1, usual);

        assertThat(after).allMatch(request -> request.waitMillis <= 250);
        assertThat(onLinks)
                .as("some had waited for the archive before the loss")
                .allMatch(request -> request.waitMillis <= 300 && request.refusals == 0);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.4})
    void aZoneThatReturnsIsSoonCalmThoughItIsCold(double speed) {
        var fleet = new SimulatedFleet(seed, 3, 8, 6);
        double usual = 0.35 * fleet.capacity();
        fleet.run(1, usual);
        fleet.inZone("a").forEach(SimulatedReplica::pause);
        fleet.gateways.forEach(gateway -> gateway.inUse = !gateway.zone.equals("a"));
        List<Request> away = fleet.run(4, usual);

        fleet.inZone("a").forEach(replica -> replica.speed = speed);
        fleet.inZone("a").forEach(SimulatedReplica::resume);
        fleet.gateways.forEach(gateway -> gateway.inUse = true);
        fleet.run(2, usual);

        assertCalm(runToItsEnd(fleet, 2, usual));
        assertCalm(away);
    }

    @Test
    void callsThatWaitAtASlowReplicaMoveToThoseThatGetRoom() {
        var fleet = new SimulatedFleet(seed, 1, 8, 1);
        fleet.run(2.6, 0.3 * fleet.capacity());
        List<Request> burst = fleet.run(0.01, 15 * fleet.capacity());

        fleet.replicas.getFirst().speed = 0.01;
        fleet.run(2, 0);

        assertThat(burst).allMatch(request -> request.isAnswered() && request.refusals == 0);
    }

    @Test
    void aZoneThatRefusesEverythingCostsFewRetries() {
        var fleet = new SimulatedFleet(seed, 3, 8, 6);
        double usual = 0.3 * fleet.capacity();
        fleet.inZone("a").forEach(replica -> replica.damaged = true);
        fleet.run(2, usual);
        long retriesBefore = sum(fleet.gateways, gateway -> gateway.forwarder.retries.sum());

        List<Request> requests = runToItsEnd(fleet, 3, usual);

        assertCalm(requests);
        assertThat(sum(fleet.gateways, gateway -> gateway.forwarder.retries.sum()) - retriesBefore)
                .isLessThan(requests.size() / 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void needsThatTheGatewayMeetsSlowlyOrFailsAreNotBroughtToItAgain(boolean fail) {
        var fleet = new SimulatedFleet(seed, 2, 8, 2);
        fleet.archiveNanos = 600_000_000;
        fleet.needsFail = fail;

        List<Request> requests = runToItsEnd(fleet, 2, 0.1 * fleet.capacity());

        assertThat(requests).allMatch(request -> request.openTries == 0);
        assertThat(sum(fleet.replicas, replica -> replica.calls))
                .isLessThan(sum(requests, request -> request.tries) * 101 / 100);
    }

    @Test
    void aCallIsRetriedIfItsReplicaFailsNeedsThatTheGatewayLeftToIt() {
        var fleet = new SimulatedFleet(seed, 2, 8, 2);
        fleet.replicas.getFirst().cutOff = true;

        assertCalm(runToItsEnd(fleet, 2, 0.1 * fleet.capacity()));
        assertThat(sum(fleet.gateways, gateway -> gateway.forwarder.retries.sum()))
                .isPositive();
    }

    @Test
    void aStallIsHedgedButLoadIsNot() {
        var fleet = new SimulatedFleet(seed, 2, 8, 6);
        double light = 0.2 * fleet.capacity();
        List<Request> rising = fleet.run(3, light);
        rising.addAll(fleet.run(4, USUAL * fleet.capacity()));
        assertThat(sum(fleet.gateways, gateway -> gateway.forwarder.hedges.sum()))
                .isLessThan(rising.size() / 100);
        fleet.run(2, light);

        fleet.replicas.getFirst().pause();
        fleet.after(140_000_000, fleet.replicas.getFirst()::resume);

        assertThat(runToItsEnd(fleet, 0.2, light)).allMatch(request -> request.waitMillis < 100);
    }

    private static List<Request> runToItsEnd(SimulatedFleet fleet, double seconds, double perSecond) {
        List<Request> requests = fleet.run(seconds, perSecond);
        fleet.run(2, 0);
        return requests;
    }

    private static void assertCalm(List<Request> requests) {
        long[] waits = requests.stream()
                .mapToLong(request -> request.waitMillis)
                .sorted()
                .toArray();
        assertThat(waits[waits.length * 99 / 100]).as("the p99").isLessThan(300);
        assertThat(requests).allMatch(request -> request.isAnswered() && request.refusals == 0);
    }

    private static <T> long sum(List<T> some, ToLongFunction<T> count) {
        return some.stream().mapToLong(count).sum();
    }
}
