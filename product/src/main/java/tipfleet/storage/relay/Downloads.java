package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Dialer;

/**
 * The sink's side of the relay: subscribes to the trees, keeps the downloads, and asks the mesh for the chunks that are
 * overdue, as the {@link ChunkScheduler} decides.
 */
final class Downloads implements Connection.Handler {
    /** How often to look for late chunks while the mesh is being asked. */
    static final Duration TICK = Duration.ofMillis(5);

    /** The same while the trees deliver, when waking up is the only cost. */
    private static final Duration QUIET_TICK = Duration.ofMillis(25);

    /** Counts of stalls climb a tree a level at a time, and changes within this time share a message. */
    private static final Duration REPORT_GAP = Duration.ofMillis(100);

    /** An old block is asked of one serving source, since each would hash the whole file, and of one more after each wait. */
    private static final Duration NEXT_SOURCE_AFTER = Duration.ofMillis(250);

    /**
     * Replicas that return together ask each other for an old block, and a serving peer only after a random wait of up to this much more.
     * Short waits are rare, so a few fetch the block, and its chunks reach the rest before their waits end.
     */
    private static final Duration LONGEST_FELLOWS_LEAD = Duration.ofSeconds(2);

    /** Longer than a block's first chunks take to cross a fleet, since the whole fleet may then dial the feeds. */
    private static final Duration ASK_FEEDS_AFTER = Duration.ofMillis(600);

    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);

    private static final Duration KEEP_BASES_OPEN = Duration.ofSeconds(1);

    private final RelayLoop loop;
    private final Uploads uploads;
    private final RelayMetrics metrics;
    private final SourceLinks links;
    private final StallWatch stallWatch = new StallWatch();
    private final Children children;
    private final ChunkReceiver receiver;
    private final Pushes pushes;
    private final Parents parents = new Parents();
    private final SplittableRandom random = new SplittableRandom();
    private final ChunkScheduler<Connection, Hash> scheduler = new ChunkScheduler<>(random);
    private final Map<Hash, Download> downloads = new LinkedHashMap<>();
    private final Runnable requestSoon;
    private boolean ticking;
    private boolean closed;

    Downloads(
            RelayLoop loop,
            @Nullable String zone,
            BiFunction<Endpoint, Consumer<Channel>, Dialer> dial,
            Uploads uploads,
            Children children,
            EarlyChunks early,
            RelayStorage files,
            RelayMetrics metrics) {
        this.children = children;
        pushes = new Pushes(loop, children, early);
        children.onChange(loop.coalesced(REPORT_GAP, this::subscribe));
        this.loop = loop;
        this.uploads = uploads;
        this.metrics = metrics;
        DeltaBases bases = new DeltaBases(files, close -> loop.after(KEEP_BASES_OPEN.toNanos(), close));
        receiver =
                new ChunkReceiver(Collections.unmodifiableMap(downloads), pushes, scheduler, uploads, bases, metrics);
        requestSoon = loop.coalesced(Duration.ZERO, this::request);
        links = new SourceLinks(loop, zone, dial, this, this::sourcesChanged);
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

    /** Any thread may ask. */
    long oldChunks() {
        return receiver.oldChunks();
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
                pushes.announced(announce);
                receiver.manifest(announce.chunks());
                return;
            }
            case Message.Push chunk -> {
                count(source, chunk.bytes());
                receiver.takePushed(source, chunk);
                watchForStalls();
                return;
            }
            case Message.Manifest manifest -> receiver.manifest(manifest.chunks());
            case Message.Have have -> {
                Download download = downloads.get(have.digest());
                if (download != null && download.share != null) {
                    scheduler.offered(source, have.digest(), have.chunks());
                }
            }
            case Message.ChunkIn chunk -> {
                count(source, chunk.bytes());
                long nowNanos = System.nanoTime();
                scheduler.answered(
                        source, chunk.digest(), chunk.chunk(), receiver.takeRequested(source, chunk), nowNanos);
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

    private void count(Connection source, ByteBuf chunk) {
        metrics.receivedBytes.inc(chunk.readableBytes());
        metrics.crossZoneBytes.inc(links.isInAnotherZone(source) ? chunk.readableBytes() : 0);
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
            download.fellowsLeadNanos = (long) (Math.sqrt(random.nextDouble()) * LONGEST_FELLOWS_LEAD.toNanos());
            metrics.fetches.set(downloads.size());
            scheduler.want(download.block.digest(), download.chunkCount(), download.urgency);
            receiver.takeHeldChunks(download);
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
            return;
        }
        if (download.urgency == Urgency.LIVE) {
            metrics.receiveSeconds.observe((download.newsNanos - download.startNanos) / 1e9);
            metrics.syncSeconds.observe((System.nanoTime() - download.newsNanos) / 1e9);
        }
        uploads.unpinSoon(download.share);
    }

    private void sourcesChanged() {
        metrics.sources.set(links.connected().size());
        subscribe();
        downloads.values().forEach(this::askFirstSources);
    }

    private void subscribe() {
        parents.subscribe(links.parents(), children.stalls().plus(new StallCount(stallWatch.hasStalled() ? 1 : 0, 1)));
    }

    /** Whether some chunk is not to be expected from the trees. The scheduler asks for no other. */
    private boolean needsMesh(Download download) {
        Hash digest = download.block.digest();
        boolean pushed = download.urgency == Urgency.LIVE && parents.any();
        int limit = pushed
                ? pushes.overdueBelow(download.block, download.startNanos, System.nanoTime())
                : Integer.MAX_VALUE;
        scheduler.limit(digest, limit);
        return download.lacksAnyBelow(limit);
    }

    private void askFirstSources(Download download) {
        if (!needsMesh(download)) {
            return;
        }
        boolean returning = isAmongFellows();
        if (download.urgency == Urgency.CATCH_UP && download.asked.isEmpty() && !returning) {
            nextSource(download).ifPresent(source -> ask(download, source));
        }
        (download.urgency == Urgency.LIVE && !returning ? links.connected() : links.others())
                .stream().filter(source -> !download.asked.contains(source)).forEach(source -> ask(download, source));
    }

    /** Whether this replica and most of its sources are catching up. Those that serve then have the load of the missing ones too. */
    private boolean isAmongFellows() {
        return !uploads.yieldsToQueries() && links.areReturning();
    }

    private Optional<Connection> nextSource(Download download) {
        return links.inTurn().stream()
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
        if (!isStuck(download, quietNanos) || !needsMesh(download)) {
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

    /** An old block that is on offer is only waiting its turn, as long as others arrive. */
    private boolean isStuck(Download download, long quietNanos) {
        if (download.urgency == Urgency.LIVE) {
            return quietNanos >= NEXT_SOURCE_AFTER.toNanos();
        }
        long patienceNanos = NEXT_SOURCE_AFTER.toNanos() + (isAmongFellows() ? download.fellowsLeadNanos : 0);
        return quietNanos >= patienceNanos
                && (System.nanoTime() - receiver.oldChunkNanos() >= patienceNanos
                        || !scheduler.isOnOffer(download.block.digest()));
    }

    private boolean isStarved(Download download) {
        long nowNanos = System.nanoTime();
        return Math.min(nowNanos - download.startNanos, nowNanos - receiver.liveChunkNanos())
                        > ASK_FEEDS_AFTER.toNanos()
                && !scheduler.isOnOffer(download.block.digest());
    }

    private void request() {
        for (ChunkScheduler.Request<Connection, Hash> request : scheduler.plan(System.nanoTime())) {
            metrics.repeatedRequests.inc(request.repeat() ? 1 : 0);
            request.source().send(new Message.Request(request.block(), request.chunk(), request.urgency()));
        }
    }
}
