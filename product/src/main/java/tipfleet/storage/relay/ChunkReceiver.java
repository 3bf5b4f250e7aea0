package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Map;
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
    private final RelayStorage files;
    private final RelayMetrics metrics;
    private long liveChunkNanos = System.nanoTime();

    /** @param downloads a view of those under way, by digest */
    ChunkReceiver(
            Map<Hash, Download> downloads,
            Pushes pushes,
            ChunkScheduler<Connection, Hash> scheduler,
            Uploads uploads,
            RelayStorage files,
            RelayMetrics metrics) {
        this.downloads = downloads;
        this.pushes = pushes;
        this.scheduler = scheduler;
        this.uploads = uploads;
        this.files = files;
        this.metrics = metrics;
    }

    /** When a chunk of a live block was last written. */
    long liveChunkNanos() {
        return liveChunkNanos;
    }

    /** Gives a new download what was pushed before it began. */
    void takeHeldChunks(Download download) {
        Hash digest = download.block.digest();
        ChunkDigests manifest = pushes.manifest(digest);
        if (manifest != null) {
            manifest(digest, manifest);
            pushes.drain(digest, (bytes, chunk) -> store(download, chunk, bytes));
        }
    }

    /** A manifest is found by its own root, so a false one matches no download. */
    void manifest(Hash root, ChunkDigests manifest) {
        Download download = downloads.get(root);
        if (download == null || download.share != null || download.result.isDone()) {
            return;
        }
        uploads.share(download.begin(manifest));
    }

    /** Returns false if the source sent something else than the chunk. */
    boolean take(Connection source, Message.ChunkIn chunk) {
        metrics.receivedBytes.inc(chunk.bytes().readableBytes());
        Download download = downloads.get(chunk.digest());
        boolean toForward = pushes.awaits(chunk.digest(), chunk.chunk());
        ChunkDigests manifest =
                download != null && download.share != null ? download.share.manifest : pushes.manifest(chunk.digest());
        if (manifest == null || !(toForward || (download != null && download.lacks(chunk.chunk())))) {
            return true;
        } else if (!manifest.matches(chunk.chunk(), chunk.bytes().nioBuffer())) {
            LOG.warn("{} sent a corrupt chunk {} of the file {}", source, chunk.chunk(), chunk.digest());
            metrics.corruptChunks.inc();
            source.send(new Message.Corrupt(chunk.digest(), chunk.chunk()));
            return false;
        }
        if (toForward) {
            pushes.forward(chunk);
        }
        keep(chunk);
        return true;
    }

    /** It goes on unchecked, since a replica below may have a base that this one lacks. */
    void takeDelta(Message.ChunkIn delta) {
        metrics.receivedBytes.inc(delta.bytes().readableBytes());
        ChunkDigests manifest = pushes.manifest(delta.digest());
        if (manifest == null || !pushes.awaits(delta.digest(), delta.chunk())) {
            return;
        }
        pushes.forward(delta);
        ByteBuf bytes = ByteBufAllocator.DEFAULT.directBuffer(ChunkDigests.CHUNK_BYTES);
        try {
            if (Deltas.expand(delta.bytes().duplicate(), files, bytes)
                    && manifest.matches(delta.chunk(), bytes.nioBuffer())) {
                metrics.savedBytes.inc(
                        Math.max(0, bytes.readableBytes() - delta.bytes().readableBytes()));
                keep(new Message.ChunkIn(delta.digest(), delta.chunk(), bytes, Delivery.PUSHED));
            }
        } finally {
            bytes.release();
        }
    }

    private void keep(Message.ChunkIn verified) {
        Download download = downloads.get(verified.digest());
        if (download == null) {
            pushes.hold(verified);
        } else {
            store(download, verified.chunk(), verified.bytes());
        }
    }

    private void store(Download download, int chunk, ByteBuf bytes) {
        Share share = download.share;
        if (share == null || download.result.isDone() || !download.lacks(chunk)) {
            return;
        }
        try {
            download.write(chunk, bytes.nioBuffer());
            download.newsNanos = System.nanoTime();
            liveChunkNanos = download.urgency == Urgency.LIVE ? download.newsNanos : liveChunkNanos;
            scheduler.held(share.digest, chunk);
            uploads.gained(share, chunk);
        } catch (IOException e) {
            download.result.completeExceptionally(e);
        }
    }
}
