package tipfleet.storage.store;

import tipfleet.storage.archive.ArchiveAwayException;
import org.jspecify.annotations.Nullable;

/** The archive answered, and has no sound copy of a block. */
public final class BlockAbsentException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    public BlockAbsentException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
