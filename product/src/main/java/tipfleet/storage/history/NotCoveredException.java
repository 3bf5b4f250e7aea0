package tipfleet.storage.history;

/**
 * A read needs bytes that it would have to wait for, on a thread that must not wait. Nothing is wrong: run the whole
 * query again inside {@link SlowReads#allow}. It has no stack trace, since a fifth of all queries may throw it.
 */
public final class NotCoveredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotCoveredException() {
        super("the read would have to wait for an owner, the archive or a cold disk", null, false, false);
    }
}
