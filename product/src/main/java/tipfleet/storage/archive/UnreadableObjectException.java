package tipfleet.storage.archive;

import org.jspecify.annotations.Nullable;

/**
 * The archive answers, but one object does not come, and nothing says that it is damaged. It may be whole, in cold storage or behind a
 * link that cuts long answers. A sound copy may replace it, but it must not be deleted, given up or called lost.
 */
public final class UnreadableObjectException extends ArchiveRefusedException {
    private static final long serialVersionUID = 1;

    public UnreadableObjectException(String message, @Nullable Exception cause) {
        super(message, cause);
    }
}
