package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.CallQueue;

/**
 * A gateway's side of one link's {@link LinkWindow}, with the calls that wait for room in it. Pure.
 *
 * @param <T> a waiting call
 */
final class SendQueue<T extends CallQueue.Entry> {
    /** Above the queues that a lost zone leaves for a moment, which must be worked off in order. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Up to four times the capacity, no client then holds its connection for a second only to be refused. */
    private static final int EARLY_REFUSALS = 3;

    /** Full windows make a lag of half this. With more, they hold more work than their replica has measured. */
    private static final double USUAL_LAG_NANOS = 2.0 * WindowSizer.WORK_NANOS;

    final CallQueue<T> waiting = new CallQueue<>(LONG_WAIT_NANOS, EARLY_REFUSALS);

    private LinkWindow window = LinkWindow.UNSET;
    private long size = window.size();
    private int sent;
    private int bestCallsPerSecond;

    /** Calls that are on their way make no queue at the replica, so they come on top of its window. A long lag shrinks it. */
    void set(LinkWindow given, long roundTripNanos, long lagNanos) {
        window = given;
        bestCallsPerSecond = Math.max(bestCallsPerSecond, given.callsPerSecond());
        long offered = given.size() + given.size() * roundTripNanos / WindowSizer.WORK_NANOS;
        double excess = Math.max(1, lagNanos / USUAL_LAG_NANOS);
        size = Math.max(1, (long) (offered / (excess * excess)));
    }

    /** For a replica that sets no window. */
    void assumeUnsettled(int calls) {
        sent = calls;
    }

    /** The connection has ended. */
    void reset() {
        set(LinkWindow.UNSET, 0, 0);
        sent = 0;
        bestCallsPerSecond = 0;
    }

    void sent() {
        sent++;
    }

    boolean hasRoom() {
        return waiting.isEmpty() && unsettled() < size;
    }

    /** Null if no waiting call may be sent now. */
    @Nullable
    T next() {
        return waiting.isEmpty() || unsettled() >= size ? null : waiting.next();
    }

    double load() {
        return (double) (unsettled() + waiting.size()) / size;
    }

    int bestCallsPerSecond() {
        return bestCallsPerSecond;
    }

    private int unsettled() {
        return sent - window.settled();
    }
}
