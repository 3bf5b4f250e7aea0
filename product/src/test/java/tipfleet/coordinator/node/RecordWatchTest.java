package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class RecordWatchTest {
    private final RecordWatch records = new RecordWatch();

    @Test
    void aCallWaitsForTheArchiveThoughEveryNodeHasItsChange() throws Exception {
        records.asked(1, 2);
        records.written(1, 1);
        records.syncedEverywhere(1, 2);
        FutureTask<Boolean> call = new FutureTask<>(() -> records.awaitLast(Duration.ofHours(1)));
        Thread caller = Thread.ofPlatform().daemon().start(call);
        await().until(() -> caller.getState() == Thread.State.TIMED_WAITING);

        records.asked(1, 3);
        records.written(1, 2);

        assertThat(call.get()).isTrue();
    }

    @Test
    void ifTheArchiveIsLateEveryNodesDiskWillDo() throws InterruptedException {
        records.asked(1, 1);
        assertThat(records.awaitLast(Duration.ZERO)).isFalse();

        records.syncedEverywhere(1, 1);
        assertThat(records.awaitLast(Duration.ZERO)).isTrue();
    }

    @Test
    void anEarlierTermsRecordsDoNotCount() throws InterruptedException {
        records.asked(1, 5);
        records.written(1, 4);
        records.asked(2, 1);
        records.written(1, 5);
        records.syncedEverywhere(1, 5);

        assertThat(records.awaitLast(Duration.ZERO)).isFalse();
    }
}
