package tipfleet.coordinator.raft;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.DurableFiles;

/** A log file on a real disk. */
public final class DiskLogFile implements LogFile {
    private static final Logger LOG = LoggerFactory.getLogger(DiskLogFile.class);
    private static final long SLOW_MILLIS = 250;

    private final Path path;

    public DiskLogFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    @Override
    public byte[] read() throws IOException {
        return Files.notExists(path) ? new byte[0] : Files.readAllBytes(path);
    }

    @Override
    public void append(byte[] bytes) throws IOException {
        long start = System.nanoTime();
        // Opening costs microseconds beside the sync, and notices a file that has been removed.
        try (FileChannel channel = FileChannel.open(path, WRITE, APPEND)) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            channel.force(false);
        }
        warnIfSlow(start);
    }

    @Override
    public void replace(byte[] content) throws IOException {
        long start = System.nanoTime();
        DurableFiles.write(path, content);
        warnIfSlow(start);
    }

    private void warnIfSlow(long startNanos) {
        long millis = (System.nanoTime() - startNanos) / 1_000_000;
        if (millis >= SLOW_MILLIS) {
            LOG.warn("syncing {} took {} ms; reads can wait for this disk, so keep bulk writes off it", path, millis);
        }
    }
}
