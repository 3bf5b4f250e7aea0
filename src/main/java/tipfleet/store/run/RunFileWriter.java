package tipfleet.store.run;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import tipfleet.blockfile.ByteSource;

/** Writes a {@link RunFile}. The file may be moved afterwards, but must keep its name. */
final class RunFileWriter implements Closeable {
    private final FileOutputStream out;
    private final long salt;
    private final ByteBuffer buffer = ByteBuffer.allocate(ByteSource.LARGEST_READ);
    private long position;

    RunFileWriter(Path path) throws IOException {
        salt = RunFile.salt(String.valueOf(path.getFileName()));
        out = new FileOutputStream(path.toFile());
    }

    long position() {
        return position;
    }

    /** Adds a frame, with its checksum in place of its last bytes. Returns its position. */
    long append(byte[] bytes, int start, int frameBytes) throws IOException {
        if (buffer.remaining() < frameBytes) {
            flush();
        }
        buffer.put(bytes, start, frameBytes - RunFile.CHECKSUM_BYTES);
        buffer.putInt(RunFile.checksum(bytes, start, frameBytes, salt, position));
        position += frameBytes;
        return position - frameBytes;
    }

    void sync() throws IOException {
        flush();
        out.getFD().sync();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private void flush() throws IOException {
        out.write(buffer.array(), 0, buffer.position());
        buffer.clear();
    }
}
