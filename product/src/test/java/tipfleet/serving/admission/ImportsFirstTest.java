package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.QueryShare.Lacks;

class ImportsFirstTest {
    private final EventLoopGroup loops = Transport.eventLoops("saturated", 1);
    private final EventLoop loop = loops.next();
    private volatile double cores = 1;
    private final AtomicLong skippedNanos = new AtomicLong();
    private final ImportsFirst importsFirst =
            new ImportsFirst(() -> cores, () -> true, List.of(loop), () -> System.nanoTime() + skippedNanos.get());

    @AfterEach
    void stop() {
        Transport.stop(loops);
    }

    @Test
    void saturatedLoopKeepsToItsShareWhileTheReplicaIsLateAndOnlyThen() throws Exception {
        Thread thread = loop.submit(Thread::currentThread).get();
        loop.scheduleWithFixedDelay(ImportsFirstTest::work, 0, 1, TimeUnit.NANOSECONDS);

        importsFirst.setLacking(head(1));
        await().pollInterval(Duration.ofMillis(1)).until(() -> thread.getState() == Thread.State.TIMED_WAITING);

        assertThat(shareOf(thread)).isLessThan(QueryShare.USUAL_SHARE + 0.1);
        importsFirst.setLacking(Lacks.NONE);
        loop.submit(() -> {}).get();
        long sleeps = sleepsOf(thread);
        shareOf(thread);
        assertThat(sleepsOf(thread)).isEqualTo(sleeps);
    }

    @Test
    void saturatedLoopGivesWayBeforeTheGraceForAChosenBlockEndsAndNotForLong() throws Exception {
        Thread thread = loop.submit(Thread::currentThread).get();
        loop.scheduleWithFixedDelay(ImportsFirstTest::work, 0, 1, TimeUnit.NANOSECONDS);

        importsFirst.setLacking(new Lacks(true, List.of(), List.of()));

        assertThat(shareOf(thread)).isLessThan(0.4);
        loop.submit(() -> {}).get();
        long sleeps = sleepsOf(thread);
        shareOf(thread);
        assertThat(sleepsOf(thread)).isEqualTo(sleeps);
    }

    @Test
    void overloadedLoopGivesWayToAnOrdinaryBlockAtOnce() throws Exception {
        Thread thread = loop.submit(Thread::currentThread).get();
        Runnable slice = () -> {
            importsFirst.overloaded(System.nanoTime());
            importsFirst.pay();
            work();
        };
        loop.scheduleWithFixedDelay(slice, 0, 1, TimeUnit.NANOSECONDS);

        importsFirst.setLacking(head(1));

        assertThat(shareOf(thread)).isLessThan(QueryShare.USUAL_SHARE + 0.2);
    }

    @Test
    void shareIsOfTheQuotaAndEndsWhileNoBlockCanBeHad() throws Exception {
        cores = 0.25;
        Thread thread = loop.submit(Thread::currentThread).get();
        loop.scheduleWithFixedDelay(ImportsFirstTest::work, 0, 1, TimeUnit.NANOSECONDS);

        importsFirst.setLacking(head(1));
        await().until(() -> sleeps(thread));
        assertThat(shareOf(thread)).isLessThan(cores * QueryShare.USUAL_SHARE + 0.1);

        skippedNanos.addAndGet(TimeUnit.SECONDS.toNanos(30));
        await().until(() -> !sleeps(thread));

        importsFirst.setLacking(head(2));
        await().until(() -> sleeps(thread));
    }

    @Test
    void loopThatGoesOnToAnotherReplicaSleepsNoMore() throws Exception {
        Thread thread = loop.submit(Thread::currentThread).get();
        loop.scheduleWithFixedDelay(ImportsFirstTest::work, 0, 1, TimeUnit.NANOSECONDS);
        importsFirst.setLacking(head(1));
        await().until(() -> sleeps(thread));

        importsFirst.close();
        importsFirst.setLacking(new Lacks(true, List.of(), List.of()));

        loop.submit(() -> {}).get();
        assertThat(sleeps(thread)).isFalse();
    }

    private static Lacks head(int block) {
        return new Lacks(false, List.of(), List.of(new Hash(block, 0, 0, 0)));
    }

    private static boolean sleeps(Thread thread) throws InterruptedException {
        long before = sleepsOf(thread);
        shareOf(thread);
        return sleepsOf(thread) > before;
    }

    private static long sleepsOf(Thread thread) {
        return ManagementFactory.getThreadMXBean()
                .getThreadInfo(thread.threadId())
                .getWaitedCount();
    }

    private static double shareOf(Thread thread) throws InterruptedException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = System.nanoTime();
        long usedNanos = threads.getThreadCpuTime(thread.threadId());
        Thread.sleep(500);
        return (double) (threads.getThreadCpuTime(thread.threadId()) - usedNanos) / (System.nanoTime() - startNanos);
    }

    private static void work() {
        for (long end = System.nanoTime() + 1_000_000; System.nanoTime() < end; ) {
            Thread.onSpinWait();
        }
    }
}
