package tipfleet.storage.store;

import org.jspecify.annotations.Nullable;
import tipfleet.storage.archive.ArchiveAwayException;

/** The archive answered, and has no sound copy of a block. */
public final class BlockAbsentException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    public BlockAbsentException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
