package tipfleet.lab.record;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;

/**
 * The time in records: microseconds since 1970, read from the wall clock once and then counted by the monotonic clock.
 * So the order of two times from one process is exact, even if the wall clock is stepped.
 */
public final class RecordClock {
    /** Tells this process's times from others', which compare only within their clock errors. */
    static final String ID = UUID.randomUUID().toString();

    @SuppressWarnings("TimeInStaticInitializer") // Any moment will do, if both clocks are read at it.
    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long ORIGIN_NANOS = System.nanoTime();

    private RecordClock() {}

    public static long nowMicros() {
        return micros(System.nanoTime());
    }

    /** Converts a reading of {@link System#nanoTime}. */
    public static long micros(long nanoTime) {
        return ORIGIN_MICROS + Math.floorDiv(nanoTime - ORIGIN_NANOS, 1000);
    }
}
