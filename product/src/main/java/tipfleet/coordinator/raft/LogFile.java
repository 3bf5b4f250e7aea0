package tipfleet.coordinator.raft;

import java.io.IOException;

/** The one file of a member. Every change is durable when its call returns. */
public interface LogFile {
    /** Returns the whole content, which is empty if there is no file. */
    byte[] read() throws IOException;

    /** Adds to content that {@link #replace} wrote. A crash may leave any part of the addition. */
    void append(byte[] bytes) throws IOException;

    /** A crash leaves the old content or the new. */
    void replace(byte[] content) throws IOException;
}
