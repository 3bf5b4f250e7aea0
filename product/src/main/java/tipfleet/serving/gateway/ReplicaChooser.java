package tipfleet.serving.gateway;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.FleetIdentity;
import tipfleet.runtime.os.FleetId;
import tipfleet.serving.api.Route;
import tipfleet.serving.link.LinkPacer;
import tipfleet.serving.link.ReplicaLink;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.Read;
import tipfleet.serving.query.ReadKey;

/**
 * Chooses the replica for each attempt of one event loop. A wrong choice costs only time, since every replica answers every
 * query.
 *
 * <p>A query that may need old history goes to an owner of its key. Any other call joins the packet that this loop began
 * last, if that is under a tick old, so a busy loop sends one packet a tick for all of them. Both prefer the gateway's own
 * cells to its spare ones, its own zone to others, and warm replicas to cold ones.
 */
final class ReplicaChooser {
    /** A replica answers a packet's calls together, and this many take it about half a millisecond. */
    static final int MAX_BATCH = 32;

    private static final int DRAWS = 4;
    private static final int ANY_SHARD = -1;

    private final ReplicaPool replicas;
    private final FleetIdentity fleet;
    private @Nullable Shards shards;
    private @Nullable ReplicaLink batchLink;
    private long batchNanos;
    private int batchCalls;

    /** No replica kept up when the packet was begun, which is when sharing packets matters most. */
    private boolean batchIsLastResort;

    ReplicaChooser(ReplicaPool replicas, FleetIdentity fleet) {
        this.replicas = replicas;
        this.fleet = fleet;
    }

    /**
     * One of the {@code allowed} replicas, and one that keeps up if that can be had.
     *
     * @param lateNanos a replica that is further behind does not keep up
     * @param needed whether one that does not keep up is better than none
     */
    @Nullable
    ReplicaLink choose(
            Route.Gated route, long nowNanos, long lateNanos, boolean needed, Predicate<ReplicaLink> allowed) {
        FleetShare share = replicas.share(nowNanos);
        if (replicas.open().isEmpty()) {
            return null;
        }
        var choice = new Choice(share, route.cost(), nowNanos, lateNanos, needed, allowed);
        int shard = share.owners().isShared() ? shardOf(route) : ANY_SHARD;
        ReplicaLink open = nowNanos - batchNanos < LinkPacer.TICK_NANOS && batchCalls < MAX_BATCH ? batchLink : null;
        if (shard == ANY_SHARD
                && open != null
                && (batchIsLastResort
                        ? needed && open.hasRoom(nowNanos) && choice.isOpen(open)
                        : choice.isWarm(open))) {
            batchCalls++;
            return open;
        }
        ReplicaLink chosen = shard == ANY_SHARD ? choice.anyReplica() : choice.ownerOf(shard);
        if (shard == ANY_SHARD || open == null) {
            batchLink = chosen;
            batchNanos = nowNanos;
            batchCalls = 1;
            batchIsLastResort = shard == ANY_SHARD && chosen != null && !choice.keepsUp(chosen);
        }
        return chosen;
    }

    private int shardOf(Route.Gated route) {
        if (shards == null) {
            FleetId id = fleet.id();
            if (id == null) {
                return ANY_SHARD;
            }
            shards = Shards.ofFleet(id.toString());
        }
        Read<?> read = route.read();
        ReadKey key = read == null ? null : read.key();
        return key == null ? ANY_SHARD : key.shard(shards);
    }

    /** Only the last draw begins a search. Otherwise the replica after a run of unusable ones would get all their calls. */
    private static @Nullable ReplicaLink draw(List<ReplicaLink> links, Predicate<ReplicaLink> usable) {
        int at = 0;
        for (int i = 0; i < (links.isEmpty() ? 0 : DRAWS + links.size()); i++) {
            at = i < DRAWS ? ThreadLocalRandom.current().nextInt(links.size()) : (at + 1) % links.size();
            if (usable.test(links.get(at))) {
                return links.get(at);
            }
        }
        return null;
    }

    /** One attempt's search, from the best kind of replica to the worst. A warm replica keeps up, and one that keeps up is open. */
    private final class Choice {
        private final FleetShare share;
        private final CostClass cost;
        private final long nowNanos;
        private final long lateNanos;
        private final boolean needed;
        private final Predicate<ReplicaLink> allowed;
        private final int cell;
        private final double warmEnough = ThreadLocalRandom.current().nextDouble();

