package tipfleet.query;

import java.time.Duration;
import java.util.function.IntConsumer;

/**
 * Gives waiting connections their turns, and decides which to refuse when there are too many to answer in time.
 *
 * <p>Each stretch of the allowed delay that a round runs for is a strike, and a round that ends in time clears them.
 * Several strikes are overload. A pause, however long, is only one.
 *
 * <p>A refusal still costs a read and a write, about half of an answer, so refusing every late request would leave
 * little time for answers. Refusals therefore get a fixed share of the time, and the rest are answered late.
 */
final class Rounds {
    private static final int STRIKES_BEFORE_REFUSING = 4;
    private static final int REFUSING_PERCENT = 10;

    private final long delayNanos;
    private int strikes;

    Rounds(Duration queueDelay) {
        delayNanos = queueDelay.toNanos();
    }

    /** Calls {@code answer} or {@code refuse} for each of {@code count} turns, in order. */
    void run(int count, IntConsumer answer, IntConsumer refuse) {
        long startNanos = System.nanoTime();
        long waitedNanos = 0;
        long struckNanos = 0;
        long refusingNanos = 0;
        for (int turn = 0; turn < count; turn++) {
            boolean refusing = strikes == STRIKES_BEFORE_REFUSING
                    && waitedNanos > delayNanos
                    && refusingNanos * 100 < waitedNanos * REFUSING_PERCENT;
            (refusing ? refuse : answer).accept(turn);
            long turnNanos = System.nanoTime() - startNanos - waitedNanos;
            waitedNanos += turnNanos;
            refusingNanos += refusing ? turnNanos : 0;
            if (waitedNanos - struckNanos > delayNanos) {
                struckNanos = waitedNanos;
                strikes = Math.min(strikes + 1, STRIKES_BEFORE_REFUSING);
            }
        }
        if (waitedNanos <= delayNanos) {
            strikes = 0;
        }
    }
}
