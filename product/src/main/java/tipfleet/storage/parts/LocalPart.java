package tipfleet.storage.parts;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.OpenFiles;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartBytes;
import tipfleet.storage.run.PartIndex;
import tipfleet.storage.run.PartReader;

/** A part on this disk. Any thread may use it. */
public final class LocalPart {
    /** A look-up reads one block of the filter, and a few neighbouring entries of the directory. */
    private static final int LOOK_UP_CHUNK_BYTES = 512;

    /** Something to do with the part's reader. */
    @FunctionalInterface
    interface Use {
        void with(PartReader reader) throws IOException;
    }

    private record Header(PartReader reader, PartIndex index) {}

    private final Part part;
    private final Path path;
    private final long fileBytes;
    private volatile @Nullable Header header;
    /** Only this object's lock changes it. */
    private volatile @Nullable ResidentIndex resident;

    private volatile boolean deleted;

    public LocalPart(Part part, Path path, long fileBytes) {
        this.part = part;
        this.path = path;
        this.fileBytes = fileBytes;
    }

    public Part part() {
        return part;
    }

    public Path path() {
        return path;
    }

    public long bytes() {
        return DiskBudget.onDisk(fileBytes);
    }

    /**
     * Returns false if the part has been deleted. Throws {@link DamagedFileException} if its file is bad or gone.
     *
     * @param memory the bytes that are left for indexes. A part that finds too few reads what it needs of its own each time
     */
    boolean read(OpenFiles<LocalPart> descriptors, Semaphore memory, Shards shards, Use use) throws IOException {
        try {
            ResidentIndex held = resident;
            if (held == null || !held.read(use)) {
                use.with(open((position, into) -> descriptors.read(this, position, into), memory, shards));
            }
            return true;
        } catch (NoSuchFileException | IndexOutOfBoundsException e) {
            if (deleted) {
                return false;
            }
            throw new DamagedFileException(part + " cannot be read: " + e);
        }
    }

    /** A reader with a descriptor of its own, which gains from the kernel's read-ahead. Null if the file is gone. */
    @Nullable
    public PartReader openForScan(Shards shards, Resources open) throws IOException {
        try {
            FileChannel channel = open.add(FileChannel.open(path));
            return PartReader.open(part, shards, new ChunkedBytes(ChunkedBytes.rangesOf(channel)));
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Checks the whole file. */
    public void verify(Shards shards) throws IOException {
        try (Resources open = new Resources()) {
            PartReader reader = openForScan(shards, open);
            if (reader == null) {
                throw new DamagedFileException("the file of " + part + " is gone");
            }
            reader.verify();
        }
    }

    void markDeleted() {
        deleted = true;
        dropIndex();
    }

    synchronized void dropIndex() {
        if (resident != null) {
            resident.close();
            resident = null;
        }
    }

    /** A reader that needs no index in memory. It loads one for later searches, if there is room. */
    private PartReader open(ByteSource file, Semaphore memory, Shards shards) throws IOException {
        PartBytes chunks = new ChunkedBytes(LOOK_UP_CHUNK_BYTES, (position, length) -> {
            byte[] read = new byte[Math.clamp(fileBytes - position, 0, length)];
            file.read(position, read);
            return read;
        });
        Header known = header;
        if (known == null) {
            known = new Header(PartReader.open(part, shards, chunks), PartIndex.of(part, shards, chunks));
            header = known;
        }
        ResidentIndex loaded = ResidentIndex.load(known.reader(), known.index(), file, memory);
        if (loaded != null) {
            keep(loaded);
        }
        return known.reader().through(chunks);
    }

    private synchronized void keep(ResidentIndex loaded) {
        if (deleted || resident != null) {
            loaded.close();
        } else {
            resident = loaded;
        }
    }
}
