package tipfleet.storage.relay;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/** One block file on its way into a staging file. Once it is made, the event loop owns it. */
final class Download {
    final BlockInfo block;
    final Urgency urgency;
    final CompletableFuture<Void> result;
    final Set<Connection> asked = new LinkedHashSet<>();
    final long startNanos = System.nanoTime();
    long newsNanos = startNanos;

    /** How much longer than usual it waits for replicas that are catching up too, before it asks one that serves. */
    long fellowsLeadNanos;

    /** Null until a source has sent the manifest. */
    @Nullable
    OfferedBlock share;

    private final IncomingFile file;
    private final BitSet missing = new BitSet();

    /** @param file may have chunks already, which count once the manifest bears them out */
    Download(BlockInfo block, Urgency urgency, IncomingFile file) {
        this.block = block;
        this.urgency = urgency;
        this.file = file;
        result = file.result;
        file.chunks.setSize(block.sizeBytes());
        missing.set(0, chunkCount());
    }

    int chunkCount() {
        return ChunkDigests.chunkCount(block.sizeBytes());
    }

    /** Takes the verified manifest, and returns the share through which others get this file's chunks. */
    OfferedBlock begin(ChunkDigests manifest) {
        file.chunks.retain();
        share = new OfferedBlock(block.hash(), manifest, file.chunks);
        share.pinned = true;
        IntStream.range(0, chunkCount())
                .filter(chunk -> file.has(chunk, manifest))
                .forEach(this::gained);
        return share;
    }

    boolean lacks(int chunk) {
        return missing.get(chunk);
    }

    boolean lacksAnyBelow(int limit) {
        return !missing.isEmpty() && missing.nextSetBit(0) < limit;
    }

    /** Writes a verified chunk, if it can. After the last one, the result completes as soon as the file is synced. */
    boolean write(int chunk, Hash digest, ByteBuffer bytes) {
        boolean written = lacks(chunk) && file.write(chunk, digest, bytes);
        if (written) {
            gained(chunk);
        }
        return written;
    }

    void close() {
        file.chunks.release();
    }

    private void gained(int chunk) {
        missing.clear(chunk);
        if (missing.isEmpty()) {
            file.finish();
        }
    }
}
