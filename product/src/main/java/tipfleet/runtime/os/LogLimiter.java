package tipfleet.runtime.os;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Lets a message that others can provoke into the log once in each period. */
public final class LogLimiter {
    private final long periodNanos;
    private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());

    public LogLimiter(Duration period) {
        periodNanos = period.toNanos();
    }

    public boolean allows() {
        long now = System.nanoTime();
        long next = nextNanos.get();
        return now - next >= 0 && nextNanos.compareAndSet(next, now + periodNanos);
    }
}
