package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Network;
import tipfleet.serving.link.ByteBudget;
import tipfleet.serving.link.LinkPacer;
import tipfleet.serving.link.ReplicaLink;

/** A gateway's links to its replicas, and the choice among them. Any thread may use it. */
final class ReplicaPool implements AutoCloseable {
    /** More than this at one replica is a queue that no client would wait for. */
    static final int MAX_OUTSTANDING = 4096;

    /** Large answers that are arriving. Those that have arrived are counted with their clients' connections. */
    private static final long ARRIVING_BYTES = 192 << 20;

    private static final int DRAWS = 16;

    /** A replica that is not ready is asked again this often, in a small fleet. It also says so by itself at each new tip. */
    private static final long UNREADY_PING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int SMALL_FLEET = 50;

    private final Network network;
    private final List<LinkPacer> pacers = new ArrayList<>();
    private final ByteBudget largeAnswers = new ByteBudget(ARRIVING_BYTES);
    private final List<ReplicaLink> retiring = new ArrayList<>();
    private int dialled;
    private volatile List<ReplicaLink> links = List.of();
    private volatile int serving;
    private volatile long servingNanos = System.nanoTime();

    ReplicaPool(Network network, EventLoopGroup loops) {
        this.network = network;
        loops.forEach(loop -> pacers.add(new LinkPacer((EventLoop) loop)));
    }

    /** New replicas are used once they say that they are ready. Those that are left out finish what they have begun. */
    synchronized void setReplicas(List<Endpoint> replicas) {
        Map<Endpoint, ReplicaLink> old = new HashMap<>();
        links.forEach(link -> old.put(link.endpoint(), link));
        links = replicas.stream()
                .distinct()
                .map(replica -> old.containsKey(replica)
                        ? old.remove(replica)
                        : new ReplicaLink(network, pacers.get(dialled++ % pacers.size()), replica, largeAnswers))
                .toList();
        retiring.addAll(old.values());
    }

    /** Of two links to replicas with one name, the ready one. */
    Map<String, ReplicaLink> byReplicaId() {
        return links.stream()
                .collect(Collectors.toMap(
                        ReplicaLink::replicaId, link -> link, (one, other) -> one.isReady() ? one : other));
    }

    boolean anySaysLedgerIsLost() {
        return links.stream().anyMatch(link -> link.isReady() && link.ledgerLost());
    }

    int listed() {
        return links.size();
    }

    /** How many replicas were ready and alive at the last check. */
    int serving() {
        return serving;
    }

    /** When some replica last was. Requests wait through a short outage, but not each anew in a long one. */
    long lastServingNanos() {
        return servingNanos;
    }

    /**
     * Of two replicas drawn at random, the one with less outstanding. So a replica that has stalled collects few calls
     * even before its silence gives it away.
     */
    @Nullable
    ReplicaLink choose(Predicate<ReplicaLink> usable) {
        List<ReplicaLink> all = links;
        ReplicaLink first = draw(all, usable);
        if (first == null || first.outstanding() == 0) {
            return first;
        }
        ReplicaLink second = draw(all, link -> !link.equals(first) && usable.test(link));
        return second != null && second.outstanding() < first.outstanding() ? second : first;
    }

    /** Call it every few milliseconds. */
    synchronized void check(long nowNanos) {
        long unreadyPingNanos = UNREADY_PING_NANOS * Math.max(1, links.size() / SMALL_FLEET);
        int count = 0;
        for (ReplicaLink link : links) {
            link.check(nowNanos, unreadyPingNanos);
            count += link.isReady() && link.silenceNanos(nowNanos) < ReplicaLink.DEAD_SILENCE_NANOS ? 1 : 0;
        }
        serving = count;
        if (count > 0) {
            servingNanos = nowNanos;
        }
        retiring.removeIf(link -> {
            link.check(nowNanos, unreadyPingNanos);
            boolean done = link.outstanding() == 0;
            if (done) {
                link.close();
            }
            return done;
        });
    }

    @Override
    public synchronized void close() {
        links.forEach(ReplicaLink::close);
        retiring.forEach(ReplicaLink::close);
    }

    private static @Nullable ReplicaLink draw(List<ReplicaLink> all, Predicate<ReplicaLink> usable) {
        // Only the last draw begins a search. Otherwise the replica after a run of unusable ones would get all their
        // calls.
        int at = 0;
        for (int i = 0; i < (all.isEmpty() ? 0 : DRAWS + all.size()); i++) {
            at = i < DRAWS ? ThreadLocalRandom.current().nextInt(all.size()) : (at + 1) % all.size();
            ReplicaLink link = all.get(at);
            if (usable.test(link)) {
                return link;
            }
        }
        return null;
    }

    static boolean isUsable(ReplicaLink link, long nowNanos, long maxSilenceNanos) {
        return link.isReady() && link.outstanding() < MAX_OUTSTANDING && link.silenceNanos(nowNanos) < maxSilenceNanos;
    }
}
