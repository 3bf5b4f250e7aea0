package tipfleet.coordinator.raft;

import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The one file of a member. Every change is durable when its call returns. */
public interface LogFile {
    /** Returns the whole content, which is empty if there is no file. */
    byte[] read() throws IOException;

    /** Adds to content that {@link #replace} wrote. A crash may leave any part of the addition. */
    void append(byte[] bytes) throws IOException;

    /** Replaces the content, which is made from a new seal and must record it. A crash leaves the old or the new. */
    void replace(Function<String, byte[]> content) throws IOException;

    /**
     * Whether there is a sign that this is not the very file that was written. It may then be a backup of any age.
     *
     * @param seal the one that the content records; release 0.1.0 recorded none
     */
    boolean isCopy(@Nullable String seal) throws IOException;
}
