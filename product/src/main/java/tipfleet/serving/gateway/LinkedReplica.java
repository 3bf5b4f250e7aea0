package tipfleet.serving.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.CallQueue;
import tipfleet.serving.link.CallLink;
import tipfleet.serving.link.WindowSizer;

/** A replica as its gateway sees it: its link, its place in the fleet, and the calls that wait for room in its window. Pure. */
final class LinkedReplica {
    /** How long a replica that has refused is second choice. */
    static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The same if it has answered nothing meanwhile. One call in that time finds out whether it has recovered. */
    private static final long FAULT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** On one small core, a new process is several times slower for about this long, until its code is compiled. */
    static final long WARMING_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** With a window's work on top, a call that has waited this long is answered just as its client asks again, at 250 ms. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Up to four times the capacity, no client then holds its connection for a second only to be refused. */
    private static final int EARLY_REFUSALS = 3;

    /** A call that waits for room. */
    interface Waiter extends CallQueue.Entry {
        /** It may be sent to that replica now, unless that has stopped serving. */
        void leftQueue(LinkedReplica to, long nowNanos);
    }

    final CallLink link;
    final long createdNanos;

    // The pool sets these at each check.
    int cell;
    boolean near = true;
    boolean leftToOthers;

    @Nullable
    String zone;

    private final CallQueue<Waiter> waiting = new CallQueue<>(LONG_WAIT_NANOS, EARLY_REFUSALS);
    private long restsUntilNanos;
    private long faultyUntilNanos;
    private long answeredNanos;
    private long unreadyNanos;

    /** The link's delay when the replica was last heard. */
    private long lastDelayNanos;

    /** @param dial opens the link, which runs its argument whenever its room or status may have changed */
    LinkedReplica(Function<Runnable, CallLink> dial, LongSupplier clock) {
        createdNanos = clock.getAsLong();
        restsUntilNanos = createdNanos;
        faultyUntilNanos = createdNanos;
        answeredNanos = createdNanos;
        unreadyNanos = createdNanos;
        link = dial.apply(() -> heard(clock.getAsLong()));
    }

    /** Whether the replica is ready, and has not been silent for so long that it counts as dead. */
    boolean isServing(long nowNanos) {
        return link.isReady() && !isSilent(nowNanos);
    }

    boolean isSilent(long nowNanos) {
        return link.silenceNanos(nowNanos) >= CallLink.DEAD_SILENCE_NANOS;
    }

    /**
     * Whether it has been silent for that long, and for twice what its last frame took. Load lengthens frames one after another, and so is not
     * taken for a stall, though the median of all calls follows only slowly.
     */
    boolean hasStalled(long leastNanos, long nowNanos) {
        return link.silenceNanos(nowNanos) >= Math.max(leastNanos, 2 * lastDelayNanos);
    }

    /** Whether a call may be sent now. If not, {@link #enqueue} it. */
    boolean hasRoom() {
        return waiting.isEmpty() && windowIsOpen();
    }

    /** Whether its queue has been long for a while. */
    boolean isOverloaded() {
        return waiting.isOverloaded();
    }

    /**
     * Estimates how long a new call would wait. Every replica's window holds the same time of work, so a slow or cold replica's calls
     * count for more. A far or stalled one has a longer delay, and one that rests counts as a window fuller than it is.
     */
    long waitNanos(long nowNanos) {
        int calls = link.unsettled() + waiting.size();
        long restNanos = nowNanos - restsUntilNanos < 0 || isFaulty(nowNanos) ? WindowSizer.WORK_NANOS : 0;
        return link.delayNanos(nowNanos) + calls * WindowSizer.WORK_NANOS / link.window() + restNanos;
    }

    /** Whether it has only lately become ready, and so may be cold, or busy catching up. */
    boolean isWarming(long nowNanos) {
        return nowNanos - unreadyNanos < WARMING_NANOS;
    }

    void answered(long nowNanos) {
        answeredNanos = nowNanos;
        faultyUntilNanos = nowNanos;
    }

    /** Notes that it has refused a call which another replica then answered. A call that all refuse says nothing about any of them. */
    void rest(long askedNanos, long nowNanos) {
        restsUntilNanos = nowNanos + REST_NANOS;
        faultyUntilNanos = askedNanos - answeredNanos >= 0 ? nowNanos + FAULT_NANOS : faultyUntilNanos;
    }

    /** Whether it seems to refuse everything. */
    boolean isFaulty(long nowNanos) {
        return nowNanos - faultyUntilNanos < 0;
    }

    int queued() {
        return waiting.size();
    }

    void enqueue(Waiter waiter, long nowNanos) {
        waiting.add(waiter, nowNanos);
    }

    /** Gives the next waiting call to another replica, which has room. */
    void passOneTo(LinkedReplica other, long nowNanos) {
        waiting.next().leftQueue(other, nowNanos);
    }

    /** Keeps the link's health known, and refuses the calls that have waited too long. Call it every few milliseconds. */
    void check(long nowNanos) {
        link.check(nowNanos);
        unreadyNanos = link.isReady() ? unreadyNanos : nowNanos;
        release(nowNanos);
        waiting.expire(nowNanos);
    }

    private void heard(long nowNanos) {
        lastDelayNanos = link.delayNanos(nowNanos);
        release(nowNanos);
    }

    private void release(long nowNanos) {
        while (!waiting.isEmpty() && (windowIsOpen() || !isServing(nowNanos))) {
            passOneTo(this, nowNanos);
        }
    }

    private boolean windowIsOpen() {
        return link.unsettled() < link.window();
    }
}
