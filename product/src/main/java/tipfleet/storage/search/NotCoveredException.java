package tipfleet.storage.search;

/**
 * Stops a query that lacks something. Nothing is wrong: its {@link QueryReads} have noted what, and it runs again when that has arrived.
 * It has no stack trace, since a third of all queries may throw it.
 */
public final class NotCoveredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotCoveredException() {
        super("the read would have to wait for an owner or the archive", null, false, false);
    }
}
