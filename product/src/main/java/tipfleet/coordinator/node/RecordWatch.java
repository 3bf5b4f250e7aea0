package tipfleet.coordinator.node;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.os.MonotonicClock;

/** Tells an operator's call when what it has committed is as safe as a served tip. Safe for any thread. */
final class RecordWatch {
    private long term;
    private long asked;
    private long written;
    private long synced;

    synchronized void asked(long inTerm, long number) {
        if (inTerm != term) {
            term = inTerm;
            written = 0;
            synced = 0;
        }
        asked = number;
    }

    synchronized void written(long inTerm, long number) {
        if (inTerm == term) {
            written = Math.max(written, number);
            notifyAll();
        }
    }

    synchronized void syncedEverywhere(long inTerm, long number) {
        if (inTerm == term) {
            synced = Math.max(synced, number);
        }
    }

    /** Waits for the last record that was asked for. Returns whether the archive has it, or else every node's disk has its state. */
    synchronized boolean awaitLast(Duration patience) throws InterruptedException {
        long inTerm = term;
        long number = asked;
        long deadline = MonotonicClock.nanos() + patience.toNanos();
        while (term == inTerm && written < number && MonotonicClock.nanos() < deadline) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - MonotonicClock.nanos());
        }
        return term == inTerm && Math.max(written, synced) >= number;
    }
}
