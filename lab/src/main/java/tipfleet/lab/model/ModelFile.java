package tipfleet.lab.model;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.runtime.os.SetupException;

/**
 * The bulk of a model: a row of arrays in a mapped file, so that the heap stays level however long the ledger grows.
 * One thread adds to it, and any may read the arrays.
 *
 * <p>The file is a row of slabs. The first array holds the format's version, the ledger's fingerprint and the count of
 * whole blocks. Each array has its length before it, and one that does not fit begins the next slab. The file is only a
 * cache: it survives a kill, is never synced, and should be deleted after a power loss.
 */
final class ModelFile implements AutoCloseable {
    private static final long VERSION = 1;
    private static final int SLAB_WORDS = 1 << 25;
    private static final long SLAB_BYTES = (long) SLAB_WORDS * Long.BYTES;
    private static final long NEXT_SLAB = -1;
    private static final int HEADER_WORDS = 3;
    private static final int BLOCK_COUNT = 2;

    private final FileChannel channel;
    private final LongBuffer header;
    private LongBuffer slab;
    private int slabs;

    private ModelFile(FileChannel channel, Path path, LedgerSettings settings) throws IOException {
        this.channel = channel;
        if (channel.tryLock() == null) {
            throw new SetupException("another client is using the model " + path);
        }
        LongBuffer expected = LongBuffer.wrap(new long[] {
            HEADER_WORDS, VERSION, new SyntheticName(settings, 0).hash().w0()
        });
        if (channel.size() > 0 && !beginsWith(expected)) {
            throw new SetupException(path + " is not a model of this ledger; delete it, or name another file");
        }
        slab = mapSlab();
        slab.put(0, expected, 0, expected.capacity());
        header = next();
    }

    /** Without a path, the file is a temporary one that has no name while it is in use. */
    static ModelFile open(@Nullable Path kept, LedgerSettings settings) throws IOException {
        Path path = kept == null ? Files.createTempFile("tipfleet-", ".model") : kept;
        FileChannel channel = FileChannel.open(path, READ, WRITE, kept == null ? DELETE_ON_CLOSE : CREATE);
        try {
            return new ModelFile(channel, path, settings);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** How many blocks have all their arrays in the file. */
    int blocks() {
        return (int) header.get(BLOCK_COUNT);
    }

    void setBlocks(int count) {
        header.put(BLOCK_COUNT, count);
    }

    /** The next array that is already in the file. */
    LongBuffer next() {
        if (slab.get(slab.position()) == NEXT_SLAB) {
            slab = mapSlab();
        }
        int length = (int) slab.get();
        LongBuffer array = slab.slice(slab.position(), length);
        slab.position(slab.position() + length);
        return array;
    }

    /** Writes the next array, and returns the file's copy of it. */
    LongBuffer append(LongBuffer array) {
        int length = array.capacity();
        // One word holds the length, and one is kept for the mark that ends the slab.
        if (slab.remaining() < length + 2) {
            slab.put(NEXT_SLAB);
            slab = mapSlab();
        }
        slab.put(slab.position(), length).put(slab.position() + 1, array, 0, length);
        return next();
    }

    /** Arrays stay readable afterwards. */
    @Override
    public void close() throws IOException {
        channel.close();
    }

    private boolean beginsWith(LongBuffer expected) throws IOException {
        ByteBuffer found = ByteBuffer.allocate(expected.capacity() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        channel.read(found, 0);
        return found.clear().asLongBuffer().equals(expected);
    }

    private LongBuffer mapSlab() {
        try {
            return channel.map(FileChannel.MapMode.READ_WRITE, SLAB_BYTES * slabs++, SLAB_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asLongBuffer();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot extend the model's file", e);
        }
    }
}
