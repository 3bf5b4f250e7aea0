package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.api.AnswerCache;
import tipfleet.serving.link.Meeter;

/**
 * A gateway's hubs. The first takes all calls until they are too many for one thread. Further ones then start on the clients' loops, as
 * {@link HubCount} says, until each loop is its own hub and hands nothing over. They share one poll and one share of the fleet. Any thread may use it.
 */
final class Hubs implements AutoCloseable {
    /** Large answers that are arriving. Those that have arrived are counted with their clients' connections. */
    private static final long ARRIVING_BYTES = 192 << 20;

    private static final int ALL_CACHES_BYTES = 4 * AnswerCache.MAX_BYTES;
    private static final long REVIEW_MILLIS = 250;

    final Network network;
    final TipProofs polls;
    final LongSupplier clock;
    final FairBudget largeAnswers = new FairBudget(ARRIVING_BYTES);
    final Hub first;
    final ReplicaSet replicas;

    private final List<EventLoop> loops;
    private final Function<Hub, Meeter> meeters;
    private final HubCount count;
    private final Future<?> reviews;

    /** Each but the first runs on the loop of its own index. One that has started keeps its links until the gateway closes. */
    private final List<Hub> started = new CopyOnWriteArrayList<>();

    private volatile int inUse = 1;
    private boolean closed;

    /** @param loops serve the clients */
    Hubs(
            EventLoop firstLoop,
            List<EventLoop> loops,
            Network network,
            TipProofs polls,
            Function<Hub, Meeter> meeters,
            LongSupplier clock) {
        this.loops = loops;
        this.network = network;
        this.polls = polls;
        this.meeters = meeters;
        this.clock = clock;
        count = new HubCount(loops.size(), clock.getAsLong());
        first = new Hub(firstLoop, this, meeters);
        replicas = new ReplicaSet(network.zone(), first.forwarder.pool, clock);
        start(first);
        reviews = firstLoop.scheduleWithFixedDelay(
                Lifecycle.orCrash(this::review), REVIEW_MILLIS, REVIEW_MILLIS, TimeUnit.MILLISECONDS);
    }

    int indexOf(EventLoop loop) {
        return loops.indexOf(loop);
    }

    /** The hub that takes the next calls of the clients' loop with that index. */
    Hub forLoop(int index) {
        return started.get(index % inUse);
    }

    int inUse() {
        return inUse;
    }

    int cacheBytes() {
        return Math.min(AnswerCache.MAX_BYTES, ALL_CACHES_BYTES / loops.size());
    }

    long sum(ToLongFunction<Forwarder> figure) {
        return started.stream()
                .mapToLong(hub -> figure.applyAsLong(hub.forwarder))
                .sum();
    }

    /** How many the gateway has had for replicas, cached ones included. */
    long requests() {
        return sum(forwarder -> forwarder.requests.sum());
    }

    /** Whether a query would be answered now, as far as is known. */
    boolean isReady() {
        return first.hasLinks() && first.forwarder.proofs.lastTip() != null && !replicas.standsAside();
    }

    @Override
    public synchronized void close() {
        closed = true;
        reviews.cancel(false);
        replicas.close();
        started.forEach(Hub::close);
    }

    /** A hub comes into use once its links are open, and stays in use if they break, since the others' will have too. */
    private synchronized void review() {
        int wanted = count.update(requests(), clock.getAsLong());
        while (!closed && started.size() < wanted) {
            start(new Hub(loops.get(started.size()), this, meeters));
        }
        int usable = Math.min(inUse, wanted);
        while (usable < Math.min(wanted, started.size()) && started.get(usable).hasLinks()) {
            usable++;
        }
        inUse = usable;
    }

    private void start(Hub hub) {
        started.add(hub);
        hub.start();
    }
}
