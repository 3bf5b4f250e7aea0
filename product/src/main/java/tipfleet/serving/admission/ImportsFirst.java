package tipfleet.serving.admission;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/**
 * Keeps queries from making a replica so late with a block that it is benched. Any thread may use it.
 *
 * <p>Clients that saturate the core leave imports under half of it, and less if many threads are runnable.
 * Then a fork of seven blocks can take longer than the fleet waits. A thread cannot raise its
 * priority without privileges. So query threads sleep instead, for as long as it takes to keep them to a share of the cores.
 * Below that share they lose nothing.
 */
public final class ImportsFirst {
    /** What a replica may lack, the most urgent first. Each limits the queries over a stretch of the time that it lasts. */
    public enum Lack {
        /**
         * The block that the leader has chosen, since the other replicas hold it. It benches this one up to 0.4 s later, and
         * refusals must then be prompt.
         */
        TIP(0.15, 30 * Timing.MILLISECOND, 500 * Timing.MILLISECOND),

        /** A staged block, or one below the head. A fork's blocks come in a burst, and the lateness with each adds up. */
        BRANCH(0.4, 50 * Timing.MILLISECOND, 30 * Timing.SECOND),

        /** The ledger's newest block, as every replica does for a while. If nothing is stored in 30 s, the block is lost or the disk full, and queries are not the cause. */
        HEAD(0.4, Timing.SECOND, 30 * Timing.SECOND);

        final double share;
        private final long fromNanos;
        private final long untilNanos;

        Lack(double share, long fromNanos, long untilNanos) {
            this.share = share;
            this.fromNanos = fromNanos;
            this.untilNanos = untilNanos;
        }
    }

    /** How often a loop pays for the time that it has used, and the most that queries may save up. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A loop that is within its share need not be woken so often. */
    private static final long IDLE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** With more blocks missing, each may be stored quickly, and the ledger still be faster. */
    private static final int MOST_OF_A_FORK = 8;

    /** A backlog that shrinks by a block this often will end, so the rest of the time is the queries'. */
    private static final long SLOWEST_GAIN_NANOS = 5 * Timing.SECOND;

    /** A backlog's blocks are stored two at a time, which takes a small machine over two seconds. */
    private static final long BACKLOG_STALL_NANOS = 3 * Timing.SECOND;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** What a thread has paid for. */
    private record Paid(Spell spell, long processorNanos) {}

    private static final ThreadLocal<@Nullable Paid> PAID = new ThreadLocal<>();

    private final DoubleSupplier cores;
    private final LongSupplier clock;
    private final Collection<EventLoop> loops;
    private final Map<Lack, Spell> spells = new ConcurrentSkipListMap<>();
    private volatile long overloadedUntilNanos;
    private long heldOrder;
    private volatile List<Hash> missing = List.of();

    /** When one of those was last stored, or they began to be missed. */
    private volatile long gainedNanos;

    /** The same for only the oldest. If that one is lost, later ones are still stored. */
    private volatile long oldestGainedNanos;

    /** The most blocks that were missing since none was, and when that was reached. */
    private volatile int mostMissing;

    private volatile long mostMissingNanos;

    /**
     * @param cores what the process can get, which may be a part of one
     * @param loops the query loops, as they come to exist
     */
    public ImportsFirst(DoubleSupplier cores, Collection<EventLoop> loops, LongSupplier clock) {
        this.clock = clock;
        overloadedUntilNanos = clock.getAsLong();
        this.cores = cores;
        this.loops = loops;
    }

    /** Says the order of the newest block that is held. While that grows, a lasting lack of the head goes on limiting queries. */
    public synchronized void setHeld(long order) {
        if (order != heldOrder) {
            heldOrder = order;
            spells.computeIfPresent(Lack.HEAD, (_, spell) -> spell.isOver() ? null : spell);
        }
    }

    public synchronized void setLacking(Lack lack, boolean lacking) {
        Spell present = spells.get(lack);
        if (present != null && !lacking) {
            present.ended = true;
            spells.remove(lack);
        } else if (present == null && lacking) {
            Spell begun = new Spell(lack);
            spells.put(lack, begun);
            loops.forEach(loop -> begun.payLater(loop, lack.fromNanos));
        }
    }

