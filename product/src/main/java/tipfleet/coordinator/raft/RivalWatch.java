package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/** Tells when {@linkplain Claimants rivals} that a founder gives way to may have died. Either answer is safe. Owned by the log's thread. */
final class RivalWatch {
    /** Longer than ledgers take between blocks. */
    private static final long SILENCE_NANOS = SECONDS.toNanos(60);

    private @Nullable LogPosition lastRecord;
    private long changedAtNanos;

    boolean seemAlive(LogPosition newestRecord, long nowNanos) {
        if (!newestRecord.equals(lastRecord)) {
            lastRecord = newestRecord;
            changedAtNanos = nowNanos;
        }
        return nowNanos - changedAtNanos < SILENCE_NANOS;
    }
}
