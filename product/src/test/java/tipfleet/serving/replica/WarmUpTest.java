package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(9);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** It wraps round during the wait, as {@link System#nanoTime} may. */
    private final AtomicLong nowNanos = new AtomicLong(Long.MAX_VALUE - 5);

    private final SteppedPractice practice = new SteppedPractice();

    @AfterEach
    void letThePracticeEnd() {
        practice.allowed.release(Integer.MAX_VALUE / 2);
    }

    @Test
    void replicaJoinsAfterTwoThousandRoundsWhileThePracticeGoesOn() {
        try (WarmUp warmUp = WarmUp.start(LONGEST_WAIT, () -> practice, nowNanos::get)) {
            practice.finish(1999);
            assertThat(warmUp.isWorthWaitingFor()).isTrue();

            practice.finish(1);
            assertThat(warmUp.isWorthWaitingFor()).isFalse();
            assertThat(practice.closed).isFalse();
        }
    }

    @Test
    void replicaJoinsAfterItsLongestWaitHoweverFewRoundsAreDone() {
        try (WarmUp warmUp = WarmUp.start(LONGEST_WAIT, () -> practice, nowNanos::get)) {
            practice.finish(3);
            assertThat(warmUp.isWorthWaitingFor()).isTrue();

            nowNanos.addAndGet(LONGEST_WAIT.toNanos() - 1);
            assertThat(warmUp.isWorthWaitingFor()).isTrue();

            nowNanos.incrementAndGet();
            assertThat(warmUp.isWorthWaitingFor()).isFalse();
        }
    }

    @Test
    void warmUpThatCannotBeginKeepsNoReplicaOut() {
        WarmUp.Opener failing = () -> {
            throw new IOException("no space left on device");
        };

        try (WarmUp warmUp = WarmUp.start(LONGEST_WAIT, failing, nowNanos::get)) {
            await().atMost(PATIENCE).until(() -> !warmUp.isWorthWaitingFor());
        }
    }

    @Test
    void roundThatFailsEndsTheWarmUpAndClosesThePractice() {
        try (WarmUp warmUp = WarmUp.start(LONGEST_WAIT, () -> practice, nowNanos::get)) {
            practice.finish(10);
            practice.failing = true;
            practice.allowed.release();

            await().atMost(PATIENCE).until(() -> !warmUp.isWorthWaitingFor());
            assertThat(practice.begun).hasValue(11);
            assertThat(practice.closed).isTrue();
        }
    }

    /** Each round waits for the test's leave. */
    private static final class SteppedPractice implements WarmUp.Practice {
        final Semaphore allowed = new Semaphore(0);
        final AtomicInteger begun = new AtomicInteger();
        volatile boolean failing;
        volatile boolean closed;
        private int finished;

        /** Returns once that many more rounds are over and the next has begun. */
        void finish(int rounds) {
            finished += rounds;
            allowed.release(rounds);
            await().atMost(PATIENCE).until(() -> begun.get() == finished + 1);
        }

        @Override
        public void round() {
            begun.incrementAndGet();
            allowed.acquireUninterruptibly();
            if (failing) {
                throw new IllegalStateException("a query was refused");
            }
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
