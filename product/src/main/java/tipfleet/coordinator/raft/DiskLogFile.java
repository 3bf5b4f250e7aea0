package tipfleet.coordinator.raft;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.DurableFiles;

/** A log file on a real disk. */
public final class DiskLogFile implements LogFile {
    private static final Logger LOG = LoggerFactory.getLogger(DiskLogFile.class);
    private static final long SLOW_MILLIS = 250;

    /** A write sets both of a file's times, and the rename after it only one. */
    private static final Duration WRITE_TO_RENAME = Duration.ofSeconds(1);

    private final Path path;
    private final Replacer replacer;

    /** Outlives a failed replacement, so that retries on a full disk do not pile seals up. */
    private @Nullable Seal nextSeal;

    /** Acts like {@link DurableFiles#write}. */
    interface Replacer {
        void write(Path file, byte[] content) throws IOException;
    }

    public DiskLogFile(Path path) {
        this(path, DurableFiles::write);
    }

    DiskLogFile(Path path, Replacer replacer) {
        this.path = path.toAbsolutePath();
        this.replacer = replacer;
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
    public void replace(Function<String, byte[]> content) throws IOException {
        long start = System.nanoTime();
        Seal seal = nextSeal == null || Files.notExists(nextSeal.path()) ? Seal.create(path) : nextSeal;
        nextSeal = seal;
        byte[] bytes = content.apply(seal.identity());
        replacer.write(path, bytes);
        nextSeal = null;
        if (isBackdated()) {
            rewriteFirstByte(bytes);
        }
        for (Seal old : Seal.beside(path)) {
            if (!old.equals(seal)) {
                Files.delete(old.path());
            }
        }
        warnIfSlow(start);
    }

    @Override
    public boolean isCopy(@Nullable String seal) throws IOException {
        return isBackdated() || (seal != null && !hasSeal(seal));
    }

    private boolean hasSeal(String seal) throws IOException {
        for (Seal present : Seal.beside(path)) {
            if (present.identity().equals(seal)) {
                return true;
            }
        }
        return false;
    }

    /** A tool such as rsync leaves an unchanged seal alone. But it gives the log the backup's time of modification. */
    private boolean isBackdated() throws IOException {
        Instant changed = ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant();
        return Files.getLastModifiedTime(path).toInstant().plus(WRITE_TO_RENAME).isBefore(changed);
    }

    /** A slow sync has parted the write from the rename. Another write sets both times again, by the kernel's clock. */
    private void rewriteFirstByte(byte[] content) throws IOException {
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            channel.write(ByteBuffer.wrap(content, 0, 1));
            channel.force(true);
        }
    }

    private void warnIfSlow(long startNanos) {
        long millis = (System.nanoTime() - startNanos) / 1_000_000;
        if (millis >= SLOW_MILLIS) {
            LOG.warn("syncing {} took {} ms; reads can wait for this disk, so keep bulk writes off it", path, millis);
        }
    }
}
