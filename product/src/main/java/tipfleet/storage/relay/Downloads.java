package tipfleet.storage.relay;

import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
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

/** The sink's side of the relay: carries out the {@link ChunkScheduler}'s requests, and verifies what comes back. */
final class Downloads implements Connection.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Downloads.class);

    /** How often to look for late chunks, paced ones and stalls while a block is wanted. */
    static final Duration TICK = Duration.ofMillis(5);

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
    private final Headroom headroom = new Headroom(System.nanoTime());
    private final ChunkScheduler<Connection, Hash> scheduler = new ChunkScheduler<>(new SplittableRandom(), headroom);
    private final Map<Hash, Download> downloads = new LinkedHashMap<>();
    private final Runnable requestSoon;
    private long liveChunkNanos = System.nanoTime();
    private boolean ticking;
    private boolean closed;

    Downloads(Loop loop, BiFunction<Endpoint, Consumer<Channel>, Dialer> dial, Uploads uploads, RelayMetrics metrics) {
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
        downloads.values().forEach(download -> download.result.cancel(false));
    }

    @Override
    public void received(Connection source, Message message) {
        switch (message) {
            case Message.Manifest manifest -> manifest(manifest.chunks());
            case Message.Have have -> {
                Download download = downloads.get(have.digest());
                if (download != null && download.share != null) {
                    scheduler.offered(source, have.digest(), have.chunks());
                }
            }
            case Message.ChunkIn chunk -> {
                long nowNanos = System.nanoTime();
                scheduler.answered(source, chunk.digest(), chunk.chunk(), store(source, chunk), nowNanos);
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
        downloads.values().forEach(this::askFirstSources);
    }

    private void askFirstSources(Download download) {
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
            loop.after(TICK.toNanos(), () -> {
                ticking = false;
                watchForStalls();
                downloads.values().forEach(this::askMoreIfStuck);
                request();
                keepTicking();
            });
        }
    }

    private void watchForStalls() {
        long nowNanos = System.nanoTime();
        if (stallWatch.stalled(nowNanos)) {
            headroom.stalled(nowNanos);
        }
        metrics.chunkGapSeconds.set(headroom.gapNanos(nowNanos) / 1e9);
    }

    private void askMoreIfStuck(Download download) {
        long quietNanos = System.nanoTime() - download.newsNanos;
        if (download.isWhole() || quietNanos < NEXT_SOURCE_AFTER.toNanos()) {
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
    private void manifest(ChunkDigests manifest) {
        Download download = downloads.get(manifest.root());
        if (download == null || download.share != null || download.result.isDone()) {
            return;
        }
        uploads.share(download.begin(manifest));
    }

    /** Returns false if the source sent something else than the chunk. */
    private boolean store(Connection source, Message.ChunkIn chunk) {
        metrics.receivedBytes.inc(chunk.bytes().readableBytes());
        Download download = downloads.get(chunk.digest());
        if (download == null || download.share == null || download.result.isDone() || !download.lacks(chunk.chunk())) {
            return true;
        }
        Share share = download.share;
        ByteBuffer bytes = chunk.bytes().nioBuffer();
        if (!share.manifest.matches(chunk.chunk(), bytes)) {
            LOG.warn("{} sent a corrupt chunk {} of block {}", source, chunk.chunk(), download.block);
            metrics.corruptChunks.inc();
            source.send(new Message.Corrupt(chunk.digest(), chunk.chunk()));
            return false;
        }
        try {
            download.write(chunk.chunk(), bytes);
            download.newsNanos = System.nanoTime();
            liveChunkNanos = download.urgency == Urgency.LIVE ? download.newsNanos : liveChunkNanos;
            scheduler.held(share.digest, chunk.chunk());
            uploads.gained(share, chunk.chunk());
        } catch (IOException e) {
            download.result.completeExceptionally(e);
        }
        return true;
    }
}
