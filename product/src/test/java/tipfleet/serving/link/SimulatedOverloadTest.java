package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tipfleet.serving.link.SimulatedOverload.Replica;
import tipfleet.serving.link.SimulatedOverload.Request;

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
