package tipfleet.query;

import java.time.Duration;
import java.util.function.IntConsumer;

/**
 * Gives waiting connections their turns, and decides which to refuse when there are too many to answer in time.
 *
 * <p>A round's length is how long its last request waited. One long round is a pause; several in a row are overload.
 * A refusal still costs a read and a write, about a third of an answer, so refusing every late request would leave
 * little time for answers. Refusals therefore get a fixed share of the time, and the rest are answered late.
 */
final class Rounds {
    private static final int LATE_ROUNDS_BEFORE_REFUSING = 2;
    private static final int REFUSING_PERCENT = 10;

    private final long delayNanos;
    private int lateRounds;

    Rounds(Duration queueDelay) {
        delayNanos = queueDelay.toNanos();
    }

    /** Calls {@code answer} or {@code refuse} for each of {@code count} turns, in order. */
    void run(int count, IntConsumer answer, IntConsumer refuse) {
        long startNanos = System.nanoTime();
        long refusingNanos = 0;
        boolean overloaded = lateRounds == LATE_ROUNDS_BEFORE_REFUSING;
        for (int turn = 0; turn < count; turn++) {
            long waitedNanos = overloaded ? System.nanoTime() - startNanos : 0;
            if (waitedNanos > delayNanos && refusingNanos * 100 < waitedNanos * REFUSING_PERCENT) {
                refuse.accept(turn);
                refusingNanos += System.nanoTime() - startNanos - waitedNanos;
            } else {
                answer.accept(turn);
            }
        }
        boolean late = System.nanoTime() - startNanos > delayNanos;
        lateRounds = late ? Math.min(lateRounds + 1, LATE_ROUNDS_BEFORE_REFUSING) : 0;
    }
}
