package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.poll.TipId;

/** A whole simulated fleet, with its ledger, its clients and the checkers that watch it. */
final class World {
    /** How long a replica takes to receive and verify a block. */
    interface ImportTime {
        long nanos(int replica, BlockInfo block);
    }

    final Setup setup;
    final Scheduler scheduler;
    final SimulatedLinks network;
    final Raft raft;
    final ArchiveModel archive;
    final Ledger ledger;
    final List<GatewayHost> gateways = new ArrayList<>();
    final Promises promises = new Promises(this);
    final Clients clients = new Clients();
    /** The latest incarnation of each replica, dead or alive. */
    final List<ReplicaHost> replicas = new ArrayList<>();
    /** Each replica's disk. */
    final List<Disk> disks = new ArrayList<>();

    /** Blocks whose bytes the feed has lost. */
    final List<BlockInfo> lostByFeed = new ArrayList<>();

    /** The disks of second processes that were started with a replica's id. What is left on them stays readable. */
    final List<Disk> twinDisks = new ArrayList<>();

    ImportTime importTime;
    LongSupplier chainWriteTime;
    int feedOutages;

    private final int zones;
    private final List<ReplicaHost> everyIncarnation = new ArrayList<>();

    World(Setup setup, Scheduler scheduler) {
        this(setup, scheduler, 0);
    }

    World(Setup setup, Scheduler scheduler, int zones) {
        this.zones = zones;
        this.setup = setup;
        this.scheduler = scheduler;
        network = new SimulatedLinks(scheduler);
        archive = new ArchiveModel(scheduler);
        raft = setup.realRaft() ? new RealRaft(this) : new IdealRaft(this);
        ledger = new Ledger(this);
        for (int i = 0; i < 2; i++) {
            gateways.add(new GatewayHost("gateway-" + i, this));
        }
        importTime = (replica, block) -> scheduler.millis(5, 60);
        chainWriteTime = () -> scheduler.millis(1, 30);
        for (int i = 0; i < setup.coordinators(); i++) {
            raft.nodes.add(newCoordinator(i));
        }
        for (int i = 0; i < setup.replicas(); i++) {
            disks.add(new Disk());
            replicas.add(newReplica(i, disks.get(i)));
        }
        raft.membersChanged();
        keepProbing();
    }

    /** A fleet in which every replica serves the first block. */
    static World serving(Setup setup, long seed) {
        World world = new World(setup, new Scheduler(seed, false));
        world.ledger.extend();
        world.awaitCalm(10 * Timing.SECOND);
        return world;
    }

    /** Each role's hosts are dealt among the zones in turn. The feed, which stands for all feeds, is in none. */
    String zoneOf(String host) {
        int dash = host.indexOf('-');
        return zones == 0 || dash < 0 ? null : "zone-" + Integer.parseInt(host.substring(dash + 1)) % zones;
    }

    /** Starts a process with this replica's id, whether or not another has it. */
    ReplicaHost newReplica(int index, Disk disk) {
        ReplicaHost replica = new ReplicaHost(index, disk, this);
        everyIncarnation.add(replica);
        disk.files.forEach(block -> promises.stored(replica.name, disk, block));
        raft.nodes.stream().filter(Host::isAlive).forEach(node -> node.connect(replica));
        return replica;
    }

    void restartReplica(int index) {
        if (!replicas.get(index).isAlive()) {
            replicas.set(index, newReplica(index, disks.get(index)));
        }
    }

    void restartCoordinator(int index) {
        if (!raft.nodes.get(index).isAlive()) {
            raft.nodes.set(index, newCoordinator(index));
            raft.membersChanged();
        }
    }

    /** Whether the feed, or the archive that it uploads to, has a durable copy of a registered block. */
    boolean isKeptOutsideReplicas(BlockInfo block) {
        return !lostByFeed.contains(block);
    }

