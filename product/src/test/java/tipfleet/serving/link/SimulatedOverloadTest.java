package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

    /** The loads are up to two thirds of what the core could carry. From 90 links on, one call on each is over 150 ms of work. */
    @ParameterizedTest
    @CsvSource({
        "12,0,330",
        "90,0,260",
        "90,0,310",
        "90,0.33,135",
        "90,0.33,190",
        "200,0,185",
        "200,0,230",
        "200,0,280",
        "400,0,185",
        "400,0,230",
        "400,0,280"
    })
    void aSmallHostLeavesItsOverloadThoughClientsAskAgain(int links, double importShare, int usual) {
        for (long seed = 0; seed < 3; seed++) {
            var host = new SimulatedSmallHost(seed, links, importShare);
            host.run(1, 0);
            assertCalm(host, usual, "at first");

            host.run(10, 3 * usual);
            host.answeredAfterMillis.clear();
            host.run(5, 3 * usual);
            assertThat(host.answeredAfterMillis.stream()
                            .filter(millis -> millis < 250)
                            .count())
                    .as("answers in a surge that came before their clients asked again")
                    .isGreaterThan(host.answeredAfterMillis.size() / 2);
            host.run(30, usual);
            assertCalm(host, usual, "30 s after a surge");

            host.stall(4);
            host.run(4 + 30, usual);
            assertCalm(host, usual, "30 s after a stall");
        }
    }

    @ParameterizedTest
    @CsvSource({"3,0.65", "12,0.65", "90,0.33", "90,0.65", "400,0.33"})
    void aSurgeLeavesImportsTheirTime(int links, double importShare) {
        for (long seed = 0; seed < 3; seed++) {
            var host = new SimulatedSmallHost(seed, links, 0);
            host.offerBlocks(importShare);
            host.run(9, 50);
            host.answeredAfterMillis.clear();

            host.run(30, 1500);

            for (int i = 1; i < host.storedMillis.size(); i++) {
                assertThat(host.storedMillis.get(i) - host.storedMillis.get(i - 1))
                        .as("the time between two blocks")
                        .isLessThan(4000);
            }
            assertThat(host.missingBlocks()).isLessThanOrEqualTo(2);
            assertThat(host.answeredAfterMillis.size() / 30.0)
                    .as("answers a second, where a whole core gives 530")
                    .isGreaterThan(0.6 * 530 * (1 - importShare));
        }
    }

    @Test
    void aSmallHostWith400LinksAndImportsLeavesItsOverloadToo() {
        KnownIssue.shows(() -> aSmallHostLeavesItsOverloadThoughClientsAskAgain(400, 0.33, 170));
    }

    /** A replica that is 0.4 s later than the others is benched. An idle one stores each of these blocks in 1.3 s. */
    @Test
    void aSurgeLeavesAReplicaWithinTheGraceOfItsIdlePeers() {
        var host = new SimulatedSmallHost(0, 90, 0);
        host.offerBlocks(0.65);
        host.run(9, 0);

        host.run(10, 1500);

        long latestMillis = IntStream.range(0, host.storedMillis.size())
                .mapToLong(block -> host.storedMillis.get(block) - 2000L * block)
                .max()
                .orElseThrow();
        KnownIssue.shows(() -> assertThat(latestMillis).isLessThan(1300 + 400));
    }

    private static void assertCalm(SimulatedSmallHost host, int usual, String when) {
        var requests = host.run(10, usual);
        host.run(5, usual);
        long[] waits = requests.stream()
                .mapToLong(request -> request.waitMillis)
                .sorted()
                .toArray();
        assertThat(waits[waits.length / 2]).as("the median wait " + when).isLessThan(100);
        assertThat(waits[waits.length * 99 / 100]).as("the p99 " + when).isLessThan(250);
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
