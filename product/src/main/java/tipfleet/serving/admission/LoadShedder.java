package tipfleet.serving.admission;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides which turns to refuse when too many connections are waiting to answer them all in time. A round is one turn
 * for each connection that was waiting when it began, so its length is about how long the last of them waited.
 *
 * <p>Each stretch of the allowed delay that a round runs for is a strike, and a round that ends in time clears them.
 * Several strikes are overload. A pause, however long, is only one.
 *
 * <p>A refusal still costs a read and a write, about half of an answer, so refusing every late request would leave
 * little time for answers. Refusals therefore get a fixed share of the time, and the rest are answered late,
 * unless that would be over a second late.
 */
public final class LoadShedder {
    private static final int STRIKES_BEFORE_REFUSING = 4;
    private static final int REFUSING_PERCENT = 5;
    private static final long LATEST_ANSWER_NANOS = Duration.ofSeconds(1).toNanos();

    private final long delayNanos;
    private final LongSupplier clock;
    private int strikes;

    private boolean running;
    private long startNanos;
    private long waitedNanos;
    private long struckNanos;
    private long refusingNanos;
    private boolean refusing;

    public LoadShedder(Duration queueDelay, LongSupplier nanoClock) {
        delayNanos = queueDelay.toNanos();
        clock = nanoClock;
    }

    public boolean isRunning() {
        return running;
    }

    /** Begins a turn, and with it a round if none is running. Returns whether to refuse it. */
    public boolean refusesNext() {
        if (running) {
            endTurn();
        } else {
            running = true;
            startNanos = clock.getAsLong();
            waitedNanos = 0;
            struckNanos = 0;
            refusingNanos = 0;
        }
        refusing = strikes == STRIKES_BEFORE_REFUSING
                && waitedNanos > delayNanos
                && (refusingNanos * 100 < waitedNanos * REFUSING_PERCENT || waitedNanos > LATEST_ANSWER_NANOS);
        return refusing;
    }

    /** Ends the round that is running. */
    public void end() {
        endTurn();
        running = false;
        if (waitedNanos <= delayNanos) {
            strikes = 0;
        }
    }

    private void endTurn() {
        long turnNanos = clock.getAsLong() - startNanos - waitedNanos;
        waitedNanos += turnNanos;
        refusingNanos += refusing ? turnNanos : 0;
        if (waitedNanos - struckNanos > delayNanos) {
            struckNanos = waitedNanos;
            strikes = Math.min(strikes + 1, STRIKES_BEFORE_REFUSING);
        }
    }
}
