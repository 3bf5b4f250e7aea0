package tipfleet.storage.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/** A block file that is synced while its chunks are written. Once it is made, the event loop owns it. */
final class IncomingFile {
    /** The disk works while the network does, so that the last sync has little left to write. */
    private static final int CHUNKS_PER_SYNC = 16;

    /** Completes when the file is finished and synced. Nothing is written once it is done, by failure or cancelling too. */
    final CompletableFuture<Void> result = new CompletableFuture<>();

    final ChunkFile chunks;

    private final RelayLoop loop;
    private final Map<Integer, Hash> written = new HashMap<>();
    private int unsyncedChunks;
    private boolean syncing;
    private boolean whole;

    IncomingFile(RelayLoop loop, Path path) throws IOException {
        this.loop = loop;
        chunks = new ChunkFile(FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE), 0);
    }

    /** Whether what was last written as that chunk is what the manifest lists. */
    boolean has(int chunk, ChunkDigests manifest) {
        Hash digest = written.get(chunk);
        return digest != null && manifest.lists(chunk, digest);
    }

    /** Writes a chunk that has been checked against that digest. Returns false if the result is done, or has now failed. */
    boolean write(int chunk, Hash digest, ByteBuffer bytes) {
        if (result.isDone()) {
            return false;
        }
        try {
            chunks.write(chunk, bytes);
        } catch (IOException e) {
            result.completeExceptionally(e);
            return false;
        }
        written.put(chunk, digest);
        unsyncedChunks++;
        syncIfDue();
        return true;
    }

    /** Says that every chunk has been written. */
    void finish() {
        whole = true;
        // One more sync in any case: a refused post with the same block hash may have left the file too long.
        unsyncedChunks++;
        syncIfDue();
    }

    /** One sync at a time, and any failure is final: the kernel reports a lost write only once. */
    private void syncIfDue() {
        if (syncing || result.isDone() || (unsyncedChunks < CHUNKS_PER_SYNC && !whole)) {
            return;
        } else if (unsyncedChunks > 0) {
            sync();
        } else if (chunks.isDamaged()) {
            result.completeExceptionally(new IOException("a block's file changed after it was written"));
        } else {
            result.complete(null);
        }
    }

    private void sync() {
        syncing = true;
        unsyncedChunks = 0;
        boolean last = whole;
        chunks.retain();
        loop.offload(
                () -> {
                    try {
                        if (last) {
                            chunks.cutToSize();
                        }
                        chunks.sync();
                        return chunks;
                    } finally {
                        chunks.release();
                    }
                },
                _ -> {
                    syncing = false;
                    syncIfDue();
                },
                result::completeExceptionally);
    }
}