    /**
     * For the next second, queries give way as soon as anything is lacking. They leave no idle time, so the import takes its time
     * from them sooner or later.
     */
    public void overloaded(long nowNanos) {
        overloadedUntilNanos = nowNanos + Timing.SECOND;
    }

    /** Says which blocks of the head's branch are not stored, oldest first. Nothing waits for a staged one, and it may never come. */
    public synchronized void setMissing(List<Hash> blocks) {
        if (missing.isEmpty() || !Set.copyOf(blocks).containsAll(missing)) {
            gainedNanos = clock.getAsLong();
        }
        if (missing.isEmpty() || !blocks.contains(missing.getFirst())) {
            oldestGainedNanos = clock.getAsLong();
        }
        if (blocks.isEmpty() || blocks.size() > mostMissing) {
            mostMissing = blocks.size();
            mostMissingNanos = clock.getAsLong();
        }
        missing = blocks;
    }

    /** A fork's blocks take seconds on any small machine, so their age alone does not make a replica late. */
    public ImportState state() {
        Spell tip = spells.get(Lack.TIP);
        Spell head = spells.get(Lack.HEAD);
        long nowNanos = clock.getAsLong();
        long stalledNanos = nowNanos - gainedNanos;
        if (missing.isEmpty() || nowNanos - oldestGainedNanos >= Lack.HEAD.untilNanos) {
            return ImportState.CURRENT;
        }
        boolean slow = isBacklogShrinking(nowNanos)
                ? stalledNanos >= BACKLOG_STALL_NANOS
                : stalledNanos >= Lack.HEAD.fromNanos
                        || (missing.size() > MOST_OF_A_FORK && head != null && head.isInForce());
        return slow || (tip != null && tip.isInForce()) ? ImportState.LATE : ImportState.GAINING;
    }

    /** One block fewer is no sign of that, since the ledger's next may be due. */
    private boolean isBacklogShrinking(long nowNanos) {
        int gained = mostMissing - missing.size();
        return mostMissing > MOST_OF_A_FORK && gained > 1 + (nowNanos - mostMissingNanos) / SLOWEST_GAIN_NANOS;
    }

    /** While the replica is late, sleeps for what the calling thread has used beyond the queries' share. Says whether it slept. */
    public boolean pay() {
        Spell spell = inForce();
        if (spell == null || Thread.currentThread().isVirtual()) {
            return false;
        }
        Paid before = PAID.get();
        long usedNanos = THREADS.getCurrentThreadCpuTime();
        PAID.set(new Paid(spell, usedNanos));
        return before != null && before.spell().equals(spell) && spell.sleepFor(usedNanos - before.processorNanos());
    }

    private @Nullable Spell inForce() {
        for (Spell spell : spells.values()) {
            if (spell.isInForce()) {
                return spell;
            }
        }
        return null;
    }

    private final class Spell {
        private final Lack lack;
        private final long beganNanos = clock.getAsLong();
        private final AtomicLong paidUntilNanos = new AtomicLong(beganNanos);
        private volatile boolean ended;

        Spell(Lack lack) {
            this.lack = lack;
        }

        boolean isInForce() {
            long nowNanos = clock.getAsLong();
            return (nowNanos - beganNanos >= lack.fromNanos || nowNanos - overloadedUntilNanos < 0) && !isOver();
        }

        boolean isOver() {
            return ended || clock.getAsLong() - beganNanos >= lack.untilNanos;
        }

        /** A debt ends with the spell. */
        boolean sleepFor(long usedNanos) {
            long nowNanos = clock.getAsLong();
            long costNanos = (long) (usedNanos / lack.share / cores.getAsDouble());
            long untilNanos = paidUntilNanos.updateAndGet(
                    paid -> Math.max(paid, nowNanos - Math.max(STEP_NANOS, usedNanos)) + costNanos);
            for (long left = untilNanos - nowNanos; left > 0 && !isOver(); left = untilNanos - clock.getAsLong()) {
                LockSupport.parkNanos(Math.min(left, STEP_NANOS));
            }
            return untilNanos > nowNanos;
        }

        void payLater(EventLoop loop, long delayNanos) {
            if (!isOver() && !loop.isShuttingDown()) {
                loop.schedule(
                        () -> payLater(loop, pay() ? STEP_NANOS : IDLE_STEP_NANOS), delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }
}
