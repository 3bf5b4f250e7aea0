package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
    @Test
    void itReachesTheCodeThatMovesTheTip() {
        assertThat(LeaderWarmUp.run()).isGreaterThanOrEqualTo(20);
    }
}
