package tipfleet.runtime.os;

/**
 * A read within {@link PageCache#only} would have to wait for the disk. Nothing is known to be wrong: run the whole query again, a moment
 * later if the disk {@link #isFetching}, and otherwise on a thread that may wait. It has no stack trace, since most queries may throw it.
 */
public final class ColdReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean fetching;

    /** For a file that is not open, or a read that has failed. */
    public ColdReadException() {
        this(false);
    }

    public ColdReadException(boolean fetching) {
        super("the bytes are not in memory", null, false, false);
        this.fetching = fetching;
    }

    /** Whether the bytes are on their way into memory. */
    public boolean isFetching() {
        return fetching;
    }
}
