package tipfleet.storage.relay;

/**
 * Paces the old blocks that one source sends. Live chunks are never delayed, but they are charged, so old blocks get
 * nothing while a live one passes through, and otherwise only what the source can spare. Pure.
 */
final class Throttle {
    /** About a quarter of a core. A replica that rebuilds draws on several sources. */
    static final long BYTES_PER_SECOND = 64_000_000;

    private static final long MAX_CREDIT_NANOS = 5_000_000;
    private static final long MAX_DEBT_NANOS = 50_000_000;

    private final TimeBudget credit;

    Throttle(long nowNanos) {
        credit = new TimeBudget(MAX_CREDIT_NANOS, MAX_DEBT_NANOS, nowNanos);
    }

    /** With little to spare, the cap on debt still lets a chunk go every 50 ms. */
    void charge(int bytes, long spareBytesPerSecond, long nowNanos) {
        credit.spend(bytes * 1_000_000_000L / Math.clamp(spareBytesPerSecond, 1, BYTES_PER_SECOND), nowNanos);
    }

    /** How long the next old chunk must wait. */
    long waitNanos(long nowNanos) {
        return Math.max(0, -credit.balanceNanos(nowNanos));
    }
}
