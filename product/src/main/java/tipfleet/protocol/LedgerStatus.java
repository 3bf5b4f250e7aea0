package tipfleet.protocol;

/** Whether the tip is on the ledger's branch, as far as the publishers have said. */
public enum LedgerStatus {
    FOLLOWED,
    /** A fork that is too deep was posted as the head. That may be a mistake, so queries are answered, with a warning. */
    WARNED,
    /** A publisher has seen the ledger on a branch that the tip cannot reach, or has not ended the one that it began. Queries are refused. */
    LOST;

    /** From the two flags that logs and messages carry, of which release 0.6.0 knows only the first. */
    public static LedgerStatus of(boolean warned, boolean lost) {
        return !warned ? FOLLOWED : lost ? LOST : WARNED;
    }

    /** Whether clients are told not to rely on the newest blocks. */
    public boolean warns() {
        return this != FOLLOWED;
    }
}
