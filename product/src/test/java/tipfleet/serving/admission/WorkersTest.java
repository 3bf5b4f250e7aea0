package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class WorkersTest {
    private static final int HALF_THE_BACKLOG = 8 << 20;

    @Test
    void backlogRefusesWhileItIsFullAndHasRoomAgainAfterwards() {
        Workers workers = Workers.virtualThreads();
        Semaphore work = new Semaphore(0);

        assertThat(workers.offer(HALF_THE_BACKLOG, work::acquireUninterruptibly))
                .isTrue();
        assertThat(workers.offer(HALF_THE_BACKLOG, () -> {})).isFalse();
        work.release();

        await().until(() -> workers.offer(HALF_THE_BACKLOG, () -> {}));
    }
}
