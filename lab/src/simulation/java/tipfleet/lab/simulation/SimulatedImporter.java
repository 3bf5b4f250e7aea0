package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.Rewound;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.replica.ImportPlan;

/** Carries out a replica's import plans on its disk: one fetch and one merge at a time. */
final class SimulatedImporter {
    private static final long RETRY = 200 * MILLISECOND;

    private final World world;
    private final ReplicaHost host;
    private final Disk disk;
    private Chain chain = Chain.EMPTY;
    private List<Settled> unapplied = List.of();
    private boolean fetching;
    private boolean merging;
    private boolean readingLog;
    private boolean mergesStopped;
    private int stalls;

    SimulatedImporter(World world, ReplicaHost host, Disk disk) {
        this.world = world;
        this.host = host;
        this.disk = disk;
    }

    void chainChanged(Chain newChain) {
        Chain last = chain.version() > 0 ? chain : disk.newestHeard.chain();
        if (!newChain.rewinds().equals(last.rewinds())) {
            disk.rewindTo(GenerationStart.sharedAmongFirst(disk.applied, last, newChain));
            unapplied = List.of();
        }
        chain = newChain;
        host.after(100_000, this::plan);
    }

    /** The replica goes on renewing, and imports nothing. Returns the cure. */
    Runnable stall() {
        stalls++;
        return () -> stalls--;
    }

    /** This incarnation goes on importing, and applies no settled entry. */
    void stopMerging() {
        mergesStopped = true;
    }

    void plan() {
        ImportPlan plan = ImportPlan.of(chain, disk.contents(unapplied), world.setup.limits());
        unapplied = plan.unapplied();
        for (BlockInfo block : plan.discard()) {
            disk.files.remove(block);
            world.promises.discarded(host.name, disk, block, chain);
        }
        host.session.holdingsChanged(plan.holdings(), host.clock());
        if (plan.logGap()) {
            readPeersLog();
        }
        if (!fetching && !plan.fetch().isEmpty()) {
            fetch(plan.fetch());
        }
        if (!merging && !mergesStopped && !plan.applicable().isEmpty()) {
            merge(plan.applicable().getFirst());
        }
    }

    private void readPeersLog() {
        long known = disk.applied + unapplied.size();
        long applied = world.replicas.stream()
                .filter(ReplicaHost::isRunning)
                .mapToLong(peer -> peer.disk.applied)
                .max()
                .orElse(0);
        if (applied > known && chain.rewinds().equals(world.raft.chain().rewinds())) {
            unapplied = new ArrayList<>(
                    world.raft.settledLog.subList(0, (int) Math.min(applied, world.raft.settledLog.size())));
        }
        if (!readingLog) {
            readingLog = true;
            host.after(applied > known ? 5 * MILLISECOND : RETRY, () -> {
                readingLog = false;
                plan();
            });
        }
    }

    private void fetch(List<BlockInfo> wanted) {
        fetching = true;
        BlockInfo block =
                wanted.stream().filter(world::canBeFetched).findFirst().orElse(null);
        if (block == null) {
            host.after(RETRY, this::fetchEnded);
            return;
        }
        host.after(world.importTime.nanos(host.index, block), () -> write(block));
    }

    private void write(BlockInfo block) {
        if (stalls > 0) {
            host.after(RETRY, this::fetchEnded);
            return;
        }
        disk.unsynced.add(block);
        host.after(host.scheduler.millis(1, 30), () -> {
            disk.sync(block);
            world.promises.stored(host.name, disk, block);
            fetchEnded();
        });
    }

    private void fetchEnded() {
        fetching = false;
        plan();
    }

    private void merge(Settled entry) {
        boolean stored = disk.files.contains(entry.block());
        if (!stored && !entry.abandoned()) {
            return;
        }
        merging = true;
        List<Rewound> rewinds = chain.rewinds();
        host.after(stored || chain.wasGivenUp(entry.sequence()) ? host.scheduler.millis(1, 200) : SECOND, () -> {
            merging = false;
            boolean needless = chain.wasGivenUp(entry.sequence()) || !world.canBeFetched(entry.block());
            if (rewinds.equals(chain.rewinds()) && (disk.files.contains(entry.block()) || needless)) {
                disk.apply(entry);
            }
            plan();
        });
    }
}