    /** Running replicas have what they stored. */
    boolean canBeFetched(BlockInfo block) {
        return (feedOutages == 0 && isKeptOutsideReplicas(block))
                || (!archive.isAway() && archive.readBack.contains(block))
                || twinDisks.stream().anyMatch(disk -> disk.hasDurably(block))
                || replicas.stream().anyMatch(replica -> replica.isRunning() && replica.disk.hasDurably(block));
    }

    /** Queries a ready replica whenever the last choice has not been answered from, as busy clients would at once. */
    private void probe() {
        TipId started = raft.startedInThisGeneration();
        if (started != null && raft.chain().epoch() > promises.newestEpoch()) {
            replicas.reversed().stream()
                    .filter(ReplicaHost::isReady)
                    .limit(2)
                    .forEach(replica -> replica.run(replica::query));
        }
    }

    /** One client has just had a new tip. The worst moment for another's request is now, with older polls in flight. */
    void queryAtOnce() {
        for (ReplicaHost replica : replicas.subList(0, Math.min(replicas.size(), 6))) {
            replica.after(1, replica::query);
        }
    }

    private void keepProbing() {
        probe();
        scheduler.after(5 * Timing.MILLISECOND, this::keepProbing);
    }

    FleetStatus status() {
        return raft.leader().coordinator.status(raft.leader().clock());
    }

    /** Requires that the tip reaches the ledger's head, and that every replica serves. */
    void awaitCalm(long limit) {
        boolean calm = scheduler.runUntil(() -> tipIsHead() && replicas.stream().allMatch(ReplicaHost::isReady), limit);
        if (!calm) {
            throw new Violation("P4 progress", "the fleet has not settled down: " + status());
        }
    }

    /** Starts the replicas one by one, with elections between, and requires the fleet to go on. */
    void startAfterPowerCut(List<ReplicaHost> order) {
        ledger.forgetLeader();
        scheduler.runFor(3 * Timing.SECOND / 2);
        for (int node = 0; node < setup.coordinators(); node++) {
            restartCoordinator(node);
        }
        for (ReplicaHost replica : order) {
            restartReplica(replica.index);
            scheduler.runFor(scheduler.millis(0, 5_000));
            if (scheduler.chance(0.3)) {
                raft.elect();
            }
        }
        awaitCalm(45 * Timing.SECOND);
        publish(1);
        awaitCalm(45 * Timing.SECOND);
        check();
    }

    /** Makes a block every 2 s, and returns them. */
    List<BlockInfo> publish(int blocks) {
        List<BlockInfo> made = new ArrayList<>();
        for (int i = 0; i < blocks; i++) {
            made.add(ledger.extend());
            scheduler.runFor(2 * Timing.SECOND);
        }
        return made;
    }

    /** From the making of each block to the first answer from it or a later one. */
    Histogram tipLagMillis(List<BlockInfo> blocks) {
        scheduler.runUntil(this::tipIsHead, 600 * Timing.SECOND);
        scheduler.runFor(Timing.SECOND);
        check();
        Histogram lags = new Histogram(3);
        blocks.forEach(
                block -> lags.recordValue((promises.firstServed(block) - ledger.madeAt(block)) / Timing.MILLISECOND));
        return lags;
    }

    boolean tipIsHead() {
        Chain chain = raft.chain();
        return ledger.isRegistered()
                && chain.tip() != null
                && chain.provisional() == null
                && chain.rewind() == null
                && raft.isStarted()
                && chain.successors().isEmpty();
    }

    /** Brings the checkers up to this instant. */
    void check() {

        promises.nothingServedIsLost();
    }

    private SimulatedCoordinator newCoordinator(int index) {
        SimulatedCoordinator node = raft.newNode(index);
        node.front.connect(node);
        for (SimulatedCoordinator other : raft.nodes) {
            if (other.isAlive()) {
                node.front.connect(other);
                other.front.connect(node);
            }
        }
        gateways.forEach(gateway -> gateway.connect(node));
        everyIncarnation.stream().filter(Host::isAlive).forEach(node::connect);
        ledger.connect(node);
        return node;
    }
}
