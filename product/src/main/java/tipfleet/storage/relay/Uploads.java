package tipfleet.storage.relay;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Headroom;

/** The source's side of the relay: tells sinks what this node has, and sends what they ask for. */
final class Uploads implements Connection.Handler {
    static final int MAX_WANTS = 1024;

    /**
     * One packet to every sink for every chunk would outnumber the packets that carry the block. So offers ride with
     * chunks, and a sink that is getting none hears of new ones only this often.
     */
    static final Duration ANNOUNCE_GAP = Duration.ofMillis(20);

    private static final Logger LOG = LoggerFactory.getLogger(Uploads.class);
    private static final int MAX_WAITING_REQUESTS = 16_384;

    /** A file that has just come stays open this long, for sinks that hear of its block late. Opening it again means hashing it. */
    private static final Duration LINGER = Duration.ofSeconds(3);

    private record Waiting(Connection sink, Message.Request request) {}

    private final RelayLoop loop;
    private final ShareOpener opener;
    private final Children children;
    private final RelayMetrics metrics;
    private final Map<Connection, Set<Hash>> wants = new LinkedHashMap<>();
    private final Map<Hash, OfferedBlock> shares = new HashMap<>();
    private final Set<Hash> opening = new HashSet<>();
    private final Queue<Waiting> throttled = new ArrayDeque<>();
    private final Throttle throttle = new Throttle(System.nanoTime());
    private final Runnable announceSoon;
    private boolean throttleTimerSet;
    private boolean closed;
    private volatile boolean answersQueries;

    Uploads(RelayLoop loop, ShareOpener opener, Children children, RelayMetrics metrics) {
        this.children = children;
        this.loop = loop;
        this.opener = opener;
        this.metrics = metrics;
        announceSoon = loop.coalesced(ANNOUNCE_GAP, this::announce);
    }

    /** Any thread may call it. */
    void yieldToQueries(boolean yields) {
        answersQueries = yields;
    }

    boolean yieldsToQueries() {
        return answersQueries;
    }

    void accepted(Channel channel) {
        wants.put(Connection.install(channel, this), new HashSet<>());
    }

    /** Offers a file in place of any other copy of it. */
    void share(OfferedBlock share) {
        OfferedBlock replaced = shares.put(share.digest, share);
        if (replaced != null) {
            replaced.file.release();
        }
        wants.forEach((sink, digests) -> {
            if (digests.contains(share.digest)) {
                join(share, sink);
            }
        });
        withdrawIfUnused(share);
    }

    void gained(OfferedBlock share, int chunk) {
        share.offers.hold(chunk, chunk + 1);
        if (share.offers.hasSinks()) {
            announceSoon.run();
        }
    }

    void unpinSoon(OfferedBlock share) {
        loop.after(LINGER.toNanos(), () -> unpin(share));
    }

    private void unpin(OfferedBlock share) {
        share.pinned = false;
        withdrawIfUnused(share);
    }

    void withdraw(OfferedBlock share) {
        if (shares.remove(share.digest, share)) {
            share.file.release();
        }
    }

    void close() {
        closed = true;
        List.copyOf(shares.values()).forEach(this::withdraw);
    }

    @Override
    public void received(Connection sink, Message message) {
        switch (message) {
            case Message.Subscribe subscription -> children.subscribe(sink, subscription);
            case Message.Want want -> want(sink, want);
            case Message.Unwant unwant -> unwant(sink, unwant.digest());
            case Message.Request request -> request(sink, request);
            case Message.Corrupt corrupt -> recheck(sink, corrupt);
            default -> sink.reject("a sink sent a source's message");
        }
    }

    @Override
    public void closed(Connection sink) {
        List.copyOf(wants.getOrDefault(sink, Set.of())).forEach(digest -> unwant(sink, digest));
        wants.remove(sink);
        children.closed(sink);
        throttled.removeIf(waiting -> waiting.sink == sink);
    }

