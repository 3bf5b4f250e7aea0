package tipfleet.storage.blockfile;

import java.io.IOException;
import tipfleet.runtime.os.ReadFailures;

/** A file does not hold the bytes that were written to it. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(String message) {
        super(message);
    }

    /** Takes a failure to read a local file, and makes it one of these if it is the disk's own error. */
    public static IOException classify(IOException failure) {
        if (!ReadFailures.isDisksError(failure)) {
            return failure;
        }
        DamagedFileException damage = new DamagedFileException("the file cannot be read: " + failure.getMessage());
        damage.initCause(failure);
        return damage;
    }
}
