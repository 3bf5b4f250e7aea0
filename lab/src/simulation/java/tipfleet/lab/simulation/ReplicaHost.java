package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.ServingState;
import tipfleet.protocol.replica.SessionEffects;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.Site;

/** One incarnation of a replica, with the clients that query it directly. */
final class ReplicaHost extends Host implements SessionEffects {

    final int index;
    final Disk disk;
    final ReplicaSession session;
    final Front front;
    final SimulatedImporter importer;

    private final World world;

    private final List<Runnable> deathWatchers = new ArrayList<>();
    private ServingState standing = ServingState.AT_START;
    private Roster roster = Roster.EMPTY;
    private int benchings;
    private StampedChain toStore;

    ReplicaHost(int index, Disk disk, World world) {
        super("replica-" + index, world.scheduler);
        this.index = index;
        this.disk = disk;
        this.world = world;
        Endpoint endpoint = new Endpoint(name, 1);
        ReplicaAddresses addresses = new ReplicaAddresses(endpoint, endpoint, endpoint);
        session = new ReplicaSession(
                name,
                new ToCoordinator.Hello(addresses, new Site(world.zoneOf(name), 0)),
                scheduler.random.nextLong(),
                disk.newestHeard,
                this);
        session.reportChanged(new NodeReport("simulated", 0, 0, 0, 0));
        front = new Front(this, world);

        importer = new SimulatedImporter(world, this, disk);
        run(importer::plan);
        // Every third is asked only through gateways, so no poll of its own tells it that it is cut off.
        if (index % 3 != 2) {
            awaitQuery();
        }
    }

    boolean isReady() {
        return isRunning() && standing.isReady(clock());
    }

    int benchings() {
        return benchings;
    }

    Roster roster() {
        return roster;
    }

    void onDeath(Runnable watcher) {
        deathWatchers.add(watcher);
    }

    void leave() {

        session.leave(clock());
    }

    /** A power cut. */
    @Override
    void kill() {
        super.kill();
        disk.unsynced.clear();
        deathWatchers.forEach(Runnable::run);
        deathWatchers.clear();
    }

    /** A gateway's question. */
    void readNamed(TipId tip, Consumer<Confirmation> reply) {
        long arrivedAt = scheduler.now();
        session.confirm(
                tip.epoch(),
                tip.hash(),
                decision -> {
                    if (decision instanceof Confirmation.Confirmed) {
                        world.promises.answeredWhileReachable(name, arrivedAt, 2 * Timing.SECOND + lostNanos());
                    }
                    reply.accept(decision);
                },
                clock());
    }

    /** A client's question. */
    void query() {
        long arrivedAt = scheduler.now();
        if (standing.refusalAt(clock()) != null) {
            world.clients.refused(this);
            return;
        }
        if (hasMerger()) {
            front.mergeThrough(world.replicas.get((index + 1) % world.replicas.size()));
        }
        long lostBefore = lostNanos();
        boolean[] decided = {false};
        front.poll(result -> session.confirm(
                result,
                decision -> {
                    decided[0] = true;
                    answer(decision, arrivedAt);
                },
                clock()));
        // Any pause ends before this runs, and the second step lets an overdue timer go first.
        after(
                Timing.SECOND,
                () -> after(
                        Timing.SECOND,
                        () -> world.promises.decidedInTime(name, decided[0] || lostNanos() > lostBefore)));
    }

    @Override
    public void standingChanged(ServingState next) {
        scheduler.trace(() -> name + " at " + clock() + " has " + next);
        next.tips().stream()
                .filter(tip -> !standing.tips().contains(tip))
                .forEach(tip -> world.promises.hasSnapshot(name, disk, tip));
        benchings += next.state() == ReplicaState.BENCHED && standing.state() != next.state() ? 1 : 0;
        standing = next;
    }

    @Override
    public void chainChanged(StampedChain copy) {
        importer.chainChanged(copy.chain());
        boolean idle = toStore == null;
        toStore = copy;
        if (idle) {
            writeChain(copy);
        }
    }

    @Override
    public void sourcesChanged(Sources sources) {
        throw new AssertionError("the simulation assigns no sources");
    }

    @Override
    public void copiesChanged(boolean mostHaveFiles) {}

    @Override
    public void rosterChanged(Roster changed) {
        roster = changed;
    }

    @Override
    public void tipWasLost(Tip tip) {
        world.promises.tipWasLost(name, tip);
    }

    @Override
    public long entriesHeldOf(Chain heard) {
        return GenerationStart.sharedAmongFirst(disk.applied, disk.newestHeard.chain(), heard);
    }

    @Override
    public void left() {
        scheduler.after(0, this::kill);
    }

    @Override
    long deadline() {
        return Math.min(session.nextDeadlineNanos(), front.deadline());
    }

    @Override
    void tick() {
        session.tick(clock());
        front.tick();
    }

    private void writeChain(StampedChain copy) {
        after(world.chainWriteTime.getAsLong(), () -> {
            disk.newestHeard = copy;
            importer.plan();
            if (copy.equals(toStore)) {
                toStore = null;
            } else {
                writeChain(toStore);
            }
        });
    }

    private boolean hasMerger() {
        return world.setup.mergers() && world.replicas.size() > 1 && index % 3 == 0 && index < 6;
    }

    private void awaitQuery() {
        after(scheduler.exponential(world.setup.queryGapNanos()), () -> {
            query();
            awaitQuery();
        });
    }

    private void answer(Confirmation decision, long arrivedAt) {
        if (decision instanceof Confirmation.Confirmed(Tip tip)) {
            world.promises.answered(name, tip, arrivedAt, scheduler.now());
            world.promises.answeredWhileReachable(name, arrivedAt, hasMerger() ? 2 * Timing.SECOND + lostNanos() : 0);
            world.clients.answered(this, scheduler.now() - arrivedAt);
        } else {
            world.clients.refused(this);
        }
    }
}
