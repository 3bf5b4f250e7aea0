package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator's leave to restore. Owned by the log's thread.
 *
 * <p>One that is refused ends before {@code tipfleet restore} reports that, after 15 s. The operator then copies objects or restarts
 * replicas, and a restore that went ahead meanwhile would give up whatever was absent just then.
 */
final class RestorePermit {
    private static final long VALID_NANOS = SECONDS.toNanos(60);

    /** Long enough for a second try, since a replica may only have been late to link. */
    private static final long VALID_IF_REFUSED_NANOS = SECONDS.toNanos(12);

    private final LongSupplier nanos;
    private long grantedAtNanos;
    private boolean granted;
    private boolean forClone;
    private @Nullable String refusal;

    RestorePermit(LongSupplier nanos) {
        this.nanos = nanos;
    }

    void grant(boolean clone) {
        forClone = clone;
        granted = true;
        grantedAtNanos = nanos.getAsLong();
        refusal = null;
    }

    void refuse(String reason) {
        refusal = reason;
    }

    void end() {
        granted = false;
        refusal = null;
    }

    boolean isValid() {
        return granted && nanos.getAsLong() - grantedAtNanos < (refusal == null ? VALID_NANOS : VALID_IF_REFUSED_NANOS);
    }

    boolean isForClone() {
        return forClone;
    }

    Optional<String> refusal() {
        return Optional.ofNullable(refusal);
    }
}
