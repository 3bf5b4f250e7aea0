package tipfleet.coordinator.raft;

import java.nio.ByteBuffer;

/** A log file whose content a test can copy and put back. No write changes an array in place. */
public final class MemoryLogFile implements LogFile {
    public byte[] content = new byte[0];

    static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    @Override
    public byte[] read() {
        return content;
    }

    @Override
    public void append(byte[] bytes) {
        content = join(content, bytes);
    }

    @Override
    public void replace(byte[] newContent) {
        content = newContent;
    }
}
