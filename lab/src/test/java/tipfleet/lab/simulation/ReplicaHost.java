package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReadPermit;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.SessionEffects;

/** One incarnation of a replica, with the clients that query it. */
final class ReplicaHost extends Host implements SessionEffects {
    final int index;
    final ReadMode readMode;
    final Disk disk;
    final ReplicaSession session;
    final Importer importer;

    private final World world;
    private final List<Runnable> deathWatchers = new ArrayList<>();
    private ReadPermit permit;
    private long permitShownAt;
    private boolean ready;
    private boolean benched;
    private int benchings;
    private Tip checkedTip;
    private Chain toRemember;

    ReplicaHost(int index, Disk disk, World world) {
        super("replica-" + index, world.scheduler, world.setup.worstClocks());
        this.index = index;
        this.disk = disk;
        this.world = world;
        readMode = world.setup.readModes().get(index % world.setup.readModes().size());
        Endpoint endpoint = new Endpoint(name, 1);
        Peer self = new Peer(name, endpoint, endpoint);
        session = new ReplicaSession(self, scheduler.random.nextLong(), readMode, disk.newestHeard, this);
        importer = new Importer(world, this, disk);
        run(importer::plan);
        awaitQuery();
    }

    boolean isReady() {
        return isRunning() && ready;
    }

    int benchings() {
        return benchings;
    }

    void onDeath(Runnable watcher) {
        deathWatchers.add(watcher);
    }

    /** A power cut. */
    @Override
    void kill() {
        reportPermit();
        permit = null;
        super.kill();
        disk.unsynced.clear();
        deathWatchers.forEach(Runnable::run);
        deathWatchers.clear();
    }

    /** Tells the checkers of every instant so far at which a query would have been answered under the permit. */
    void reportPermit() {
        if (permit != null) {
            long first = Math.max(permitShownAt, trueTime(permit.notBeforeNanos()));
            long last = Math.min(scheduler.now(), trueTime(permit.untilNanos()) - 1);
            if (first <= last) {
                world.promises.answered(name, permit.tip(), last, first);
            }
        }
    }

    @Override
    public void permitChanged(ReadPermit newPermit) {
        scheduler.trace(() -> name + " at " + clock() + " has " + newPermit);
        reportPermit();
        permit = newPermit;
        permitShownAt = scheduler.now();
        if (permit != null) {
            checkSnapshot(permit.tip());
        }
    }

    @Override
    public void chainChanged(Chain chain) {
        importer.chainChanged(chain);
    }

    @Override
    public void sourcesChanged(Sources sources) {
        throw new AssertionError("the simulation assigns no sources");
    }

    @Override
    public void standingChanged(ReplicaState state, Confirmation.Refusal refusal) {
        ready = refusal == null;
        benchings += state == ReplicaState.BENCHED && !benched ? 1 : 0;
        benched = state == ReplicaState.BENCHED;
    }

    @Override
    public void remember(Chain chain) {
        boolean idle = toRemember == null;
        toRemember = chain;
        if (idle) {
            writeChain(chain);
        }
    }

    @Override
    public boolean hasFile(BlockInfo block) {
        return disk.files.contains(block);
    }

    @Override
    public void left() {
        scheduler.after(0, this::kill);
    }

    @Override
    long deadline() {
        return session.nextDeadlineNanos();
    }

    @Override
    void tick() {
        session.tick(clock());
    }

    private void writeChain(Chain chain) {
        after(world.chainWriteTime.getAsLong(), () -> {
            disk.newestHeard = chain;
            session.chainStored(chain, clock());
            importer.plan();
            if (chain.equals(toRemember)) {
                toRemember = null;
            } else {
                writeChain(toRemember);
            }
        });
    }

    private void awaitQuery() {
        after(scheduler.exponential(world.setup.queryGapNanos()), () -> {
            query();
            awaitQuery();
        });
    }

    private void query() {
        long arrivedAt = scheduler.now();
        if (permit != null && permit.covers(clock())) {
            answer(permit.tip(), arrivedAt);
            return;
        }
        boolean[] decided = {false};
        session.confirm(
                decision -> {
                    decided[0] = true;
                    switch (decision) {
                        case Confirmation.Confirmed confirmed -> answer(confirmed.tip(), arrivedAt);
                        case Confirmation.Refusal _ -> world.clients.refused(this);
                    }
                },
                clock());
        if (!decided[0]) {
            // Any pause ends before this runs, and the second step lets an overdue timer go first.
            after(Timing.SECOND, () -> after(Timing.SECOND, () -> world.promises.decidedInTime(name, decided[0])));
        }
    }

    private void answer(Tip tip, long arrivedAt) {
        checkSnapshot(tip);
        world.promises.answered(name, tip, arrivedAt, scheduler.now());
        world.promises.answeredWhileReachable(name, readMode, arrivedAt);
        world.clients.answered(this, scheduler.now() - arrivedAt);
    }

    private void checkSnapshot(Tip tip) {
        if (!tip.equals(checkedTip)) {
            checkedTip = tip;
            world.promises.hasSnapshot(name, disk, tip);
        }
    }
}
