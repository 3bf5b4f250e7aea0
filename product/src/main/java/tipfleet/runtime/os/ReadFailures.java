package tipfleet.runtime.os;

import java.io.IOException;

/** Tells apart the ways in which reading a local file can fail. */
public final class ReadFailures {
    private ReadFailures() {}

    /**
     * A disk's own error, as at a bad sector, comes as a bare {@link IOException}, and is damage. An interrupt, or a failure to open
     * such as too many open files, has a class of its own, and says nothing about the bytes.
     */
    public static boolean isDisksError(IOException failure) {
        return failure.getClass() == IOException.class;
    }
}
