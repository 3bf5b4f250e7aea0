package tipfleet.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1_500, 9_000, 20_000, 27_300, 66_000})
    void sixStepsComeCloseToTheCapacityAndNeverOverstateIt(long capacity) {
        var search = new RateSearch(10_000);

        for (int step = 0; step < 6; step++) {
            search.note(search.nextRate(), search.nextRate() <= capacity);
        }

        assertThat(search.best()).isBetween(capacity * 4 / 5, capacity);
    }
}
