package tipfleet.serving.gateway;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.OwnerTracker;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.api.Route;
import tipfleet.serving.link.ReplicaLink;

/**
 * Knows which replicas own each key's old history, by ranking the roster as the replicas do. A wrong guess costs only a
 * hop, since every replica answers every query. Any thread may ask it; it does its ranking on a thread of its own.
 */
final class KeyRouter implements AutoCloseable {
    private static final long REFRESH_MILLIS = 500;

    private record Table(Shards shards, List<List<ReplicaLink>> byShard) {}

    private final ReplicaPool replicas;
    private final Supplier<@Nullable FleetId> fleet;
    private final OwnerTracker tracker = new OwnerTracker();
    private final ScheduledExecutorService ranking =
            Executors.newSingleThreadScheduledExecutor(LowPriority.threads("owners", 5));
    private volatile List<String> live = List.of();
    private volatile @Nullable Table table;
    private Owners owners = Owners.NONE;
    private Map<String, ReplicaLink> linked = Map.of();

    KeyRouter(ReplicaPool replicas, Supplier<@Nullable FleetId> fleet) {
        this.replicas = replicas;
        this.fleet = fleet;
        ranking.scheduleWithFixedDelay(Lifecycle.orCrash(this::refresh), 0, REFRESH_MILLIS, TimeUnit.MILLISECONDS);
    }

    void setLiveReplicas(List<String> ids) {
        live = ids;
    }

    /** The links to the owners of the query's key, first owner first. Empty if any replica is as good as another. */
    List<ReplicaLink> ownersOf(Route route) {
        Table known = table;
        if (known == null) {
            return List.of();
        }
        return switch (route) {
            case Route.TransactionByHash query ->
                known.byShard().get(known.shards().of(query.hash()));
            case Route.Receipt query -> known.byShard().get(known.shards().of(query.hash()));
            case Route.Logs query -> known.byShard().get(known.shards().of(query.hash()));
            case Route.History query -> known.byShard().get(known.shards().of(query.address()));
            default -> List.of();
        };
    }

    @Override
    public void close() {
        ranking.shutdownNow();
    }

    private void refresh() {
        FleetId id = fleet.get();
        Owners ranked = tracker.update(live, System.nanoTime());
        Map<String, ReplicaLink> links = replicas.byReplicaId();
        if (id == null || (ranked.equals(owners) && links.equals(linked))) {
            return;
        }
        owners = ranked;
        linked = links;
        table = ranked.isShared() ? new Table(Shards.ofFleet(id.toString()), linksByShard()) : null;
    }

    private List<List<ReplicaLink>> linksByShard() {
        return IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> owners.of(shard).stream()
                        .flatMap(owner -> Stream.ofNullable(linked.get(owner)))
                        .toList())
                .toList();
    }
}
