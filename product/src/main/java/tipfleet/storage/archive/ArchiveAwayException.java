package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ReadFailures;

/**
 * The archive gave no usable answer: it is slow, down, full, damaged, or not this fleet's. This says nothing about what
 * it holds, and a write that ends so may still take effect later.
 */
public class ArchiveAwayException extends IOException {
    private static final long serialVersionUID = 1;

    /** The action is what was being done, as in "read records/x". */
    static ArchiveAwayException of(String action, String store, String reason, Throwable cause) {
        String message = "cannot %s in the archive %s: %s".formatted(action, store, reason);
        if (cause instanceof ArchiveRefusedException || cause.getCause() instanceof AccessDeniedException) {
            return new ArchiveRefusedException(message, cause);
        }
        if (cause instanceof ReportedDamageException
                || (cause instanceof ExecutionException
                        && cause.getCause() instanceof IOException failure
                        && ReadFailures.isDisksError(failure))) {
            return new ReportedDamageException(message, cause);
        }
        return cause instanceof ArchiveBusyException
                ? new ArchiveBusyException(message, cause)
                : new ArchiveAwayException(message, cause);
    }

    public ArchiveAwayException(String message) {
        super(message);
    }

    public ArchiveAwayException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
