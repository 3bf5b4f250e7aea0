package tipfleet.protocol.poll;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MergerCountTest {
    private final MergerCount count = new MergerCount();

    @Test
    void linksOfLostGatewaysDoNotStartMergingWhenTheirSuccessorsArrive() {
        assertThat(neededBy(53, 0)).isZero();
        assertThat(neededBy(53, 16)).isZero();
    }

    @Test
    void mergingGoesOnWhileManyFrontsAreLinkedThoughFewPollTheNode() {
        assertThat(neededBy(69, 0)).isEqualTo(9);
        assertThat(neededBy(0, 400)).isEqualTo(20);
        assertThat(neededBy(0, Mergers.MOST_UNMERGED)).isZero();
    }

    private int neededBy(int polling, int silent) {
        long[] heardAt = new long[polling + silent];
        Arrays.fill(heardAt, 0, polling, MergerCount.LATELY);
        return count.update(heardAt, MergerCount.LATELY);
    }
}
