package tipfleet.storage.store;

import org.jspecify.annotations.Nullable;

/** Stored bytes failed their checksum or could not be read. The reader refuses; it never guesses. */
public final class DamagedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedDataException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
