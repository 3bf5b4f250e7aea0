package tipfleet.storage.archive;

/** The store asks for fewer requests. It may do so for some keys alone, and that is no fault of theirs. */
final class ArchiveBusyException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    ArchiveBusyException(String message) {
        super(message);
    }

    ArchiveBusyException(String message, Exception cause) {
        super(message, cause);
    }
}
