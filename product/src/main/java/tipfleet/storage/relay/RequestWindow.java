package tipfleet.storage.relay;

/**
 * How many chunks one source may owe. Too few leave a long link idle; too many only queue, and every queue delays a
 * chunk again at each hop. So the window grows while chunks come about as quickly as they ever did, and shrinks when
 * they take longer.
 */
final class RequestWindow {
    static final int CATCH_UP_WINDOW = 8;
    private static final int MAX_WINDOW = 16;
    private static final int MIN_WINDOW = 2;
    private static final double QUEUEING_FACTOR = 1.5;

    private double window = MIN_WINDOW;
    private long quickestNanos = Long.MAX_VALUE / 2;
    private long delayNanos;

    void delivered(long tookNanos) {
        // The record fades, so that a link that has become slower for good is measured afresh.
        quickestNanos = Math.min(tookNanos, quickestNanos + quickestNanos / 256);
        delayNanos += (tookNanos - delayNanos) / 4;
        window =
                Math.clamp(window + (tookNanos < QUEUEING_FACTOR * quickestNanos ? 0.5 : -0.5), MIN_WINDOW, MAX_WINDOW);
    }

    int window() {
        return (int) window;
    }

    /** The recent time from request to chunk. */
    long delayNanos() {
        return delayNanos;
    }
}
