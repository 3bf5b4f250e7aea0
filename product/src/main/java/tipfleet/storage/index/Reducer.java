package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Makes fewer entries of one key's. Reducing some first, and then the results together, must give the same. One thread owns it. */
public interface Reducer {
    /** Takes the reduced entries, newest first. */
    @FunctionalInterface
    interface Output {
        void add(long height, int index, ByteBuffer value) throws IOException;
    }

    /** Takes the key's next entry. They come newest first. */
    void add(long height, int index, ByteBuffer value);

    /** Whether it must be finished before the key's next entry, to bound its memory. The rest then count as another key's. */
    default boolean isFull() {
        return false;
    }

    /** Ends the key, which has had an entry, and is then ready for another. */
    void finish(Output out) throws IOException;
}
