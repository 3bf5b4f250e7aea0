package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.ShortSlices;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.link.CallLink;
import tipfleet.serving.link.GatewaySlots;
import tipfleet.serving.link.Meeter;
import tipfleet.serving.link.ReplicaLink;
import tipfleet.serving.peer.OwnerLinks;

/**
 * The one thread of a gateway that has its links, cache, queues and hedges. A replica so has one link for each gateway, and the calls of all the
 * gateway's clients share its packets. This class gives the {@link Forwarder} that thread, and the network.
 */
public final class Hub implements AutoCloseable {
    /** Large answers that are arriving. Those that have arrived are counted with their clients' connections. */
    private static final long ARRIVING_BYTES = 192 << 20;

    final Forwarder forwarder;
    final ReplicaSet replicas;

    private final EventLoop loop;
    private final Network network;
    private final LongSupplier clock;
    private final FairBudget largeAnswers = new FairBudget(ARRIVING_BYTES);
    private final GatewaySlots slots;
    private final Meeter meeter;
    private final Future<?> sweeps;
    private @Nullable Shards shards;

    Hub(EventLoop loop, Network network, TipProofs polls, Function<Hub, Meeter> meeters, LongSupplier clock) {
        this.loop = loop;
        this.network = network;
        this.clock = clock;
        forwarder = new Forwarder(new Host(), polls, new SplittableRandom());
        replicas = new ReplicaSet(network.zone(), forwarder.pool, clock);
        slots = new GatewaySlots(forwarder.requests::sum, clock.getAsLong());
        meeter = meeters.apply(this);
        loop.execute(ShortSlices::forCallingThread);
        sweeps = loop.scheduleWithFixedDelay(
                Lifecycle.orCrash(forwarder::sweep), 0, Forwarder.SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    public EventLoop loop() {
        return loop;
    }

    /** Only for the hub's thread. */
    public OwnerLinks ownerLinks() {
        return new OwnerRoutes(forwarder);
    }

    /** Pays for the hedges of calls and searches alike. Only for the hub's thread. */
    public RetryBudget budget() {
        return forwarder.budget;
    }

    /** Any thread may ask. */
    public Owners owners() {
        return replicas.share().owners();
    }

    /** Whether a query would be answered now, as far as is known. Any thread may ask. */
    boolean isReady() {
        return forwarder.pool.summary().ready() && forwarder.proofs.lastTip() != null && !replicas.standsAside();
    }

    @Override
    public void close() {
        sweeps.cancel(false);
        replicas.close();
        Loops.offer(loop, forwarder.pool::close);
    }

    private final class Host implements Forwarder.Host {
        @Override
        public long nowNanos() {
            return clock.getAsLong();
        }

        @Override
        public void execute(Runnable task) {
            Loops.offer(loop, Lifecycle.orCrash(task));
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            if (!loop.isShuttingDown()) {
                loop.schedule(Lifecycle.orCrash(task), delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public CallLink dial(Endpoint replica, Runnable heard) {
            return new ReplicaLink(network, loop, clock, replica, slots, largeAnswers, heard, meeter);
        }

        @Override
        public FleetShare share() {
            return replicas.share();
        }

        @Override
        public @Nullable Shards shards() {
            FleetId id = shards == null ? network.fleet().id() : null;
            if (id != null) {
                shards = Shards.ofFleet(id.toString());
            }
            return shards;
        }
    }
}
