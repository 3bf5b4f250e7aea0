package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DutyCycleTest {
    private final AtomicInteger looks = new AtomicInteger();

    @Test
    void aPacedJobWaitsUntilTheBlockHasArrived() throws Exception {
        workTwoSlices(new DutyCycle(() -> looks.incrementAndGet() < 4), 0.25);

        assertThat(looks).hasValue(4);
    }

    @Test
    void aBlockThatNeverArrivesDoesNotStopTheJob() throws Exception {
        DutyCycle pace = new DutyCycle(() -> looks.incrementAndGet() > 0);
        workTwoSlices(pace, 0.25);
        assertThat(looks.getAndSet(0)).isGreaterThan(4);

        workTwoSlices(pace, 0.25);

        assertThat(looks).as("one look for each later slice, and no wait").hasValue(2);
    }

    @Test
    void aJobThatHasFallenBehindWaitsForNoBlock() throws Exception {
        workTwoSlices(new DutyCycle(() -> looks.incrementAndGet() > 0), 1);

        assertThat(looks).hasValue(0);
    }

    private static void workTwoSlices(DutyCycle pace, double share) throws Exception {
        pace.setShare(share);
        for (int slice = 0; slice < 2; slice++) {
            Thread.sleep(5);
            pace.pause();
        }
    }
}
