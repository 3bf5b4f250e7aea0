package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Dialer;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * The sink's side of the relay: verifies and stores the chunks that are pushed to it, and asks the mesh for those that are
 * overdue, as the {@link ChunkScheduler} decides.
 */
final class Downloads implements Connection.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Downloads.class);

    /** How often to look for late chunks while the mesh is being asked. */
    static final Duration TICK = Duration.ofMillis(5);

    /** The same while the trees deliver, when waking up is the only cost. */
    private static final Duration QUIET_TICK = Duration.ofMillis(25);

    /** Counts of stalls climb a tree a level at a time, and changes within this time share a message. */
    private static final Duration REPORT_GAP = Duration.ofMillis(100);

    /** An old block is asked of one source, since each would hash the whole file, and of one more after each wait. */
    private static final Duration NEXT_SOURCE_AFTER = Duration.ofMillis(250);

    /** Longer than a block's first chunks take to cross a fleet, since the whole fleet may then dial the feeds. */
    private static final Duration ASK_FEEDS_AFTER = Duration.ofMillis(600);

    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);

    private final Loop loop;
    private final Uploads uploads;
    private final RelayMetrics metrics;
    private final SourceLinks links;
    private final StallWatch stallWatch = new StallWatch();
    private final Children children;
    private final BlockFiles files;
    private final Pushes pushes;
    private final Parents parents = new Parents();
    private final ChunkScheduler<Connection, Hash> scheduler = new ChunkScheduler<>(new SplittableRandom());
    private final Map<Hash, Download> downloads = new LinkedHashMap<>();
    private final Runnable requestSoon;
    private long liveChunkNanos = System.nanoTime();
    private boolean ticking;
    private boolean closed;

    Downloads(
            Loop loop,
            BiFunction<Endpoint, Consumer<Channel>, Dialer> dial,
            Uploads uploads,
            Children children,
            BlockFiles files,
            RelayMetrics metrics) {
        this.files = files;
        this.children = children;
        pushes = new Pushes(loop, children);
        children.onChange(loop.coalesced(REPORT_GAP, this::subscribe));
        this.loop = loop;
        this.uploads = uploads;
        this.metrics = metrics;
        requestSoon = loop.coalesced(Duration.ZERO, this::request);
        links = new SourceLinks(loop, dial, this, this::sourcesChanged);
    }

    void sources(Sources sources) {
        if (!closed) {
            links.set(sources);
        }
    }

    void start(Download download) {
        download.result.whenComplete((_, _) -> loop.execute(() -> end(download)));
        admit(download);
    }

    void close() {
        closed = true;
        links.close();
        pushes.close();
        downloads.values().forEach(download -> download.result.cancel(false));
    }

    @Override
    public void received(Connection source, Message message) {
        switch (message) {
            case Message.Announce announce -> {
                Hash digest = announce.chunks().root();
                pushes.announced(digest, announce.chunks());
                manifest(digest, announce.chunks());
                return;
            }
            case Message.ChunkIn chunk
            when chunk.delivery() == Delivery.DELTA -> {
                takeDelta(chunk);
                return;
            }
            case Message.ChunkIn chunk
            when chunk.delivery() == Delivery.PUSHED -> {
                take(source, chunk);
                return;
            }
            case Message.Manifest manifest -> manifest(manifest.chunks().root(), manifest.chunks());
            case Message.Have have -> {
                Download download = downloads.get(have.digest());
                if (download != null && download.share != null) {
                    scheduler.offered(source, have.digest(), have.chunks());
                }
            }
            case Message.ChunkIn chunk -> {
                long nowNanos = System.nanoTime();
                scheduler.answered(source, chunk.digest(), chunk.chunk(), take(source, chunk), nowNanos);
                metrics.requestedBytes.inc(chunk.bytes().readableBytes());
            }
            case Message.Declined declined ->
                scheduler.answered(source, declined.digest(), declined.chunk(), false, System.nanoTime());
            default -> source.reject("a source sent a sink's message");
        }
        requestSoon.run();
    }

    @Override
    public void closed(Connection source) {
        scheduler.lost(source);
        parents.closed(source);
        downloads.values().forEach(download -> download.asked.remove(source));
        metrics.sources.set(links.connected().size());
        requestSoon.run();
    }

    private void admit(Download download) {
        Download earlier = downloads.get(download.block.digest());
        if (earlier != null && earlier.result.isDone()) {
            retire(earlier);
        }
        if (closed) {
            download.result.cancel(false);
        } else if (downloads.containsKey(download.block.digest()) || downloads.size() == Uploads.MAX_WANTS) {
            download.result.completeExceptionally(new IllegalStateException(
                    "block " + download.block + " is being fetched already, or too many others are"));
        } else if (!download.result.isDone()) {
            downloads.put(download.block.digest(), download);
            metrics.fetches.set(downloads.size());
            scheduler.want(download.block.digest(), download.chunkCount(), download.urgency);
            takeHeldChunks(download);
            askFirstSources(download);
            keepTicking();
        }
    }

    private void end(Download download) {
        retire(download);
        download.close();
    }

    private void retire(Download download) {
        Hash digest = download.block.digest();
        if (!downloads.remove(digest, download)) {
            return;
        }
        metrics.fetches.set(downloads.size());
        scheduler.forget(digest);
        download.asked.forEach(source -> source.send(new Message.Unwant(digest)));
        if (download.share == null) {
            return;
        }
        if (download.result.isCompletedExceptionally()) {
            uploads.withdraw(download.share);
        } else if (download.urgency == Urgency.LIVE) {
            metrics.receiveSeconds.observe((download.newsNanos - download.startNanos) / 1e9);
            metrics.syncSeconds.observe((System.nanoTime() - download.newsNanos) / 1e9);
            uploads.unpinSoon(download.share);
        } else {
            uploads.unpin(download.share);
        }
    }

    private void sourcesChanged() {
        metrics.sources.set(links.connected().size());
        subscribe();
        downloads.values().forEach(this::askFirstSources);
    }

    private void subscribe() {
        parents.subscribe(links.parents(), children.stalls().plus(new StallCount(stallWatch.hasStalled() ? 1 : 0, 1)));
    }

    private void takeHeldChunks(Download download) {
        Hash digest = download.block.digest();
        ChunkDigests manifest = pushes.manifest(digest);
        if (manifest != null) {
            manifest(digest, manifest);
            pushes.drain(digest, (bytes, chunk) -> store(download, chunk, bytes));
        }
    }

    /** Whether some chunk is not to be expected from the trees. The scheduler asks for no other. */
    private boolean needsMesh(Download download) {
        Hash digest = download.block.digest();
        boolean pushed = download.urgency == Urgency.LIVE && parents.any();
        int limit = pushed ? pushes.overdueBelow(digest, download.startNanos, System.nanoTime()) : Integer.MAX_VALUE;
        scheduler.limit(digest, limit);
        return download.lacksAnyBelow(limit);
    }

    private void askFirstSources(Download download) {
        if (!needsMesh(download)) {
            return;
        }
        if (download.urgency == Urgency.LIVE) {
            links.connected().stream()
                    .filter(source -> !download.asked.contains(source))
                    .forEach(source -> ask(download, source));
        } else if (download.asked.isEmpty()) {
            nextSource(download).ifPresent(source -> ask(download, source));
        }
    }

    private Optional<Connection> nextSource(Download download) {
        return links.forOldBlock().stream()
                .filter(source -> !download.asked.contains(source))
                .findFirst();
    }

    private void ask(Download download, Connection source) {
        download.asked.add(source);
        download.newsNanos = System.nanoTime();
        source.send(new Message.Want(download.block.digest(), download.block.hash()));
    }

    private void keepTicking() {
        if (!ticking && !downloads.isEmpty()) {
            ticking = true;
            boolean asking = downloads.values().stream().anyMatch(download -> !download.asked.isEmpty());
            loop.after((asking ? TICK : QUIET_TICK).toNanos(), () -> {
                ticking = false;
                watchForStalls();
                downloads.values().forEach(this::askFirstSources);
                downloads.values().forEach(this::askMoreIfStuck);
                request();
                keepTicking();
            });
        }
    }

    private void watchForStalls() {
        if (stallWatch.look(System.nanoTime())) {
            metrics.stalled.set(stallWatch.hasStalled() ? 1 : 0);
            subscribe();
        }
    }

    private void askMoreIfStuck(Download download) {
        long quietNanos = System.nanoTime() - download.newsNanos;
        if (quietNanos < NEXT_SOURCE_AFTER.toNanos() || !needsMesh(download)) {
            return;
        }
        nextSource(download).ifPresent(source -> ask(download, source));
        if (download.urgency == Urgency.LIVE && isStarved(download)) {
            // Every block enters the fleet through a few replicas. Just those may have lost their way to the feed.
            links.feeds().stream()
                    .filter(feed -> !download.asked.contains(feed))
                    .forEach(feed -> ask(download, feed));
        }
        if (quietNanos > ASK_AGAIN_AFTER.toNanos() && !scheduler.isOnOffer(download.block.digest())) {
            List.copyOf(download.asked).forEach(source -> ask(download, source));
        }
    }

    private boolean isStarved(Download download) {
        long nowNanos = System.nanoTime();
        return Math.min(nowNanos - download.startNanos, nowNanos - liveChunkNanos) > ASK_FEEDS_AFTER.toNanos()
                && !scheduler.isOnOffer(download.block.digest());
    }

    private void request() {
        for (ChunkScheduler.Request<Connection, Hash> request : scheduler.plan(System.nanoTime())) {
            metrics.repeatedRequests.inc(request.repeat() ? 1 : 0);
            request.source().send(new Message.Request(request.block(), request.chunk(), request.urgency()));
        }
    }

    /** A manifest is found by its own root, so a false one matches no download. */
    private void manifest(Hash root, ChunkDigests manifest) {
        Download download = downloads.get(root);
        if (download == null || download.share != null || download.result.isDone()) {
            return;
        }
        uploads.share(download.begin(manifest));
    }

    /** Returns false if the source sent something else than the chunk. */
    private boolean take(Connection source, Message.ChunkIn chunk) {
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
    private void takeDelta(Message.ChunkIn delta) {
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
