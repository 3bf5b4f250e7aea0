package tipfleet.storage.archive;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Why one attempt at a request has failed, which decides whether and when it is repeated. */
enum Setback {
    /** Another attempt would fail too. */
    FINAL(1, 0),

    /** A stray error, or an answer that broke off. */
    PASSING(3, 20),

    /** The store asks for fewer requests. Sealing a segment takes up to 1,000, and with a third throttled, 1 in 60,000 of them then fails. */
    THROTTLED(10, 80);

    private static final int LONGEST_PAUSE_MILLIS = 640;

    private final int attempts;
    private final int firstPauseMillis;

    Setback(int attempts, int firstPauseMillis) {
        this.attempts = attempts;
        this.firstPauseMillis = firstPauseMillis;
    }

    boolean allowsAnother(int attemptsMade) {
        return attemptsMade < attempts;
    }

    /** A random time up to a bound, which doubles with each attempt. */
    long pauseNanos(int attemptsMade, RandomGenerator random) {
        long bound = Math.min(LONGEST_PAUSE_MILLIS, (long) firstPauseMillis << (attemptsMade - 1));
        return (long) (random.nextDouble() * TimeUnit.MILLISECONDS.toNanos(bound));
    }
}
