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
 * A thread of a gateway that has links, a cache, queues and hedges. As a rule there is one, so a replica has one link for each gateway, and the
 * calls of all the gateway's clients share its packets. This class gives a {@link Forwarder} that thread, and the network.
 */
final class Hub implements AutoCloseable {
    final Forwarder forwarder;

    private final EventLoop loop;
    private final Hubs all;
    private final LongSupplier clock;
    private final GatewaySlots slots;
    private final Meeter meeter;
    private @Nullable Future<?> sweeps;
    private @Nullable Shards shards;

    Hub(EventLoop loop, Hubs all, Function<Hub, Meeter> meeters) {
        this.loop = loop;
        this.all = all;
        clock = all.clock;
        forwarder = new Forwarder(new Host(), all.polls, new SplittableRandom());
        forwarder.cache.setMostBytes(all.cacheBytes());
        slots = new GatewaySlots(forwarder.requests::sum, clock.getAsLong());
        meeter = meeters.apply(this);
    }

    /** Begins to link to the gateway's share. */
    void start() {
        loop.execute(ShortSlices::forCallingThread);
        sweeps = loop.scheduleWithFixedDelay(
                Lifecycle.orCrash(forwarder::sweep), 0, Forwarder.SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    EventLoop loop() {
        return loop;
    }

    /** Only for the hub's thread. */
    OwnerLinks ownerLinks() {
        return new OwnerRoutes(forwarder);
    }

    /** Pays for the hedges of calls and searches alike. Only for the hub's thread. */
    RetryBudget budget() {
        return forwarder.budget;
    }

    /** Any thread may ask. */
    Owners owners() {
        return all.replicas.share().owners();
    }

    /** Whether enough of its links are open for it to take calls. Any thread may ask. */
    boolean hasLinks() {
        return forwarder.pool.summary().ready();
    }

    @Override
    public void close() {
        if (sweeps != null) {
            sweeps.cancel(false);
        }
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
            return new ReplicaLink(all.network, loop, clock, replica, slots, all.largeAnswers, heard, meeter);
        }

        @Override
        public FleetShare share() {
            return all.replicas.share();
        }

        @Override
        public @Nullable Shards shards() {
            FleetId id = shards == null ? all.network.fleet().id() : null;
            if (id != null) {
                shards = Shards.ofFleet(id.toString());
            }
            return shards;
        }
    }
}
