package tipfleet.storage.relay;

/** Time that builds up as it passes, and is spent on chunks. Both the savings and the debt are bounded. Pure. */
final class TimeBudget {
    private final long maxSavedNanos;
    private final long maxDebtNanos;
    private long paidUntilNanos;

    TimeBudget(long maxSavedNanos, long maxDebtNanos, long nowNanos) {
        this.maxSavedNanos = maxSavedNanos;
        this.maxDebtNanos = maxDebtNanos;
        paidUntilNanos = nowNanos;
    }

    /** Negative for a debt. */
    long balanceNanos(long nowNanos) {
        return Math.min(nowNanos - paidUntilNanos, maxSavedNanos);
    }

    void spend(long nanos, long nowNanos) {
        paidUntilNanos = nowNanos + Math.min(nanos - balanceNanos(nowNanos), maxDebtNanos);
    }
}
