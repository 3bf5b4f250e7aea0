package tipfleet.storage.relay;

/**
 * Paces the old blocks that one source sends. Live chunks are never delayed, but they are charged, so old blocks get
 * nothing while a live one passes through and at most the rate otherwise. Pure.
 */
final class Throttle {
    /** About a quarter of a core. A replica that rebuilds draws on several sources. */
    static final long BYTES_PER_SECOND = 64_000_000;

    private static final long MAX_CREDIT_NANOS = 5_000_000;
    private static final long MAX_DEBT_NANOS = 50_000_000;

    private final Credit credit;

    Throttle(long nowNanos) {
        credit = new Credit(MAX_CREDIT_NANOS, MAX_DEBT_NANOS, nowNanos);
    }

    void charge(int bytes, long nowNanos) {
        credit.spend(bytes * 1_000_000_000L / BYTES_PER_SECOND, nowNanos);
    }

    /** How long the next old chunk must wait. */
    long waitNanos(long nowNanos) {
        return Math.max(0, -credit.balanceNanos(nowNanos));
    }
}
