package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.os.FairTurns;

class WorkersTest {
    private static final int HALF_THE_BACKLOG = 8 << 20;
    private static final InetAddress HOG = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress OTHER = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress THIRD = InetAddress.ofLiteral("127.0.0.3");

    @Test
    void backlogRefusesWhileItIsFullAndHasRoomAgainAfterwards() {
        Workers workers = Workers.threads(2, Thread.ofPlatform().daemon().factory());
        Semaphore work = new Semaphore(0);

        assertThat(workers.offer(HOG, HALF_THE_BACKLOG, work::acquireUninterruptibly))
                .isTrue();
        assertThat(workers.offer(HOG, HALF_THE_BACKLOG, () -> {})).isFalse();
        work.release();

        await().until(() -> workers.offer(HOG, HALF_THE_BACKLOG, () -> {}));
    }

    @Test
    void aClientThatFillsTheThreadsAndTheBacklogHoldsUpNoOther() {
        Workers workers = Workers.threads(2, Thread.ofPlatform().daemon().factory());
        Semaphore work = new Semaphore(0);
        CompletableFuture<Void> done = new CompletableFuture<>();
        int jobs = 0;
        while (workers.offer(HOG, 0, work::acquireUninterruptibly)) {
            jobs++;
        }

        assertThat(workers.offer(OTHER, 0, () -> done.complete(null))).isTrue();
        assertThat(done).succeedsWithin(Duration.ofSeconds(30));
        await().until(() -> work.getQueueLength() == 2);
        work.release(jobs);
    }

    @Test
    void clientsThatWaitTakeTurnsAndAWaitThatEndedTakesNone() throws InterruptedException {
        FairTurns turns = new FairTurns(1);
        List<InetAddress> started = new ArrayList<>();
        List.of(HOG, HOG, HOG, OTHER, OTHER, THIRD).forEach(client -> turns.take(client, () -> started.add(client)));
        assertThat(turns.tryTake(THIRD, Duration.ZERO)).isFalse();
        assertThat(started).containsExactly(HOG, OTHER);

        for (int ended = 0; ended < started.size(); ended++) {
            turns.release(started.get(ended));
        }

        assertThat(started).containsExactly(HOG, OTHER, HOG, OTHER, THIRD, HOG);
        assertThat(turns.tryTake(HOG, Duration.ZERO)).isTrue();
    }
}
