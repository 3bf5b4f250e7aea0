package tipfleet.storage.archive;

import org.jspecify.annotations.Nullable;

/** The store answered with an error that does not say that anything is damaged, as it does for an object in cold storage. */
public class ArchiveRefusedException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    public ArchiveRefusedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
