package tipfleet.storage.parts;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.Map;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartBytes;

/** A part's bytes by ranged reads, for one thread. Words are read a chunk at a time, and the chunks are remembered. */
final class ChunkedBytes implements PartBytes {
    private static final int CHUNK_BYTES = 32 * 1024;
    /** The first chunk is short, since pages follow the header. */
    private static final int HEAD_BYTES = 64;

    /** Gives fewer bytes than were asked for only at the file's end. */
    @FunctionalInterface
    interface Ranges {
        byte[] read(long position, int length) throws IOException;
    }

    /** The same, for chunks that may lie outside the heap. */
    @FunctionalInterface
    interface Chunks {
        ByteBuffer read(long position, int length) throws IOException;
    }

    private final int headBytes;
    private final int chunkBytes;
    private final Chunks chunks;
    private final Ranges pages;
    private final Map<Long, ByteBuffer> seen = new HashMap<>();

    ChunkedBytes(Ranges ranges) {
        this(CHUNK_BYTES, ranges);
    }

    ChunkedBytes(int chunkBytes, Ranges ranges) {
        this(HEAD_BYTES, chunkBytes, chunksOf(ranges), ranges);
    }

    /** For the archive, where a directory that follows the header is read with it. */
    ChunkedBytes(Part part, Chunks chunks, Ranges pages) {
        this(Math.max(HEAD_BYTES, part.run().format().frontBytes()), CHUNK_BYTES, chunks, pages);
    }

    private ChunkedBytes(int headBytes, int chunkBytes, Chunks chunks, Ranges pages) {
        this.headBytes = headBytes;
        this.chunkBytes = chunkBytes;
        this.chunks = chunks;
        this.pages = pages;
    }

    static Chunks chunksOf(Ranges ranges) {
        return (position, length) -> ByteBuffer.wrap(ranges.read(position, length));
    }

    static Ranges rangesOf(FileChannel file) {
        return (position, length) -> {
            byte[] bytes = new byte[Math.clamp(file.size() - position, 0, length)];
            try {
                ByteSource.of(file).read(position, bytes);
            } catch (IOException e) {
                throw DamagedFileException.classify(e);
            }
            return bytes;
        };
    }

    @Override
    public long word(long position) throws IOException {
        int at = offsetInChunk(position);
        ByteBuffer chunk = seen.get(position - at);
        if (chunk == null) {
            chunk = chunks.read(position - at, position < headBytes ? headBytes : chunkBytes);
            seen.put(position - at, chunk);
        }
        require(at + Long.BYTES, chunk.capacity());
        return chunk.getLong(at);
    }

    @Override
    public void read(long position, byte[] into) throws IOException {
        int at = offsetInChunk(position);
        ByteBuffer chunk = seen.get(position - at);
        if (chunk != null && at + into.length <= chunk.capacity()) {
            chunk.get(at, into);
        } else {
            byte[] bytes = pages.read(position, into.length);
            require(into.length, bytes.length);
            System.arraycopy(bytes, 0, into, 0, into.length);
        }
    }

    private int offsetInChunk(long position) {
        return (int) (position < headBytes ? position : (position - headBytes) % chunkBytes);
    }

    private static void require(int needed, int read) throws DamagedFileException {
        if (read < needed) {
            throw new DamagedFileException("a part's file ends early");
        }
    }
}
