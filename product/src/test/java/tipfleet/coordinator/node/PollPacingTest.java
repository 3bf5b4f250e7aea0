package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollPacingTest {
    private final PollPacing pacing = new PollPacing();
    private long cpuNanos;

    @ParameterizedTest
    @CsvSource({"50, 0, 50", "20, 400, 60", "0, 1000, 60", "50, 1000, 10"})
    void busyFrontsTakeABoundedShareOfTheCoreWhateverAPollCosts(int gateways, int replicas, long microsAPoll) {
        double share = 0;
        for (int window = 0; window < 20; window++) {
            long spent = 1_000 * microsAPoll * (poll(pacing.gateways, gateways) + poll(pacing.replicas, replicas));
            share = spent / (double) PollPacing.WINDOW;
            pacing.endWindow(cpuNanos += spent);
        }

        assertThat(share).isBetween(0.35, 0.65);
    }

    @Test
    void replicasThatAreAskedDirectlyDoNotSlowTheGateways() {
        for (int window = 0; window < 20; window++) {
            pacing.endWindow(cpuNanos += 50_000 * (poll(pacing.gateways, 4) + poll(pacing.replicas, 400)));
        }

        assertThat(pacing.gateways.spacingNanos()).isLessThan(MILLISECOND);
        assertThat(pacing.replicas.spacingNanos()).isGreaterThan(40 * MILLISECOND);
    }

    /** Each front polls as often as it may for one window. Returns the number of polls. */
    private static long poll(PollPacing.Fronts kind, int fronts) {
        long each = Math.round(PollPacing.WINDOW / (double) Math.max(MILLISECOND, kind.spacingNanos()));
        for (int front = 0; front < fronts; front++) {
            long window = -1;
            for (int poll = 0; poll < Math.max(1, each); poll++) {
                window = kind.count(window);
            }
        }
        return Math.max(1, each) * fronts;
    }
}
