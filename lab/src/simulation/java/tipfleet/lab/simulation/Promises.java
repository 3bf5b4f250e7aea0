package tipfleet.lab.simulation;

import static tipfleet.lab.simulation.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Tip;

/**
 * The safety checkers. They see true time and every disk, and know nothing of the protocol.
 */
final class Promises {
    /** When a tip was in use: the first finish and the last start of any request that it could have answered. */
    private static final class Use {
        final Tip tip;
        long firstFinish = Timing.NEVER;
        long lastStart = Timing.LONG_AGO;

        Use(Tip tip) {
            this.tip = tip;
        }
    }

    /** A synced file. It still counts after its disk is wiped, which no protocol could know of in time. */
    private record Copy(String replica, Disk disk) {}

    private final World world;
    private final NavigableMap<Long, Use> uses = new TreeMap<>();
    private final NavigableMap<Long, Long> announcedAt = new TreeMap<>();
    private final Set<BlockInfo> served = new LinkedHashSet<>();
    private final Map<BlockInfo, Set<Copy>> copies = new HashMap<>();
    private final Map<BlockInfo, Long> halfHeldAt = new HashMap<>();
    private final Map<String, Long> cutOffAt = new HashMap<>();

    Promises(World world) {
        this.world = world;
    }

    /** A request that started and finished at these times was answered from the tip. */
    void answered(String replica, Tip tip, long lastStart, long firstFinish) {
        Use use = uses.get(tip.epoch());
        if (use == null) {
            use = new Use(tip);
            uses.put(tip.epoch(), use);
            neverStepsBack(tip);
            hasEnoughCopies(tip);
            world.queryAtOnce();
        }
        require(use.tip.equals(tip), "P1 one block an epoch", "%s has %s, and another had %s", replica, tip, use.tip);
        for (long at : announcedAt.tailMap(tip.epoch(), false).values()) {
            require(
                    lastStart <= at,
                    "P2 announced",
                    "%s answered from %s after a later tip was announced",
                    replica,
                    tip);
        }
        if (lastStart > use.lastStart) {
            use.lastStart = lastStart;
            for (Use newer : uses.tailMap(tip.epoch(), false).values()) {
                inRealTimeOrder(use, newer);
            }
        }
        if (firstFinish < use.firstFinish) {
            use.firstFinish = firstFinish;
            for (Use older : uses.headMap(tip.epoch(), false).values()) {
                inRealTimeOrder(older, use);
            }
        }
    }

    /** A publisher has been told that this epoch is served, which binds later reads as an answer does. */
    void announced(long epoch) {
        announcedAt.putIfAbsent(epoch, world.scheduler.now());
    }

    /** The disk has exactly the tip's chain under it: nothing is missing, and the base has nothing else. */
    void hasSnapshot(String replica, Disk disk, Tip tip) {
        int inBase = 0;
        for (BlockInfo block = tip.block(); block != null; block = world.ledger.parent(block)) {
            boolean merged = disk.base.contains(block);
            inBase += merged ? 1 : 0;
            if (!merged && !disk.files.contains(block) && !disk.unsynced.contains(block)) {
                throw new Violation("P3 holds the tip", replica + " serves " + tip.block() + " without " + block);
            }
        }
        require(inBase == disk.base.size(), "P1 right answers", "%s merged blocks that are not under %s", replica, tip);
    }

    void answeredWhileReachable(String replica, long arrivedAt, long allowedNanos) {
        long since = cutOffAt.getOrDefault(replica, Timing.NEVER);
        if (arrivedAt - since > allowedNanos) {
            throw new Violation("P3 cut off", replica + " answered " + (arrivedAt - since) + " ns after the cut");
        }
    }

    void decidedInTime(String replica, boolean decided) {
        require(decided, "P3 prompt refusal", "a query hangs on %s", replica);
    }

    /** The alarm may be raised only for a tip that was chosen and never served. */
    void tipWasLost(String replica, Tip tip) {
        Use use = uses.get(tip.epoch());
        require(use == null || !use.tip.equals(tip), "P5 kept", "%s finds that %s is lost", replica, tip);
    }

    /** Returns what to run when the replica can be reached again. */
    Runnable cutOff(String replica) {
        return cutOffAt.putIfAbsent(replica, world.scheduler.now()) == null ? () -> cutOffAt.remove(replica) : () -> {};
    }

