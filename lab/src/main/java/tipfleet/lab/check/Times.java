package tipfleet.lab.check;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** The checker counts in microseconds, and prints moments in UTC. */
final class Times {
    static final long MILLISECOND = 1000;
    static final long SECOND = 1000 * MILLISECOND;

    private static final DateTimeFormatter MOMENT =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private Times() {}

    static String moment(long micros) {
        return MOMENT.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    static String span(long micros) {
        return Math.abs(micros) < SECOND
                ? String.format(Locale.ROOT, "%.1f ms", (double) micros / MILLISECOND)
                : String.format(Locale.ROOT, "%.2f s", (double) micros / SECOND);
    }
}
