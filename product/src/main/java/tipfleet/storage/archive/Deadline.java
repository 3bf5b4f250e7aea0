package tipfleet.storage.archive;

import java.time.Duration;

/** One timeout, shared by several calls in a row. */
public record Deadline(long nanos) {
    public static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos());
    }

    /** At least a millisecond, since a timeout of zero often means none. */
    public Duration left() {
        return Duration.ofNanos(Math.max(nanos - System.nanoTime(), 1_000_000));
    }
}
