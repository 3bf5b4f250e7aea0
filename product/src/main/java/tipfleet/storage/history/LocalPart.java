package tipfleet.storage.history;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.run.MappedFile;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;

/** A part on this disk. It is mapped when it is first read, and stays so until it is deleted. Any thread may use it. */
final class LocalPart {
    private record Open(MappedFile file, PartReader reader) {}

    /** Something to do with the part's reader. */
    @FunctionalInterface
    interface Use {
        void with(PartReader reader) throws IOException;
    }

    private final Part part;
    private final Path path;
    private final long bytes;
    private volatile @Nullable Open open;
    private boolean closed;

    LocalPart(Part part, Path path, long fileBytes) {
        this.part = part;
        this.path = path;
        this.bytes = DiskBudget.onDisk(fileBytes);
    }

    Part part() {
        return part;
    }

    Path path() {
        return path;
    }

    long bytes() {
        return bytes;
    }

    /** Returns false if the part has been deleted. Throws {@link DamagedFileException} if its file is bad or gone. */
    boolean read(Shards shards, Use use) throws IOException {
        Open now = open;
        now = now == null ? open(shards) : now;
        if (now == null || !now.file().tryRetain()) {
            return false;
        }
        try {
            use.with(now.reader());
            Prefetcher.raiseFault();
            return true;
        } catch (InternalError | IndexOutOfBoundsException e) {
            throw new DamagedFileException(part + " cannot be read: " + e);
        } finally {
            now.file().release();
        }
    }

    /** Its reader until the prefetcher has finished. Null if it has not been read yet, or has been deleted. */
    @Nullable
    PartReader readerFor(Prefetcher ahead) {
        Open now = open;
        return now != null && now.file().tryRetainFor(ahead) ? now.reader() : null;
    }

    /**
     * A reader with a descriptor of its own, which gains from the kernel's read-ahead and holds up no collection while it
     * waits for the disk. Null if the file is gone.
     */
    @Nullable
    PartReader openForScan(Shards shards, Resources open) throws IOException {
        try {
            FileChannel channel = open.add(FileChannel.open(path));
            return new PartReader(part, shards, new ChunkedBytes(ChunkedBytes.rangesOf(channel)));
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Checks the whole file. */
    void verify(Shards shards) throws IOException {
        try (Resources open = new Resources()) {
            PartReader reader = openForScan(shards, open);
            if (reader == null) {
                throw new DamagedFileException("the file of " + part + " is gone");
            }
            reader.verify();
        }
    }

    /** Reads that are under way may finish. */
    synchronized void close() {
        Open now = open;
        if (!closed && now != null) {
            now.file().release();
        }
        closed = true;
    }

    private synchronized @Nullable Open open(Shards shards) throws IOException {
        if (open == null && !closed) {
            MappedFile file;
            try {
                file = new MappedFile(path);
            } catch (NoSuchFileException e) {
                throw new DamagedFileException("the file of " + part + " is gone");
            }
            try {
                open = new Open(file, new PartReader(part, shards, file));
            } catch (IOException | InternalError | IndexOutOfBoundsException e) {
                file.release();
                throw new DamagedFileException(part + " cannot be read: " + e);
            }
        }
        return open;
    }
}
