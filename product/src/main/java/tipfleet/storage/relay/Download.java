package tipfleet.storage.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.blockfile.ChunkDigests;

/** One block file on its way into a staging file. Once it is made, the event loop owns it. */
final class Download {
    /** The disk works while the network does, so that the last sync has little left to write. */
    private static final int CHUNKS_PER_SYNC = 16;

    final BlockInfo block;
    final Urgency urgency;
    final CompletableFuture<Void> result = new CompletableFuture<>();
    final Set<Connection> asked = new LinkedHashSet<>();
    final long startNanos = System.nanoTime();
    long newsNanos = startNanos;

    /** Null until a source has sent the manifest. */
    @Nullable
    Share share;

    private final Loop loop;
    private final Path path;
    private final ChunkFile file;
    private final BitSet missing = new BitSet();
    private int unsyncedChunks;
    private boolean syncing;

    Download(BlockInfo block, Urgency urgency, Loop loop, Path staging) throws IOException {
        this.block = block;
        this.urgency = urgency;
        this.loop = loop;
        path = staging;
        file = new ChunkFile(FileChannel.open(staging, CREATE, TRUNCATE_EXISTING, READ, WRITE), block.sizeBytes());
        missing.set(0, chunkCount());
    }

    int chunkCount() {
        return ChunkDigests.chunkCount(block.sizeBytes());
    }

    /** Takes the verified manifest, and returns the share through which others get this file's chunks. */
    Share begin(ChunkDigests manifest) {
        file.retain();
        share = new Share(block.hash(), manifest, file);
        share.pinned = true;
        return share;
    }

    boolean lacks(int chunk) {
        return missing.get(chunk);
    }

    boolean lacksAnyBelow(int limit) {
        return !missing.isEmpty() && missing.nextSetBit(0) < limit;
    }

    boolean isWhole() {
        return missing.isEmpty();
    }

    /** Writes a verified chunk. After the last one, the result completes as soon as the file is synced. */
    void write(int chunk, ByteBuffer bytes) throws IOException {
        file.write(chunk, bytes);
        missing.clear(chunk);
        unsyncedChunks++;
        syncIfDue();
    }

    void close() {
        file.release();
    }

    /** One sync at a time, and any failure is final: the kernel reports a lost write only once. */
    private void syncIfDue() {
        if (syncing || result.isDone() || (unsyncedChunks < CHUNKS_PER_SYNC && !isWhole())) {
            return;
        }
        if (unsyncedChunks == 0) {
            finish();
            return;
        }
        syncing = true;
        unsyncedChunks = 0;
        file.retain();
        loop.offload(
                () -> {
                    try {
                        file.sync();
                        return file;
                    } finally {
                        file.release();
                    }
                },
                synced -> {
                    syncing = false;
                    syncIfDue();
                },
                result::completeExceptionally);
    }

    private void finish() {
        if (file.isDamaged()) {
            result.completeExceptionally(new IOException(path + " changed after it was written"));
        } else {
            result.complete(null);
        }
    }
}
