package tipfleet.storage.build;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergeDelayTest {
    private long now;
    private final MergeDelay delay = new MergeDelay(() -> now);

    @Test
    void aQuietMomentEarnsOnlyAMomentsDelay() {
        assertThat(secondsPutOff(600, false)).isEqualTo(299);
        assertThat(secondsPutOff(5, true)).isZero();

        assertThat(secondsPutOff(600, false)).isEqualTo(4);
    }

    @Test
    void eachPeakAfterAQuietSpellIsWaitedOut() {
        for (int peak = 0; peak < 3; peak++) {
            assertThat(secondsPutOff(200, false)).isEqualTo(200);
            assertThat(secondsPutOff(200, true)).isZero();
        }
    }

    private int secondsPutOff(int seconds, boolean hasTime) {
        int putOff = 0;
        for (int i = 0; i < seconds; i++) {
            now += 1_000_000_000;
            putOff += delay.putsOff(hasTime) ? 1 : 0;
        }
        return putOff;
    }
}
