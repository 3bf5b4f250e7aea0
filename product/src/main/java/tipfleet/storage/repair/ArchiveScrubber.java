package tipfleet.storage.repair;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Reads the archive back, slowly and for ever, and has an {@link ArchiveMender} check each object. Each replica
 * checks the parts and blocks at which it has the first turn, so the fleet checks everything once in a pass, and each part
 * is checked by the replica that is likeliest to have a copy. A part or block at which a read has failed is checked out of
 * turn. One thread owns it.
 */
public final class ArchiveScrubber {
    private static final long LEAST_BYTES_PER_SECOND = 200_000;
    private static final Duration LONGEST_PASS = Duration.ofDays(30);

    /** An idle task is stepped once a second, and may then check all that has fallen due. */
    private static final long LONGEST_CREDIT_NANOS = 2_000_000_000;

    /** A small object counts as this much, since each read is charged for. */
    private static final long LEAST_OBJECT_BYTES = 1_000_000;

    /** Parity is checked, and added where it lacks, for a usual segment's worth of blocks at a time. */
    private static final int PARITY_BLOCKS = 32;

    private static final int MOST_UNDECIDED = 256;
    private static final int PATIENCES_AFTER_DOUBT = 3;

    /** Checks the archive's copy of one object. It gives how many bytes it read. */
    @FunctionalInterface
    private interface Check {
        long run() throws IOException;
    }

    private final ArchivedRuns archived;
    private final HistoryTiming timing;
    private final SealedBlocks blocks;
    private final ArchiveMender mender;
    private final PartRepairs repairs;
    private final Supplier<Catalog> catalog;
    private final Supplier<Duties> duties;
    private Iterator<Check> pass = Collections.emptyIterator();

    /** The checks that come before the rest of the pass. */
    private final Deque<Check> due = new ArrayDeque<>();

    /** The first few checks that met an object of unknown health. They are made again until they can tell. */
    private final Deque<Check> undecided = new ArrayDeque<>();

    /** The abandoned tips that sealing has gone on without, and when to check each. Any thread may add to it. */
    private final Map<BlockInfo, Long> passedOver = new ConcurrentHashMap<>();

    private long nextUndecidedNanos;
    private long nextNanos;
    private long nextSuspectBlockNanos;
    private long nextLostBlockNanos;
    private final Map<BlockInfo, Long> suspectsCheckedNanos = new HashMap<>();

    public ArchiveScrubber(
            ArchivedRuns archived,
            HistoryTiming timing,
            SealedBlocks blocks,
            ArchiveMender mender,
            PartRepairs repairs,
            Supplier<Catalog> catalog,
            Supplier<Duties> duties) {
        this.archived = archived;
        this.timing = timing;
        this.blocks = blocks;
        this.mender = mender;
        this.repairs = repairs;
        this.catalog = catalog;
        this.duties = duties;
        nextNanos = timing.clock().getAsLong() + timing.grace().toNanos();
        nextSuspectBlockNanos = timing.clock().getAsLong();
        nextLostBlockNanos = nextSuspectBlockNanos;
    }

    public TaskStep step() throws IOException {
        long now = timing.clock().getAsLong();
        if (!duties.get().areKnown()) {
            return TaskStep.IDLE;
        }
        Part suspect = repairs.takeDue(duties.get());
        if (suspect != null) {
            attempt(() -> mender.check(suspect, catalog.get().shards()));
            repairs.checked(suspect);
            return TaskStep.WORKED;
        }
        if (checkSuspectBlock(now)) {
            return TaskStep.WORKED;
        }
        for (Map.Entry<BlockInfo, Long> each : Map.copyOf(passedOver).entrySet()) {
            if (now - each.getValue() >= 0) {
                passedOver.remove(each.getKey());
                finish(() -> mender.check(each.getKey()) + mender.checkParity(List.of(each.getKey())));
            }
        }
        if (now - nextLostBlockNanos >= 0 && mender.recheckLostBlock()) {
            nextLostBlockNanos = now + timing.patience().toNanos();
        }
        if (!undecided.isEmpty() && now - nextUndecidedNanos >= 0) {
            finish(undecided.remove());
            return TaskStep.WORKED;
        }
        if (now - nextNanos < 0) {
            return TaskStep.IDLE;
        }
        pass = !due.isEmpty() || pass.hasNext() ? pass : newPass(catalog.get(), now);
        Check check = due.isEmpty() && pass.hasNext() ? pass.next() : due.poll();
        if (check == null) {
            nextNanos = now + timing.patience().toNanos();
            return TaskStep.IDLE;
        }
        long bytes = finish(check);
        nextNanos = Math.max(nextNanos, now - LONGEST_CREDIT_NANOS)
                + restNanos(bytes, catalog.get(), duties.get().fleetSize());
        return now - nextNanos < 0 ? TaskStep.IDLE : TaskStep.WORKED;
    }

    /** Reports the block as lost, unless another replica uploads it soon. Any thread may call it. */
    public void checkSoon(BlockInfo block) {
        passedOver.putIfAbsent(
                block, timing.clock().getAsLong() + timing.patience().toNanos());
    }

