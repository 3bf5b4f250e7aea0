package tipfleet.storage.history;

import java.io.IOException;

/** The files of sealed blocks that are still on this disk. They share the cache's room with the runs. */
public interface SealedBlocks {
    /** Deletes the oldest, until at least so many bytes are freed or none is left. */
    void evict(long bytes) throws IOException;
}
