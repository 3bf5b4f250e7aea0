package tipfleet.storage.relay;

import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * An open block file, chunk by chunk. It closes when its last user releases it, so sends that are under way outlive
 * the file's renaming or deletion.
 */
final class ChunkFile extends AbstractReferenceCounted {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkFile.class);

    private final FileChannel channel;
    private volatile long sizeBytes;
    private volatile boolean damaged;

    /** @param sizeBytes the size of the whole file, which it may not have reached yet */
    ChunkFile(FileChannel channel, long sizeBytes) {
        this.channel = channel;
        this.sizeBytes = sizeBytes;
    }

    /** For a file that was begun before its size was known. */
    void setSize(long bytes) {
        sizeBytes = bytes;
    }

    void cutToSize() throws IOException {
        channel.truncate(sizeBytes);
    }

    FileRegion region(int chunk) {
        retain();
        return new DefaultFileRegion(channel, offset(chunk), length(chunk)) {
            @Override
            protected void deallocate() {
                ChunkFile.this.release();
            }
        };
    }

    void write(int chunk, ByteBuffer bytes) throws IOException {
        for (long at = offset(chunk); bytes.hasRemaining(); ) {
            at += channel.write(bytes, at);
        }
    }

    void sync() throws IOException {
        channel.force(false);
    }

    /** Reads a chunk that was good once, and remembers if it no longer is. */
    boolean recheck(int chunk, ChunkDigests manifest) {
        ByteBuffer bytes = ByteBuffer.allocate(length(chunk));
        try {
            int read = 0;
            while (bytes.hasRemaining() && read >= 0) {
                read = channel.read(bytes, offset(chunk) + bytes.position());
            }
        } catch (IOException e) {
            LOG.warn("cannot read chunk {} of a block file", chunk, e);
        }
        if (!manifest.matches(chunk, bytes.flip())) {
            damaged = true;
        }
        return !damaged;
    }

    boolean isDamaged() {
        return damaged;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    int length(int chunk) {
        return (int) Math.min(ChunkDigests.CHUNK_BYTES, sizeBytes - offset(chunk));
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }

    @Override
    protected void deallocate() {
        // The last close of a deleted file frees its blocks, which takes long enough to delay other chunks.
        Thread.startVirtualThread(() -> {
            try {
                channel.close();
            } catch (IOException e) {
                LOG.warn("cannot close a block file", e);
            }
        });
    }

    private static long offset(int chunk) {
        return (long) chunk * ChunkDigests.CHUNK_BYTES;
    }
}
