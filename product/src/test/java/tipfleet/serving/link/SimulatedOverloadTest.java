package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tipfleet.serving.link.SimulatedOverload.Replica;
import tipfleet.serving.link.SimulatedOverload.Request;
import tipfleet.testing.KnownIssue;

class SimulatedOverloadTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void threeTimesTheCapacityLeavesItInUseAndWaitsAreSoonNormalAgain(long seed) {
        var fleet = new SimulatedOverload(seed);
        double capacity = fleet.capacity();
        fleet.run(3, 0.6 * capacity);

        List<Request> surge = fleet.run(15, 3 * capacity);
        fleet.run(5, 0.6 * capacity);
        List<Request> later = fleet.run(3, 0.6 * capacity);
        fleet.run(2, 0);

        assertCopes(surge, 15 * capacity);
        assertNormal(later);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void replicasThatTurnFiveTimesSlowerGetOnlyWhatTheyCanAnswer(long seed) {
        var fleet = new SimulatedOverload(seed);
        double usual = 0.7 * fleet.capacity();
        List<Replica> cold = fleet.replicas.subList(0, Math.round(0.6f * fleet.replicas.size()));
        fleet.run(3, usual);

        cold.forEach(replica -> replica.speed /= 5);
        double left = Math.min(usual, fleet.capacity());
        List<Request> meanwhile = fleet.run(15, usual);
        cold.forEach(replica -> replica.speed *= 5);
        fleet.run(5, usual);
        List<Request> later = fleet.run(3, usual);
        fleet.run(2, 0);

        assertCopes(meanwhile, 15 * left);
        assertNormal(later);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void coldReplicasWithTheLinksOfALargeFleetGetOnlyWhatTheyCanAnswer(long seed) {
        var fleet = new SimulatedOverload(seed, 64, 65);
        double usual = 0.6 * fleet.capacity();

        fleet.replicas.forEach(replica -> replica.speed /= 3);
        double cold = fleet.capacity();
        List<Request> meanwhile = fleet.run(15, 3 * cold);
        fleet.replicas.forEach(replica -> replica.speed *= 3);
        fleet.run(5, usual);
        List<Request> later = fleet.run(3, usual);
        fleet.run(2, 0);

        assertCopes(meanwhile, 15 * cold);
        assertNormal(later);
    }

    @ParameterizedTest
    @CsvSource({"12,0,330", "90,0,260", "90,0.33,135", "200,0,185"})
    void aSmallHostLeavesItsOverloadThoughClientsAskAgain(int links, double importShare, int usual) {
        for (long seed = 0; seed < 3; seed++) {
            assertThat(medianWaitAfterASurge(new SimulatedSmallHost(seed, links, importShare), usual))
                    .isLessThan(100);
        }
    }

    /** One call on each link is already more than 250 ms of work. */
    @ParameterizedTest
    @CsvSource({"90,310", "200,230"})
    void aBusierOneLeavesItToo(int links, int usual) {
        long waitMillis = medianWaitAfterASurge(new SimulatedSmallHost(0, links, 0), usual);

        KnownIssue.shows(() -> assertThat(waitMillis).isLessThan(100));
    }

    /** From 30 s after it, at a load that was carried calmly before. */
    private static long medianWaitAfterASurge(SimulatedSmallHost host, int usual) {
        host.run(1, 0);
        var calm = host.run(10, usual);
        host.run(5, 3 * usual);
        host.run(30, usual);
        var later = host.run(10, usual);
        host.run(5, 0);
        assertThat(medianWait(calm)).as("before the surge").isLessThan(150);
        return medianWait(later);
    }

    private static long medianWait(List<SimulatedSmallHost.Request> requests) {
        return requests.stream()
                .mapToLong(request -> request.waitMillis)
                .sorted()
                .toArray()[requests.size() / 2];
    }

    private static void assertCopes(List<Request> requests, double capacitySeconds) {
        int timelyWork = requests.stream()
                .filter(request -> request.answered && request.waitMillis <= 1000)
                .mapToInt(Request::work)
                .sum();
        assertThat(timelyWork / (1000 * capacitySeconds)).isGreaterThan(0.9);
        assertThat(requests.stream()
                        .mapToInt(request -> request.waitMillis)
                        .max()
                        .orElseThrow())
                .as("the longest wait for an answer or a refusal")
                .isLessThan(2000);
    }

    private static void assertNormal(List<Request> requests) {
        assertThat(requests.stream()
                        .filter(request -> !request.answered || request.waitMillis > 300)
                        .count())
                .isZero();
    }
}
