package tipfleet.runtime.os;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives a pure state machine the {@link MonotonicClock}'s time with each event, and a tick when it asks for one. */
public final class DeadlineTimer {
    private final ScheduledExecutorService thread;
    private final LongSupplier nextDeadlineNanos;
    private final LongConsumer tick;
    private @Nullable Future<?> timer;
    private long timerNanos;

    /** @param thread runs the ticks */
    public DeadlineTimer(ScheduledExecutorService thread, LongSupplier nextDeadlineNanos, LongConsumer tick) {
        this.thread = thread;
        this.nextDeadlineNanos = nextDeadlineNanos;
        this.tick = tick;
    }

    /** Runs the event now. Events and ticks hold this object's lock, which guards a machine that has no owning thread. */
    public synchronized void run(LongConsumer event) {
        event.accept(MonotonicClock.nanos());
        long deadline = nextDeadlineNanos.getAsLong();
        // The timer is only ever brought forward: one idle tick is cheaper than moving it for each renewal.
        if (timer == null || deadline < timerNanos) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerNanos = deadline;
            timer = thread.schedule(
                    Lifecycle.orCrash(this::expire), deadline - MonotonicClock.nanos(), TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void expire() {
        timer = null;
        run(tick);
    }
}
