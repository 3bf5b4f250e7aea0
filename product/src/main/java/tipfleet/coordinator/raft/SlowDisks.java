package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A member says nothing while it syncs, so a fixed wait for it would let slow disks spoil every founding. */
final class SlowDisks {
    /** A member stores a start number, a claim, a seed and a vote. */
    private static final int SYNCS_IN_A_FOUNDING = 4;

    /** A longer sync was a hang, and says nothing of the next. */
    private static final long SLOWEST_SYNC_NANOS = SECONDS.toNanos(5);

    private SlowDisks() {}

    static long stretch(long waitNanos, long syncNanos) {
        return waitNanos + SYNCS_IN_A_FOUNDING * Math.min(syncNanos, SLOWEST_SYNC_NANOS);
    }
}
