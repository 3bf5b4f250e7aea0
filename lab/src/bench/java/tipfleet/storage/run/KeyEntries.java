package tipfleet.storage.run;

import java.nio.ByteBuffer;
import tipfleet.storage.blockfile.Fields;

/** One key's entries in a computed run, newest first. Only the key and the values take time to make. */
interface KeyEntries {
    long point();

    byte[] key();

    long height(int entry);

    int valueLength(int entry);

    void putValue(int entry, ByteBuffer out);

    default int count() {
        return 1;
    }

    /** How many entries from that one on are known to take as many bytes as it does, itself included. */
    default int alike(int entry) {
        return 1;
    }

    /** The bytes of its index's varint, which may be more than that needs. */
    default int indexBytes(int entry) {
        return Fields.varintSize(index(entry) + 1L);
    }

    default int index(int entry) {
        return 0;
    }
}
