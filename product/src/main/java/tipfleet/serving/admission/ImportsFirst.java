package tipfleet.serving.admission;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps queries from making a replica so late with a block that it is benched. Any thread may use it.
 *
 * <p>Imports run at a low priority, so that an ordinary block delays no query. But then clients that saturate the core
 * leave them a sixth of it, and a fork of seven blocks takes longer than the fleet waits. A thread cannot raise its
 * priority without privileges. So once the replica has lacked a block for a second, query threads sleep instead, for as
 * long as it takes to keep them to a share of the cores. Below that share they lose nothing.
 */
public final class ImportsFirst {
    static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final double QUERIES_SHARE = 0.4;

    /** How often a loop pays for the time that it has used, and the most that queries may save up. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A loop that is within its share need not be woken so often. */
    private static final long IDLE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NOT_LACKING = Long.MAX_VALUE;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** What a thread has paid for, in one spell of lacking. */
    private record Paid(long spell, long processorNanos) {}

    private static final ThreadLocal<@Nullable Paid> PAID = new ThreadLocal<>();

    private final int cores;
    private final Collection<EventLoop> loops;
    private final AtomicLong paidUntilNanos = new AtomicLong(System.nanoTime());
    private volatile long lackingSinceNanos = NOT_LACKING;

    /** @param loops the query loops, as they come to exist */
    public ImportsFirst(int cores, Collection<EventLoop> loops) {
        this.cores = cores;
        this.loops = loops;
    }

    /** Says whether the replica lacks the ledger's newest block. */
    public synchronized void setLacking(boolean lacking) {
        if (!lacking) {
            lackingSinceNanos = NOT_LACKING;
        } else if (lackingSinceNanos == NOT_LACKING) {
            lackingSinceNanos = System.nanoTime();
            for (EventLoop loop : loops) {
                payLater(loop, lackingSinceNanos, LATE_NANOS);
            }
        }
    }

    /** While the replica is late, sleeps for what the calling thread has used beyond the queries' share. Says whether it slept. */
    public boolean pay() {
        long spell = lackingSinceNanos;
        long nowNanos = System.nanoTime();
        if (spell == NOT_LACKING
                || nowNanos - spell < LATE_NANOS
                || Thread.currentThread().isVirtual()) {
            return false;
        }
        Paid before = PAID.get();
        long usedNanos = THREADS.getCurrentThreadCpuTime();
        PAID.set(new Paid(spell, usedNanos));
        if (before != null && before.spell() == spell) {
            long costNanos = (long) ((usedNanos - before.processorNanos()) / QUERIES_SHARE / cores);
            long untilNanos = paidUntilNanos.updateAndGet(paid ->
                    Math.max(paid, nowNanos - Math.max(STEP_NANOS, usedNanos - before.processorNanos())) + costNanos);
            LockSupport.parkNanos(untilNanos - nowNanos);
            return untilNanos > nowNanos;
        }
        return false;
    }

    private void payLater(EventLoop loop, long spell, long delayNanos) {
        if (lackingSinceNanos == spell && !loop.isShuttingDown()) {
            loop.schedule(
                    () -> payLater(loop, spell, pay() ? STEP_NANOS : IDLE_STEP_NANOS),
                    delayNanos,
                    TimeUnit.NANOSECONDS);
        }
    }
}
