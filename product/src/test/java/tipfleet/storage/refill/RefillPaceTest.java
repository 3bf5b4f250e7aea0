package tipfleet.storage.refill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.storage.refill.RefillPace.Need;

class RefillPaceTest {
    private static final long MB = 1_000_000;

    private final RefillPace pace = new RefillPace();

    @ParameterizedTest
    @ValueSource(longs = {200, 2000})
    void anIdleReplicaSpreadsAnyBacklogOverTheSameTime(long megabytes) {
        assertThat(timeFor(megabytes, 150 * MB, Need.FURTHER_COPY)).isEqualTo(RefillPace.SPREAD);
    }

    @Test
    void aBusyReplicaTakesOnlyWhatItCanSpareAndNeverStops() {
        assertThat(timeFor(2000, 10 * MB, Need.FURTHER_COPY)).hasSeconds(200);
        assertThat(timeFor(2000, 0, Need.FURTHER_COPY)).hasSeconds(1000);
        assertThat(timeFor(2000, 0, Need.FIRST_COPY)).hasSeconds(200);
    }

    @Test
    void partsThatQueriesAreReadingInTheArchiveComeQuicklyHoweverBusyItIs() {
        assertThat(timeFor(40, 0, Need.SEARCHED)).hasSeconds(1);
    }

    @Test
    void replicasThatReturnTogetherGoSlowlyHoweverIdleTheyAreButTakeAtMostAnHour() {
        pace.setAmongMany(true);

        assertThat(timeFor(400, 150 * MB, Need.ESSENTIAL)).hasSeconds(20);
        assertThat(timeFor(4000, 150 * MB, Need.SEARCHED)).hasSeconds(400);
        assertThat(timeFor(360_000, 150 * MB, Need.FIRST_COPY)).hasHours(1);
    }

    @Test
    void theTimeThatADownloadTookCountsAsRest() {
        pace.update(MB, 0, Need.FURTHER_COPY);

        assertThat(pace.restAfter(2 * MB, Duration.ofMillis(300))).hasMillis(700);
        assertThat(pace.restAfter(2 * MB, Duration.ofSeconds(5))).isZero();
    }

    @Test
    void itMakesUpForTheWaitForOneBlockButNotForLonger() {
        pace.update(MB, 0, Need.FURTHER_COPY);

        assertThat(pace.restAfter(2 * MB, Duration.ofSeconds(30))).isZero();
        assertThat(pace.restAfter(MB, Duration.ZERO)).isZero();
        assertThat(pace.restAfter(2 * MB, Duration.ZERO)).hasMillis(500);
    }

    private Duration timeFor(long megabytes, long spareBytesPerSecond, Need need) {
        Duration total = Duration.ZERO;
        for (long missing = megabytes * MB; missing > 0; missing -= MB) {
            pace.update(missing, spareBytesPerSecond, need);
            total = total.plus(pace.restAfter(MB, Duration.ZERO));
        }
        return total;
    }
}
