package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/** Verifies the chunks that arrive, from a tree or the mesh, and has each forwarded, held or written. */
final class ChunkReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkReceiver.class);

    private final Map<Hash, Download> downloads;
    private final Pushes pushes;
    private final ChunkScheduler<Connection, Hash> scheduler;
    private final Uploads uploads;
    private final DeltaBases bases;
    private final RelayMetrics metrics;
    private long liveChunkNanos = System.nanoTime();
    private long oldChunkNanos = liveChunkNanos;
    private final LongAdder oldChunks = new LongAdder();

    /** @param downloads a view of those under way, by digest */
    ChunkReceiver(
            Map<Hash, Download> downloads,
            Pushes pushes,
            ChunkScheduler<Connection, Hash> scheduler,
            Uploads uploads,
            DeltaBases bases,
            RelayMetrics metrics) {
        this.downloads = downloads;
        this.pushes = pushes;
        this.scheduler = scheduler;
        this.uploads = uploads;
        this.bases = bases;
        this.metrics = metrics;
    }

    /** When a chunk of a live block was last written. */
    long liveChunkNanos() {
        return liveChunkNanos;
    }

    /** The same for an old block. */
    long oldChunkNanos() {
        return oldChunkNanos;
    }

    /** How many chunks of old blocks have been written. Any thread may ask. */
    long oldChunks() {
        return oldChunks.sum();
    }

    /** Gives a new download what was pushed before it began. */
    void takeHeldChunks(Download download) {
        ChunkDigests manifest = pushes.manifest(download.block.hash());
        if (manifest != null) {
            manifest(manifest);
        }
    }

    /** A manifest is found by its own root, so a false one matches no download. */
    void manifest(ChunkDigests manifest) {
        Download download = downloads.get(manifest.root());
        if (download == null || download.share != null || download.result.isDone()) {
            return;
        }
        OfferedBlock share = download.begin(manifest);
        uploads.share(share);
        IntStream.range(0, manifest.count())
                .filter(chunk -> !download.lacks(chunk))
                .forEach(chunk -> gained(download, share, chunk));
        pushes.drain(download.block.hash(), chunk -> storeIfListed(download, chunk));
    }

    /** Returns false if the source sent something else than the chunk. */
    boolean takeRequested(Connection source, Message.ChunkIn chunk) {
        Download download = downloads.get(chunk.digest());
        if (download == null || download.share == null || !download.lacks(chunk.chunk())) {
            return true;
        }
        Hash digest = ChunkDigests.ofChunk(chunk.bytes().nioBuffer());
        if (!download.share.manifest.lists(chunk.chunk(), digest)) {
            noteCorrupt(source, chunk.chunk(), download.block.hash());
            source.send(new Message.Corrupt(chunk.digest(), chunk.chunk()));
            return false;
        }
        pushes.mend(new Message.Push(download.block.hash(), chunk.chunk(), digest, false, chunk.bytes()));
        store(download, chunk.chunk(), digest, chunk.bytes());
        return true;
    }

    void takePushed(Connection parent, Message.Push chunk) {
        if (pushes.hasSeen(chunk)) {
            return;
        } else if (chunk.delta()) {
            takeDelta(chunk);
        } else if (isSound(chunk)) {
            pushes.forward(chunk);
            keep(chunk);
        } else {
            noteCorrupt(parent, chunk.chunk(), chunk.block());
        }
    }

    /** It goes on unchecked, since a replica below may have a base that this one lacks. */
    private void takeDelta(Message.Push delta) {
        pushes.forward(delta);
        ByteBuf bytes = ByteBufAllocator.DEFAULT.directBuffer(ChunkDigests.CHUNK_BYTES);
        try {
            ByteBuffer expanded = bytes.nioBuffer(0, ChunkDigests.CHUNK_BYTES);
            Message.Push chunk = new Message.Push(delta.block(), delta.chunk(), delta.digest(), false, bytes);
            if (!Deltas.expand(delta.bytes().nioBuffer(), bases, expanded)) {
                return;
            }
            bytes.writerIndex(expanded.limit());
            if (isSound(chunk)) {
                metrics.savedBytes.inc(
                        Math.max(0, bytes.readableBytes() - delta.bytes().readableBytes()));
                keep(chunk);
            }
        } finally {
            bytes.release();
        }
    }

    private static boolean isSound(Message.Push chunk) {
        return ChunkDigests.ofChunk(chunk.bytes().nioBuffer()).equals(chunk.digest());
    }

    private void noteCorrupt(Connection source, int chunk, Hash block) {
        LOG.warn("{} sent a corrupt chunk {} of block {}", source, chunk, block);
        metrics.corruptChunks.inc();
    }

    private void keep(Message.Push verified) {
        downloads.values().stream()
                .filter(download ->
                        download.share != null && download.block.hash().equals(verified.block()))
                .findFirst()
                .ifPresentOrElse(download -> storeIfListed(download, verified), () -> pushes.hold(verified));
    }

    private void storeIfListed(Download download, Message.Push verified) {
        if (download.share != null && download.share.manifest.lists(verified.chunk(), verified.digest())) {
            store(download, verified.chunk(), verified.digest(), verified.bytes());
        }
    }

    private void store(Download download, int chunk, Hash digest, ByteBuf bytes) {
        OfferedBlock share = download.share;
        if (share != null && download.write(chunk, digest, bytes.nioBuffer())) {
            gained(download, share, chunk);
        }
    }

    private void gained(Download download, OfferedBlock share, int chunk) {
        download.newsNanos = System.nanoTime();
        if (download.urgency == Urgency.LIVE) {
            liveChunkNanos = download.newsNanos;
        } else {
            oldChunkNanos = download.newsNanos;
            oldChunks.increment();
        }
        scheduler.held(share.digest, chunk);
        uploads.gained(share, chunk);
    }
}
