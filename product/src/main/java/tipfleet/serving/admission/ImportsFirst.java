package tipfleet.serving.admission;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.runtime.os.Headroom;
import tipfleet.serving.admission.QueryShare.Asked;

/**
 * Keeps queries from making a replica so late with a block that it is benched. Any thread may use it.
 *
 * <p>Clients that saturate the core leave imports under half of it, and less if many threads are runnable.
 * Then a fork of seven blocks can take longer than the fleet waits. A thread cannot raise its
 * priority without privileges. So query threads sleep instead, for as long as it takes to keep them to their {@link QueryShare}.
 * Below that share they lose nothing. A loop that sleeps also gets fewer packets, since its gateways wait for their receipts.
 */
public final class ImportsFirst implements AutoCloseable {
    /** How often a loop pays for the time that it has used, and the most that queries may save up. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A loop that is within its share need not be woken so often. */
    private static final long IDLE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A thread's processor time when it last paid, and the spell of lacking in which it did. */
    private record Paid(long spell, long processorNanos) {}

    private static final ThreadLocal<@Nullable Paid> PAID = new ThreadLocal<>();

    /** Numbers the spells of all replicas, since a loop may go from one to the next. */
    private static final AtomicLong SPELLS = new AtomicLong();

    private final DoubleSupplier cores;
    private final BooleanSupplier busy;
    private final LongSupplier clock;
    private final Collection<EventLoop> loops;
    private final AtomicLong paidUntilNanos;
    private volatile QueryShare limits;
    private volatile long overloadedUntilNanos;
    private volatile boolean direct = true;

    /** Changes with what is lacking, which ends the loops' timers and their debts. */
    private volatile long spell;

    private boolean closed;

    /**
     * @param cores what the process can get, which may be a part of one
     * @param loops the query loops, as they come to exist
     */
    public ImportsFirst(DoubleSupplier cores, Collection<EventLoop> loops, LongSupplier clock) {
        this(cores, Headroom::isBusyNow, loops, clock);
    }

    ImportsFirst(DoubleSupplier cores, BooleanSupplier busy, Collection<EventLoop> loops, LongSupplier clock) {
        this.cores = cores;
        this.busy = busy;
        this.loops = loops;
        this.clock = clock;
        overloadedUntilNanos = clock.getAsLong();
        paidUntilNanos = new AtomicLong(overloadedUntilNanos);
        limits = QueryShare.UNLIMITED;
    }

    /** Says what the replica lacks. Call it at every change, and at least every second. */
    public synchronized void setLacking(QueryShare.Lacks lacks) {
        if (closed) {
            return;
        }
        long nowNanos = clock.getAsLong();
        QueryShare before = limits;
        limits = before.after(lacks, nowNanos);
        if (!lacks.equals(before.lacks())
                || limits.backlog().steps() != before.backlog().steps()) {
            long begun = SPELLS.incrementAndGet();
            spell = begun;
            paidUntilNanos.set(nowNanos);
            loops.forEach(loop -> payLater(loop, begun, 0));
        }
    }

    /**
     * For the next second, queries give way as soon as anything is lacking. They leave no idle time, so the import takes its time
     * from them sooner or later.
     */
    public void overloaded(long nowNanos) {
        overloadedUntilNanos = nowNanos + Timing.SECOND;
    }

    /** Says of one call in many whether a client sent it directly, or else a gateway. That stands for all until the next sample. */
    public void sampled(boolean isDirect) {
        if (direct != isDirect) {
            direct = isDirect;
        }
    }

    /** While the replica is late, sleeps for what the calling thread has used beyond the queries' share. Says whether it slept. */
    public boolean pay() {
        if (limits.lacks().isEmpty() || Thread.currentThread().isVirtual()) {
            return false;
        }
        long nowNanos = clock.getAsLong();
        double share = limits.at(nowNanos, asked(nowNanos), busy);
        Paid before = PAID.get();
        Paid now = share < 1 ? new Paid(spell, THREADS.getCurrentThreadCpuTime()) : null;
        PAID.set(now);
        return before != null
                && now != null
                && before.spell() == now.spell()
                && sleepFor(now.processorNanos() - before.processorNanos(), share, now.spell());
    }

    /** Ends all limits for good. The loops may go on to serve another replica, as after a rewind. */
    @Override
    public synchronized void close() {
        setLacking(QueryShare.Lacks.NONE);
        closed = true;
    }

    private Asked asked(long nowNanos) {
        return nowNanos - overloadedUntilNanos < 0
                ? Asked.BEYOND_CAPACITY
                : direct ? Asked.DIRECTLY : Asked.BY_GATEWAYS;
    }

    private boolean sleepFor(long usedNanos, double share, long ofSpell) {
        long nowNanos = clock.getAsLong();
        long costNanos = (long) (usedNanos / share / cores.getAsDouble());
        long untilNanos = paidUntilNanos.updateAndGet(
                until -> Math.max(until, nowNanos - Math.max(STEP_NANOS, usedNanos)) + costNanos);
        for (long left = untilNanos - nowNanos; left > 0 && spell == ofSpell; left = untilNanos - clock.getAsLong()) {
            LockSupport.parkNanos(Math.min(left, STEP_NANOS));
        }
        return untilNanos > nowNanos;
    }

    /** Has the loop pay for all of its work, not only for queries, once a limit can be in force. */
    private void payLater(EventLoop loop, long ofSpell, long leastNanos) {
        long nowNanos = clock.getAsLong();
        long untilLimitNanos = limits.nanosUntilLimit(asked(nowNanos), nowNanos);
        if (spell == ofSpell && untilLimitNanos != QueryShare.NEVER && !loop.isShuttingDown()) {
            loop.schedule(
                    () -> payLater(loop, ofSpell, spell == ofSpell && pay() ? STEP_NANOS : IDLE_STEP_NANOS),
                    Math.max(leastNanos, untilLimitNanos),
                    TimeUnit.NANOSECONDS);
        }
    }
}
