package tipfleet.storage.blockfile;

import java.io.IOException;

/** A file does not hold the bytes that were written to it. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(String message) {
        super(message);
    }
}
