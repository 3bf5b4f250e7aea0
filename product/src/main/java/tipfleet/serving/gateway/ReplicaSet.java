package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.protocol.roster.Roster;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.gateway.ShareDealer.Health;

/**
 * Which replicas a gateway uses, and what the {@link ReplicaPool}s of its event loops know together. Any thread may use it.
 * It deals the share on a thread of its own, since ranking owners takes milliseconds.
 */
final class ReplicaSet implements AutoCloseable {
    private static final long REFRESH_MILLIS = 50;

    /** With no news, a share is dealt again this often, since links linger. */
    private static final long REDEAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Large answers that are arriving. Those that have arrived are counted with their clients' connections. */
    private static final long ARRIVING_BYTES = 192 << 20;

    final Network network;
    final LongSupplier clock;
    final FairBudget largeAnswers = new FairBudget(ARRIVING_BYTES);
    final LongAdder linkBytes = new LongAdder();
    final LongAdder crossZoneBytes = new LongAdder();

    private final List<ReplicaPool> pools = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService dealing =
            Executors.newSingleThreadScheduledExecutor(LowPriority.threads("shares", 5));
    private volatile Roster roster = Roster.EMPTY;
    private volatile LoadStretch stretch = LoadStretch.WHOLE;
    private volatile @Nullable List<Endpoint> listed;
    private volatile FleetShare share = FleetShare.NONE;
    private volatile long servingNanos;

    // The dealing thread owns these.
    private final ShareDealer dealer;
    private Roster dealtRoster = Roster.EMPTY;
    private LoadStretch dealtStretch = LoadStretch.WHOLE;
    private long dealtNanos;

    ReplicaSet(Network network, LongSupplier clock) {
        this.clock = clock;
        dealtNanos = clock.getAsLong();
        servingNanos = dealtNanos;
        this.network = network;
        dealer = new ShareDealer(network.zone());
        dealing.scheduleWithFixedDelay(Lifecycle.orCrash(this::refresh), 0, REFRESH_MILLIS, TimeUnit.MILLISECONDS);
    }

    ReplicaPool newPool(EventLoop loop) {
        pools.add(new ReplicaPool(this, loop));
        return pools.getLast();
    }

    void setRoster(Roster newest) {
        roster = newest;
    }

    void setStretch(LoadStretch newest) {
        stretch = newest;
    }

    /** From now on these are linked, whatever the roster says. */
    void setListed(List<Endpoint> endpoints) {
        listed = endpoints;
    }

    /** This gateway's part of the requests of its zone's gateways. */
    double partOfLoad() {
        return stretch.to() - stretch.from();
    }

    boolean standsAside() {
        return stretch.standAside();
    }

    FleetShare share() {
        return share;
    }

    List<Endpoint> linked() {
        List<Endpoint> given = listed;
        return given == null ? share.linked() : given;
    }

    /** How many replicas are ready and alive, on the loop that knows the fewest. */
    int serving() {
        return pools.stream().mapToInt(ReplicaPool::serving).min().orElse(0);
    }

    int queued() {
        return pools.stream().mapToInt(ReplicaPool::queued).sum();
    }

    boolean isReady() {
        return pools.stream().anyMatch(ReplicaPool::isReady);
    }

    void sawServing(long nowNanos) {
        servingNanos = nowNanos;
    }

    /** When some replica last served. Requests wait through a short outage, but not each anew in a long one. */
    long lastServingNanos() {
        return servingNanos;
    }

    @Override
    public void close() {
        dealing.shutdownNow();
    }

    private void refresh() {
        long nowNanos = clock.getAsLong();
        Roster newest = roster;
        LoadStretch part = stretch;
        Health health =
                pools.stream().map(ReplicaPool::health).max(Health::compareTo).orElse(Health.WELL);
        boolean news = newest.version() != dealtRoster.version() || !part.equals(dealtStretch);
        if (news || health != Health.WELL || nowNanos - dealtNanos > REDEAL_NANOS) {
            dealtRoster = newest;
            dealtStretch = part;
            dealtNanos = nowNanos;
            share = dealer.deal(newest, part, health, nowNanos);
        }
    }
}
