package tipfleet.storage.refill;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Headroom;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.build.PartFiles;
import tipfleet.storage.build.RunMerger;
import tipfleet.storage.cache.Retention;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.DiskRank;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.refill.RefillPace.Need;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Fetches the sealed parts that this replica should have and lacks, most valuable first: when it is new, when it has
 * become an owner, after damage, and when room comes free. One thread calls {@link #step}.
 */
public final class Refiller {
    private static final int DOWNLOADS_AT_ONCE = 3;

    /** The cache's limit moves without notice, so a plan is made again after this long even if nothing else has changed. */
    private static final long REPLAN_NANOS = 10_000_000_000L;

    /** A plan lists so many parts at most, and the next is made when they have come. */
    private static final int PARTS_IN_A_PLAN = 4096;

    /** A share of a base that is so many times the cache is left in the archive. Newer runs would soon evict the little that fits. */
    private static final int OUTGROWN_MULTIPLE = 2;

    /** The parts of one run that have one tier. */
    private record Share(SizedRun sized, int tier, long partCount) {}

    /** A fold changes the tiers of a run's parts. */
    private record Counted(SortedRun run, boolean folded) {}

    private record Wanted(Part part, int tier, long bytes) {}

    private record Basis(Catalog catalog, long changes, long period) {}

    private final LocalRuns local;
    private final PartFiles files;
    private final Retention retention;
    private final DiskBudget budget;
    private final HistoryTiming timing;
    private final RunMerger merger;
    private final RefillPace pace;
    private final HistoryPressure pressure;
    private final DutyCycle betweenBlocks;
    private final Queue<Part> toMerge = new LinkedBlockingQueue<>();
    private final Deque<Wanted> toDownload = new ArrayDeque<>();

    /** Sizes are estimates, so a part may be evicted as soon as it arrives. It is not fetched again until the next catalog. */
    private final Set<Part> fetched = new HashSet<>();

    private long damagedCount;
    private @Nullable Basis basis;
    private Duties plannedFor = Duties.UNKNOWN;
    private volatile long missingBytes;
    private volatile boolean lacksShare;
    private int lastEssentialTier = Retention.EVERYONE;
    private long unlistedBytes;

    /** How many parts of each run have each tier. Runs can have millions of parts in all, so each is counted once. */
    private final Map<Counted, Map<Integer, Long>> partCounts = new HashMap<>();

    public Refiller(
            LocalRuns local,
            PartFiles files,
            Retention retention,
            DiskBudget budget,
            HistoryTiming timing,
            RunMerger merger,
            RefillPace pace,
            HistoryPressure pressure) {
        this.pressure = pressure;
        this.pace = pace;
        this.local = local;
        this.files = files;
        this.retention = retention;
        this.budget = budget;
        this.timing = timing;
        this.merger = merger;
        betweenBlocks = new DutyCycle(budget::isBlockArriving);
    }

    /** A wanted part that is cheaper to merge here than to download. Any thread may ask. */
    @Nullable
    public Part nextToMerge() {
        for (Part part = toMerge.poll(); part != null; part = toMerge.poll()) {
            if (!local.has(part) && merger.canMerge(part)) {
                return part;
            }
        }
        return null;
    }

    /** About how much of its share, as far as it fits, this replica has yet to fetch. */
    public long missingBytes() {
        return missingBytes;
    }

    /** Whether over half of its share is still to be fetched. Any thread may ask. */
    public boolean lacksShare() {
        return lacksShare;
    }

    /** Whether parts that it needs before it serves are next, or have not been planned for yet. */
    public boolean lacksEssentials(Catalog catalog) {
        return basis == null
                || !basis.catalog().equals(catalog)
                || (!toDownload.isEmpty() && toDownload.getFirst().tier() <= lastEssentialTier);
    }

    /** {@code searched} says whether queries have been reading the archive. */
    public TaskStep step(Catalog catalog, Duties duties, boolean searched) throws IOException {
        Basis now = new Basis(catalog, local.changes(), timing.clock().getAsLong() / REPLAN_NANOS);
        boolean sameGoal = basis != null && basis.catalog().equals(catalog) && plannedFor.keepsSameAs(duties);
        if (basis == null || !basis.catalog().equals(catalog) || damagedCount != local.damagedCount()) {
            damagedCount = local.damagedCount();
            fetched.clear();
        }
        if (!sameGoal || (toDownload.isEmpty() && !now.equals(basis))) {
            if (!plannedFor.keepsSameAs(duties)) {
                partCounts.clear();
            }
            basis = now;
            plannedFor = duties;
            plan(catalog);
        }
        lacksShare = plannedBytes() > local.bytes()
                && !toDownload.isEmpty()
                && toDownload.getFirst().tier() != Retention.SPARE;
        // While other owners answer for its keys, a replica catches up with blocks before it fetches balances.
        boolean othersAnswer = duties.isShared() && !duties.isActive() && (duties.othersServe() || pace.isAmongMany());
        lastEssentialTier = lacksShare && othersAnswer ? Retention.HEADERS : Retention.EVERYONE;
        boolean firstCopy = !toDownload.isEmpty() && toDownload.getFirst().tier() <= Retention.FIRST_OWNER;
        Need need = !firstCopy ? Need.FURTHER_COPY : searched ? Need.SEARCHED : Need.FIRST_COPY;
        pressure.refillUrgent = need == Need.SEARCHED;
        boolean awaited = !duties.isActive() && lacksEssentials(catalog);
        pace.update(plannedBytes(), Headroom.spareBytesPerSecond(), awaited ? Need.ESSENTIAL : need);
        List<Part> batch = nextBatch(duties);
        missingBytes = plannedBytes();
        if (missingBytes == 0 && duties.isActive()) {
            pace.setAmongMany(false);
        }
        // The kernel's work on a download's packets has no priority, and a serving replica that is late with a block is
        // benched.
        if (!batch.isEmpty() && duties.isActive() && timing.paced()) {
            betweenBlocks.yieldToBlock();
        }
        fetched.addAll(Parallel.map(batch, DOWNLOADS_AT_ONCE, part -> files.download(part, catalog.shards())));
        return batch.isEmpty() ? TaskStep.IDLE : TaskStep.WORKED;
    }

    /** A replica that is behind the tip has better uses for its time than its share, which other owners have too. */
    private List<Part> nextBatch(Duties duties) throws IOException {
        List<Part> batch = new ArrayList<>();
        long bytes = 0;
        while (batch.size() < 4 * DOWNLOADS_AT_ONCE && !toDownload.isEmpty()) {
            boolean isPaced = duties.isActive() || pace.isAmongMany();
            if ((isPaced && bytes > pace.batchBytes())
                    || (!duties.isActive() && toDownload.getFirst().tier() > lastEssentialTier)) {
                break;
            }
            Wanted next = toDownload.removeFirst();
            if (!local.has(next.part()) && !fetched.contains(next.part())) {
                bytes += next.bytes();
                if (!retention.hasRoom(next.tier(), next.part().run().last(), bytes)) {
                    toDownload.clear();
                    unlistedBytes = 0;
                } else {
                    batch.add(next.part());
                }
            }
        }
        return batch;
    }

    private long plannedBytes() {
        return unlistedBytes + toDownload.stream().mapToLong(Wanted::bytes).sum();
    }

    private void plan(Catalog catalog) throws IOException {
        toDownload.clear();
        toMerge.clear();
        unlistedBytes = 0;
        retention.update();
        long room = budget.refillLimitBytes();
        int lastTier = Retention.SPARE;
        for (Share share : shares(catalog)) {
            if (share.tier() > lastTier) {
                break;
            }
            long partBytes = DiskBudget.onDisk(Math.max(1, share.sized().partBytes()));
            long fitting = Math.clamp(room / partBytes, 0, share.partCount());
            if (retention.isOldShare(share.tier())
                    && share.partCount() * partBytes > OUTGROWN_MULTIPLE * budget.refillLimitBytes()) {
                lastTier = share.tier();
                continue;
            }
            long lacking = fitting - retention.count(share.tier(), share.sized().run());
            room -= share.partCount() * partBytes;
            if (lacking > 0) {
                share.sized()
                        .run()
                        .parts()
                        .takeWhile(_ -> hasShortPlan())
                        .filter(part -> retention.tier(part) == share.tier())
                        .limit(fitting)
                        .filter(part -> !local.has(part) && !fetched.contains(part) && !isInWiderRun(part))
                        .forEach(part -> list(new Wanted(part, share.tier(), partBytes)));
                unlistedBytes += lacking * partBytes;
            }
        }
        unlistedBytes = hasShortPlan() ? 0 : Math.max(0, unlistedBytes);
    }

    private boolean hasShortPlan() {
        return toDownload.size() + toMerge.size() < PARTS_IN_A_PLAN;
    }

    private void list(Wanted wanted) {
        unlistedBytes -= wanted.bytes();
        if (!retention.isOnlyHosted(wanted.part()) && merger.canMerge(wanted.part())) {
            toMerge.add(wanted.part());
        } else {
            toDownload.add(wanted);
        }
    }

    /** Best first. */
    private List<Share> shares(Catalog catalog) {
        partCounts
                .keySet()
                .retainAll(catalog.runs().stream()
                        .map(each -> new Counted(each.run(), catalog.isFolded(each.run())))
                        .collect(Collectors.toSet()));
        boolean everything = retention.wantsEverything();
        return catalog.runs().stream()
                .filter(sized -> !retention.isUnsearched(sized.run()))
                .flatMap(sized -> countByTier(sized.run(), catalog).entrySet().stream()
                        .map(tier -> new Share(sized, tier.getKey(), tier.getValue())))
                .filter(share -> everything || share.tier() != Retention.SPARE)
                .sorted(Comparator.comparingInt(Share::tier)
                        .thenComparingLong(share -> -share.sized().run().last()))
                .toList();
    }

    private Map<Integer, Long> countByTier(SortedRun run, Catalog catalog) {
        return run.kind().rank() != DiskRank.HEADERS
                ? partCounts.computeIfAbsent(new Counted(run, catalog.isFolded(run)), _ -> countBySlot(run))
                : Map.of(retention.tier(new Part(run, 0)), (long) run.partCount());
    }

    /** The parts of one slot have one tier. */
    private Map<Integer, Long> countBySlot(SortedRun run) {
        int inSlot = Math.max(1, run.partCount() / Shards.SLOTS);
        return IntStream.range(0, run.partCount() / inSlot)
                .mapToObj(i -> new Part(run, i * inSlot))
                .collect(Collectors.groupingBy(retention::tier, Collectors.summingLong(_ -> inSlot)));
    }

    /** A merge that is not sealed yet has taken its place here. */
    private boolean isInWiderRun(Part part) {
        return local.runs(part.run().kind()).stream()
                .anyMatch(run -> run.isWiderThan(part.run())
                        && run.partsOverlapping(part).stream().allMatch(local::has));
    }
}
