package tipfleet.store;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Stored bytes failed their checksum or could not be read. The reader refuses; it never guesses. */
public final class DamagedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedDataException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** An interrupt, or a failure to open such as too many open files, says nothing about the bytes. */
    static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException
                || !(failure instanceof FileSystemException || failure instanceof ClosedChannelException);
    }
}
