package tipfleet.lab.load;

import java.time.Duration;

/**
 * How long a client waits.
 *
 * @param hedge after this, the replica leaves the rotation and another is asked too; the first answer counts
 * @param attempt after this, an attempt's connection is closed
 * @param request this long after it was scheduled, a request has failed
 */
public record ClientDeadlines(Duration hedge, Duration attempt, Duration request) {
    private static final Duration LONGEST = Duration.ofMinutes(10);

    public static final ClientDeadlines STANDARD =
            new ClientDeadlines(Duration.ofMillis(100), Duration.ofSeconds(3), Duration.ofSeconds(5));

    public ClientDeadlines {
        if (!hedge.isPositive() || hedge.compareTo(attempt) > 0 || hedge.compareTo(request) > 0) {
            throw new IllegalArgumentException("the time before hedging must be above 0, and within both timeouts");
        }
        if (attempt.compareTo(LONGEST) > 0 || request.compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException("a timeout may be 10 minutes at most");
        }
    }
}
