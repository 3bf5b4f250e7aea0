package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.testing.KnownIssue;

class SmallHostTest {
    @ParameterizedTest
    @CsvSource({"6,0,900", "6,0.33,330", "12,0,330", "12,0,900", "90,0,260", "90,0,310"})
    void smallHostLeavesItsOverloadThoughClientsAskAgain(int links, double importShare, int usual) {
        for (long seed = 0; seed < 3; seed++) {
            var host = new SimulatedHost(seed, links);
            if (importShare > 0) {
                host.offerBlocks(importShare);
            }
            host.run(2, 0);
            assertCalm(host, usual, "at first");

            host.run(10, 3 * usual);
            host.answeredAfterMillis.clear();
            host.run(5, 3 * usual);
            assertThat(host.answeredAfterMillis.stream()
                            .filter(millis -> millis < 250)
                            .count())
                    .as("answers in a surge that came before their clients asked again")
                    .isGreaterThan(host.answeredAfterMillis.size() / 2);
            host.run(10, usual);
            assertCalm(host, usual, "10 s after a surge");

            host.stall(4);
            host.run(4 + 10, usual);
            assertCalm(host, usual, "10 s after a stall");
        }
    }

    /** Gateways that each list only a part of the fleet can make so many, since nothing counts or slices them. */
    @ParameterizedTest
    @CsvSource({
        "90,0.33,135",
        "90,0.33,190",
        "200,0,185",
        "200,0,230",
        "200,0,280",
        "400,0,185",
        "400,0,230",
        "400,0,280",
        "400,0.33,170"
    })
    void smallHostWithVeryManyLinksStaysTimelyToo(int links, double importShare, int usual) {
        KnownIssue.shows(() -> smallHostLeavesItsOverloadThoughClientsAskAgain(links, importShare, usual));
    }

    @ParameterizedTest
    @CsvSource({"3,0.65", "6,0.33", "12,0.65", "90,0.33", "90,0.65", "400,0.33"})
    void surgeLeavesImportsTheirTime(int links, double importShare) {
        for (long seed = 0; seed < 3; seed++) {
            var host = new SimulatedHost(seed, links);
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
            assertThat(host.mostMissing).isLessThanOrEqualTo(4);
            assertThat(host.answeredAfterMillis.size() / 30.0)
                    .as("answers a second, where a whole core gives 530 with two packets a call")
                    .isGreaterThan(0.6 * 530 * (1 - importShare));
        }
    }

    /** The host is about three quarters busy before the burst. */
    @Test
    void forksBurstDelaysNoCallUntilItsClientAsksAgain() {
        var host = new SimulatedHost(0, 6);
        host.offerBlocks(0.15);
        host.run(10, 450);

        host.offerBurst(6, 0.15);

        assertCalm(host, 450, "during the burst");
        host.run(10, 450);
        assertThat(host.missingBlocks()).isLessThanOrEqualTo(1);
    }

    @Test
    void packetsStopGrowingWithTheLoad() {
        var host = new SimulatedHost(0, 6);
        for (int rate : new int[] {500, 1000, 3000}) {
            host.run(5, rate);
            host.packets = 0;

            host.run(5, rate);

            assertThat(host.packets).as("packets in 5 s").isLessThanOrEqualTo(5100);
        }
    }

    /** A replica that is 0.4 s later than the others is benched. An idle one stores each of these blocks in 1.3 s. */
    @Test
    void surgeLeavesAReplicaWithinTheGraceOfItsIdlePeers() {
        var host = new SimulatedHost(0, 6);
        host.offerBlocks(0.65);
        host.run(9, 0);

        host.run(10, 1500);

        long latestMillis = IntStream.range(0, host.storedMillis.size())
                .mapToLong(block -> host.storedMillis.get(block) - 2000L * block)
                .max()
                .orElseThrow();
        KnownIssue.shows(() -> assertThat(latestMillis).isLessThan(1300 + 400));
    }

    private static void assertCalm(SimulatedHost host, int usual, String when) {
        var requests = host.run(10, usual);
        host.run(5, usual);
        long[] waits = requests.stream()
                .mapToLong(request -> request.waitMillis)
                .sorted()
                .toArray();
        assertThat(waits[waits.length / 2]).as("the median wait " + when).isLessThan(100);
        assertThat(waits[waits.length * 99 / 100]).as("the p99 " + when).isLessThan(250);
    }
}
