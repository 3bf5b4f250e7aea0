package tipfleet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.query.TestServer.eventually;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.store.DamagedDataException;

/** A warm-up is a nicety: it never stops a replica, keeps it waiting past the budget, or leaks a pin. */
class WarmUpTest {
    private final ListSnapshot snapshot = new ListSnapshot(List.of(Sample.A7, Sample.A8, Sample.A9));

    @Test
    void slowWarmUpIsLeftBehindWithAPinOfItsOwn() {
        snapshot.readTime = Duration.ofSeconds(2);

        warmUpAndRelease(Duration.ofSeconds(1));

        assertThat(snapshot.pins).hasPositiveValue();
        snapshot.readTime = Duration.ZERO;
        eventually().untilAsserted(() -> assertThat(snapshot.pins).hasValue(0));
    }

    @Test
    void failedWarmUpEndsQuietly() {
        snapshot.failure = new DamagedDataException("planted", null);

        warmUpAndRelease(Duration.ofSeconds(60));

        assertThat(snapshot.pins).hasValue(0);
    }

    private void warmUpAndRelease(Duration budget) {
        snapshot.tryRetain();
        try (snapshot) {
            QueryServer.warmUp(snapshot, budget);
        }
    }
}