        Choice(
                FleetShare share,
                CostClass cost,
                long nowNanos,
                long lateNanos,
                boolean needed,
                Predicate<ReplicaLink> allowed) {
            this.share = share;
            this.cost = cost;
            this.nowNanos = nowNanos;
            this.lateNanos = lateNanos;
            this.needed = needed;
            this.allowed = allowed;
            cell = share.cellAt(ThreadLocalRandom.current().nextDouble());
        }

        boolean isWarm(ReplicaLink link) {
            return keepsUp(link) && !link.isResting(cost, nowNanos) && replicas.warmth(link) > warmEnough;
        }

        /** In an overload no replica does better than to have room, so a call leaves its zone only for that. */
        boolean keepsUp(ReplicaLink link) {
            return (replicas.isOverloaded() ? link.hasRoom(nowNanos) : link.keepsUp(nowNanos, lateNanos))
                    && isOpen(link);
        }

        boolean isOpen(ReplicaLink link) {
            return link.isServing(nowNanos) && allowed.test(link);
        }

        @Nullable
        ReplicaLink anyReplica() {
            if (replicas.isSaturated()) {
                return needed ? leastLoaded(replicas.open(), each -> each) : null;
            }
            ReplicaLink link = betterOfTwo(replicas.openIn(cell), this::isWarm);
            link = link != null ? link : betterOfTwo(replicas.openNear(), this::isWarm);
            link = link != null ? link : betterOfTwo(replicas.open(), this::isWarm);
            link = link != null ? link : betterOfTwo(replicas.openNear(), this::keepsUp);
            link = link != null ? link : betterOfTwo(replicas.open(), this::keepsUp);
            return link != null || !needed ? link : leastLoaded(replicas.open(), each -> each);
        }

        /** Any other replica passes part of the work on to an owner, so it helps only with a hot key, or if no owner can be asked. */
        @Nullable
        ReplicaLink ownerOf(int shard) {
            List<String> owners = share.owners().of(shard);
            ReplicaLink link =
                    first(owners, owner -> share.owners().cellOf(owner.replicaId()) == cell && isWarm(owner));
            link = link != null ? link : first(owners, owner -> replicas.isNear(owner) && isWarm(owner));
            link = link != null ? link : first(owners, this::isWarm);
            link = link != null ? link : first(owners, owner -> replicas.isNear(owner) && keepsUp(owner));
            link = link != null ? link : first(owners, this::keepsUp);
            if (link != null) {
                return link;
            }
            ReplicaLink behind = leastLoaded(owners, replicas::openTo);
            if (behind != null && (behind.hasRoom(nowNanos) || !replicas.hasTimeToSpare())) {
                return needed ? behind : null;
            }
            link = standIn(shard, this::keepsUp);
            return link != null || !needed ? link : behind != null ? behind : anyReplica();
        }

        /** Of two drawn at random, the one with less load. So a stalled replica collects few calls from the first. */
        private @Nullable ReplicaLink betterOfTwo(List<ReplicaLink> links, Predicate<ReplicaLink> usable) {
            ReplicaLink first = draw(links, usable);
            if (first == null || first.load(nowNanos) == 0) {
                return first;
            }
            ReplicaLink second = draw(links, link -> !link.equals(first) && usable.test(link));
            return second != null && second.load(nowNanos) < first.load(nowNanos) ? second : first;
        }

        /** Two draws will not do here: with most replicas cold, they would often miss the few that can take the call. */
        private <T> @Nullable ReplicaLink leastLoaded(List<T> candidates, Function<T, @Nullable ReplicaLink> linkOf) {
            ReplicaLink best = null;
            for (T candidate : candidates) {
                ReplicaLink link = linkOf.apply(candidate);
                if (link != null && isOpen(link) && (best == null || link.load(nowNanos) < best.load(nowNanos))) {
                    best = link;
                }
            }
            return best;
        }

        private @Nullable ReplicaLink first(List<String> ids, Predicate<ReplicaLink> usable) {
            for (String id : ids) {
                ReplicaLink link = replicas.openTo(id);
                if (link != null && usable.test(link)) {
                    return link;
                }
            }
            return null;
        }

        /** Always the same one for a shard, so that each replica has to ask few others. */
        private @Nullable ReplicaLink standIn(int shard, Predicate<ReplicaLink> usable) {
            List<String> ids = replicas.open().stream()
                    .filter(usable)
                    .map(ReplicaLink::replicaId)
                    .toList();
            return ids.isEmpty() ? null : Objects.requireNonNull(replicas.openTo(Owners.bestOf(shard, ids)));
        }
    }
}