    void stored(String replica, Disk disk, BlockInfo block) {
        Set<Copy> holders = copies.computeIfAbsent(block, key -> new HashSet<>());
        holders.add(new Copy(replica, disk));
        if (2 * holders.size() >= world.setup.replicas()) {
            halfHeldAt.putIfAbsent(block, world.scheduler.now());
        }
    }

    /** Only a replica that has not heard that the block was served may drop it, and then only a spare copy. */
    void discarded(String replica, Disk disk, BlockInfo block, Chain heard) {
        copies.getOrDefault(block, new HashSet<>()).remove(new Copy(replica, disk));
        if (served.contains(block) && !world.archive.readBack.contains(block)) {
            long firstEpoch = uses.values().stream()
                    .filter(use -> world.ledger.descends(use.tip.block(), block))
                    .mapToLong(use -> use.tip.epoch())
                    .min()
                    .orElseThrow();
            require(
                    heard.epoch() < firstEpoch,
                    "P5 kept",
                    "%s discarded %s, knowing that it was served",
                    replica,
                    block);
            require(isKept(block), "P5 kept", "%s discarded a needed copy of %s", replica, block);
        }
    }

    void nothingServedIsLost() {
        for (BlockInfo block : served) {
            require(isKept(block), "P5 kept", "%s is lost", block);
        }
    }

    /** An export or a stream finds a block only through the log or the tree. */
    void everyServedBlockIsListed() {
        Set<BlockInfo> listed = world.raft.chain().served();
        world.raft.settledLog.forEach(entry -> listed.add(entry.block()));
        served.forEach(block -> require(listed.contains(block), "P5 listed", "the chain has forgotten %s", block));
    }

    /** When the block, or one made after it, was first answered from. */
    long firstServed(BlockInfo block) {
        return uses.values().stream()
                .filter(use -> use.tip.block().hash().compareTo(block.hash()) >= 0)
                .mapToLong(use -> use.firstFinish)
                .min()
                .orElse(Timing.NEVER);
    }

    /** The epoch of the newest tip that has been answered from. */
    long newestEpoch() {
        return uses.isEmpty() ? 0 : uses.lastKey();
    }

    long halfHeldAt(BlockInfo block) {
        return halfHeldAt.getOrDefault(block, Timing.NEVER);
    }

    private static void inRealTimeOrder(Use older, Use newer) {
        if (older.lastStart > newer.firstFinish) {
            throw new Violation(
                    "P2 real-time order",
                    "epoch %d was answered from at %d ns, after epoch %d at %d ns"
                            .formatted(older.tip.epoch(), older.lastStart, newer.tip.epoch(), newer.firstFinish));
        }
    }

    private void neverStepsBack(Tip tip) {
        require(!world.ledger.isStaged(tip.block()), "P2 whole branches", "%s is half of a branch", tip.block());
        require(!world.ledger.isHalfOfBurst(tip.block()), "P2 whole bursts", "%s is half of a burst", tip.block());
        long times = uses.values().stream()
                .filter(use -> use.tip.block().equals(tip.block()))
                .count();
        require(
                times <= 1 + world.ledger.timesReturnedTo(tip.block()),
                "P2 no step back",
                "the tip is %s again, though the ledger has not returned to it",
                tip);
        for (Use use : uses.values()) {
            Tip older = use.tip.epoch() < tip.epoch() ? use.tip : tip;
            Tip newer = use.tip.epoch() < tip.epoch() ? tip : use.tip;
            if (!older.block().equals(newer.block()) && world.ledger.descends(older.block(), newer.block())) {

                throw new Violation("P2 no step back", "the tip went from " + older + " to " + newer);
            }
        }
    }

    private void hasEnoughCopies(Tip tip) {
        for (BlockInfo block = tip.block(); block != null && served.add(block); block = world.ledger.parent(block)) {
            require(isDurable(block), "P5 durable", "%s has too few synced copies", block);
        }
    }

    private boolean isKept(BlockInfo block) {
        return world.isKeptOutsideReplicas(block)
                || Stream.concat(world.disks.stream(), world.twinDisks.stream())
                        .anyMatch(disk -> disk.hasDurably(block));
    }

    private boolean isDurable(BlockInfo block) {
        long replicas = copies.getOrDefault(block, Set.of()).stream()
                .map(Copy::replica)
                .distinct()
                .count();
        return replicas + (world.isKeptOutsideReplicas(block) ? 1 : 0) >= 2;
    }
}
