package tipfleet.storage.blockfile;

import java.io.IOException;

/** A file does not hold the bytes that were written to it. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(String message) {
        super(message);
    }

    /**
     * Takes a failure to read a local file. A disk's own error, as at a bad sector, comes as a bare {@link IOException}, and is damage.
     * An interrupt, or a failure to open such as too many open files, has a class of its own, and says nothing about the bytes.
     */
    public static IOException classify(IOException failure) {
        if (failure.getClass() != IOException.class) {
            return failure;
        }
        DamagedFileException damage = new DamagedFileException("the file cannot be read: " + failure.getMessage());
        damage.initCause(failure);
        return damage;
    }
}
