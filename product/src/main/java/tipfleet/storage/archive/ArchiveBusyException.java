package tipfleet.storage.archive;

/** The store asks for fewer requests, or too many wait for it. That may hit some keys alone, and is no fault of theirs. */
public final class ArchiveBusyException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    ArchiveBusyException(String message) {
        super(message);
    }

    ArchiveBusyException(String message, Throwable cause) {
        super(message, cause);
    }
}