    private void want(Connection sink, Message.Want want) {
        Set<Hash> digests = wants.get(sink);
        if (digests == null || (digests.add(want.digest()) && digests.size() > MAX_WANTS)) {
            sink.reject("it wants more than " + MAX_WANTS + " blocks at once");
            return;
        }
        OfferedBlock share = shares.get(want.digest());
        if (share != null) {
            join(share, sink);
        } else if (opening.add(want.digest())) {
            openStored(want);
        }
    }

    private void openStored(Message.Want want) {
        loop.offload(
                () -> opener.open(want.block(), want.digest()),
                found -> {
                    opening.remove(want.digest());
                    if (shares.containsKey(want.digest())) {
                        found.ifPresent(share -> share.file.release());
                    } else {
                        found.ifPresent(this::share);
                    }
                },
                failure -> {
                    opening.remove(want.digest());
                    LOG.warn("cannot offer block {} to a peer: {}", want.block(), failure.toString());
                });
    }

    private void join(OfferedBlock share, Connection sink) {
        share.offers.join(sink);
        sink.send(new Message.Manifest(share.manifest));
        announceSoon.run();
    }

    private void unwant(Connection sink, Hash digest) {
        wants.getOrDefault(sink, new HashSet<>()).remove(digest);
        OfferedBlock share = shares.get(digest);
        if (share != null) {
            share.offers.leave(sink);
            withdrawIfUnused(share);
        }
    }

    private void withdrawIfUnused(OfferedBlock share) {
        if (closed || (!share.pinned && !share.offers.hasSinks())) {
            withdraw(share);
        }
    }

    private void announce() {
        for (OfferedBlock share : shares.values()) {
            share.offers.announce((sink, chunks) -> sink.send(new Message.Have(share.digest, chunks)));
        }
    }

    private void request(Connection sink, Message.Request request) {
        if (request.urgency() == Urgency.LIVE) {
            send(sink, request);
        } else if (throttled.size() < MAX_WAITING_REQUESTS) {
            throttled.add(new Waiting(sink, request));
            sendThrottled();
        } else {
            sink.send(new Message.Declined(request.digest(), request.chunk()));
        }
    }

    private void sendThrottled() {
        while (!throttled.isEmpty() && !throttleTimerSet) {
            long waitNanos = throttle.waitNanos(System.nanoTime());
            if (waitNanos > 0) {
                throttleTimerSet = true;
                loop.after(waitNanos, () -> {
                    throttleTimerSet = false;
                    sendThrottled();
                });
            } else {
                Waiting next = throttled.remove();
                send(next.sink, next.request);
            }
        }
    }

    private void send(Connection sink, Message.Request request) {
        OfferedBlock share = shares.get(request.digest());
        if (share == null || !share.offers.holds(request.chunk())) {
            sink.send(new Message.Declined(request.digest(), request.chunk()));
            return;
        }
        int bytes = share.file.length(request.chunk());
        throttle.charge(bytes, answersQueries ? Headroom.spareBytesPerSecond() : Long.MAX_VALUE, System.nanoTime());
        metrics.sentBytes.inc(bytes);
        sink.send(new Message.ChunkOut(share.digest, request.chunk(), share.file.region(request.chunk())));
        share.offers.requested(sink);
        share.offers.announceTo(sink, chunks -> sink.send(new Message.Have(share.digest, chunks)));
        announceSoon.run();
    }

    private void recheck(Connection sink, Message.Corrupt corrupt) {
        OfferedBlock share = shares.get(corrupt.digest());
        if (share == null || !share.offers.holds(corrupt.chunk())) {
            return;
        }
        share.file.retain();
        loop.offload(
                () -> opener.recheck(share, corrupt.chunk()),
                sound -> {
                    share.file.release();
                    if (sound) {
                        share.offers.offerAgain(sink, corrupt.chunk());
                        announceSoon.run();
                    } else {
                        LOG.warn("chunk {} of block {} is damaged on this node", corrupt.chunk(), share.block);
                        withdraw(share);
                    }
                },
                failure -> share.file.release());
    }
}
