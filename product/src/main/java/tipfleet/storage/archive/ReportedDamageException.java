package tipfleet.storage.archive;

import org.jspecify.annotations.Nullable;

/** The store says that the object is damaged, as one does that checks its own bytes, or a disk with a bad sector. */
final class ReportedDamageException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    ReportedDamageException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
