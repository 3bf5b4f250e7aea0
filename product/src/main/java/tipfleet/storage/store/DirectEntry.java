package tipfleet.storage.store;

import java.nio.ByteBuffer;

/** Native buffers with room for any key and value of the base. They are the cheapest way through RocksDB's JNI. */
record DirectEntry(ByteBuffer key, ByteBuffer value) {
    static DirectEntry allocate() {
        return new DirectEntry(ByteBuffer.allocateDirect(64), ByteBuffer.allocateDirect(256));
    }
}
