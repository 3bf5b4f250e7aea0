package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void itReachesTheCodeThatMovesTheTip() {
        assertThat(Rehearsal.run()).isGreaterThanOrEqualTo(20);
    }
}