    /** Checks its share of that run's parts, blocks and parity before the rest of the pass. */
    void checkSoon(SortedRun run) {
        checks(run, catalog.get().shards()).forEach(due::add);
    }

    /** Checks the parity of those heights before the rest of the pass, since their blocks have been uploaded anew. */
    void checkParitySoon(HeightRange heights) {
        parityChecks(heights.first(), heights.last(), _ -> true).forEach(due::add);
    }

    /** The rest after an object of that size. It shortens as objects grow in number, whatever their sizes. */
    static long restNanos(long bytes, Catalog sealed, int fleetSize) {
        long objects = sealed.settledCount()
                + sealed.runs().stream()
                        .mapToLong(each -> each.run().partCount())
                        .sum();
        double gentle = 1e9 * Math.max(LEAST_OBJECT_BYTES, bytes) / LEAST_BYTES_PER_SECOND;
        return (long) Math.min(gentle, (double) LONGEST_PASS.toNanos() * fleetSize / objects);
    }

    /** A check that an outage or a full disk cuts short is the next one again, so that the pass leaves nothing out. */
    private long finish(Check check) throws IOException {
        try {
            return attempt(check);
        } catch (ArchiveAwayException | DiskFullException e) {
            due.addFirst(check);
            throw e;
        }
    }

    private long attempt(Check check) throws IOException {
        try {
            return check.run();
        } catch (UnreadableObjectException e) {
            mender.noteUnreadable(e);
            if (undecided.size() < MOST_UNDECIDED) {
                undecided.add(check);
            }
            nextUndecidedNanos = timing.clock().getAsLong()
                    + PATIENCES_AFTER_DOUBT * timing.patience().toNanos();
            return 0;
        }
    }

    /** A check reads the whole file, so there is one in a patience at most, and one of the same block in a grace. */
    private boolean checkSuspectBlock(long now) throws IOException {
        BlockInfo block = now - nextSuspectBlockNanos < 0 ? null : blocks.takeSuspect();
        suspectsCheckedNanos
                .values()
                .removeIf(checked -> now - checked > timing.grace().toNanos());
        if (block == null || suspectsCheckedNanos.containsKey(block)) {
            return false;
        }
        if (block.height() <= catalog.get().topHeight()) {
            attempt(() -> mender.check(block));
        } else {
            // It is no loss yet if this fails, since the block's segment is not sealed without it.
            attempt(() -> mender.mend(block) ? block.sizeBytes() : 0);
        }
        suspectsCheckedNanos.put(block, now);
        nextSuspectBlockNanos = now + timing.patience().toNanos();
        return true;
    }

    /** It begins at a random place, or a replica that restarts often would never reach the end. */
    private Iterator<Check> newPass(Catalog sealed, long seed) {
        List<SizedRun> runs = new ArrayList<>(sealed.runs());
        Collections.shuffle(runs, new Random(seed));
        return runs.stream().flatMap(run -> checks(run.run(), sealed.shards())).iterator();
    }

    private Stream<Check> checks(SortedRun run, Shards shards) {
        Stream<Check> parts =
                run.parts().filter(part -> duties.get().turn(part) == 0).map(part -> () -> mender.check(part, shards));
        if (!run.kind().equals(Indexes.BLOCKS)) {
            return parts;
        }
        Stream<Check> blockFiles = LongStream.rangeClosed(run.first(), run.last())
                .filter(this::hasTurn)
                .mapToObj(height -> () -> mender.check(blocks.at(height)));
        Stream<Check> abandoned = run.parts().map(part -> () -> queueAbandoned(part, shards));
        return Stream.of(parts, parityChecks(run.first(), run.last(), this::hasTurn), blockFiles, abandoned)
                .flatMap(Function.identity());
    }

    private Stream<Check> parityChecks(long first, long last, LongPredicate isOwnJob) {
        return LongStream.iterate(first, from -> from <= last, from -> from + PARITY_BLOCKS)
                .filter(from -> isOwnJob.test(from / PARITY_BLOCKS))
                .mapToObj(from -> () -> checkParity(from, Math.min(last, from + PARITY_BLOCKS - 1)));
    }

    private long checkParity(long first, long last) throws IOException {
        List<BlockInfo> sealed = new ArrayList<>();
        for (long height = first; height <= last; height++) {
            sealed.add(blocks.at(height));
        }
        return mender.checkParity(sealed);
    }

    private long queueAbandoned(Part part, Shards shards) throws IOException {
        List<Settled> tips;
        try {
            tips = archived.abandonedTips(part, shards);
        } catch (ArchiveAwayException | DamagedFileException e) {
            // That part's own check tells an outage, which throws again, from a part that is damaged or has been
            // replaced.
            return mender.check(part, shards);
        }
        tips.stream()
                .sorted(Comparator.comparingLong(Settled::sequence))
                .gather(Gatherers.windowFixed(PARITY_BLOCKS))
                .filter(some -> hasTurn(some.getFirst().sequence()))
                .map(some -> some.stream().map(Settled::block).toList())
                .forEach(some -> {
                    some.forEach(tip -> due.add(() -> mender.check(tip)));
                    due.add(() -> mender.checkParity(some));
                });
        return 0;
    }

    private boolean hasTurn(long job) {
        return duties.get().turn(job) == 0;
    }
}
