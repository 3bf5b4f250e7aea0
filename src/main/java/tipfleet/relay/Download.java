package tipfleet.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tipfleet.blockfile.ChunkDigests;
import tipfleet.chain.BlockInfo;
import tipfleet.ledger.Hash;

/** One block file on its way into a staging file. After {@link #open}, the event loop owns it. */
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
    private final boolean resumed;
    private final BitSet missing = new BitSet();
    private byte[] leftoverDigests = new byte[0];
    private int unsyncedChunks;
    private boolean syncing;

    private Download(BlockInfo block, Urgency urgency, Loop loop, Path path, FileChannel channel) throws IOException {
        this.block = block;
        this.urgency = urgency;
        this.loop = loop;
        this.path = path;
        resumed = channel.truncate(block.sizeBytes()).size() > 0;
        file = new ChunkFile(channel, block.sizeBytes());
        missing.set(0, chunkCount());
    }

    static Download open(BlockInfo block, Urgency urgency, Loop loop, Path staging) throws IOException {
        FileChannel channel = FileChannel.open(staging, CREATE, READ, WRITE);
        try {
            return new Download(block, urgency, loop, staging, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    int chunkCount() {
        return ChunkDigests.chunkCount(block.sizeBytes());
    }

    /** Hashes what an earlier attempt left in the file, and then goes on. */
    void examineLeftovers(Runnable then) {
        if (!resumed) {
            then.run();
            return;
        }
        loop.offload(
                () -> Shelf.digests(path),
                digests -> {
                    leftoverDigests = digests.toBytes();
                    then.run();
                },
                result::completeExceptionally);
    }

    /** Takes the verified manifest, and returns the share through which others get this file's chunks. */
    Share begin(ChunkDigests manifest) {
        file.retain();
        share = new Share(block.hash(), manifest, file);
        share.pinned = true;
        byte[] expected = manifest.toBytes();
        for (int at = 0; at < Math.min(leftoverDigests.length, expected.length); at += Hash.BYTES) {
            if (Arrays.equals(leftoverDigests, at, at + Hash.BYTES, expected, at, at + Hash.BYTES)) {
                missing.clear(at / Hash.BYTES);
                unsyncedChunks++;
            }
        }
        syncIfDue();
        return share;
    }

    boolean lacks(int chunk) {
        return missing.get(chunk);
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
