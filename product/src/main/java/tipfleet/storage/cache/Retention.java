package tipfleet.storage.cache;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.Shortfall;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.disk.Rank;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.index.DiskRank;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Decides which parts a replica keeps. Each has a <i>tier</i>, and the highest tiers go first, oldest first. Any thread may use it.
 *
 * <ol>
 *   <li>recent headers, of {@link Rank#HEADERS};
 *   <li>the balances of this replica's shards, bases of lists that have one part, and the old headers and waiting hashes of which it is the
 *       first owner. These and the next five are {@link Rank#OWN_PARTS};
 *   <li>sharded parts of which it is the first owner, and then the second;
 *   <li>its later copies of hashes and old headers;
 *   <li>other owners' balances;
 *   <li>the other parts of which it is the third owner, and so on, and then a host;
 *   <li>by the same ranks, the other bases of several parts, and then the runs behind a base;
 *   <li>the headers in a run that begins with very old blocks, and ends with recent ones;
 *   <li>{@link Rank#SPARE_PARTS}.
 * </ol>
 */
public final class Retention {
    public static final int HEADERS = 0;
    public static final int EVERYONE = 1;
    public static final int FIRST_OWNER = 2;
    public static final int SPARE = Integer.MAX_VALUE;
    /** Lacking a second copy costs many reads of the archive for each search, once a zone is lost. */
    private static final int SECOND_OWNER = FIRST_OWNER + 1;

    /** From here on, lacking a part costs only a hop. These tiers are in the order of the hops that a gigabyte saves the standard mix. */
    private static final int LATER_HASHES = SECOND_OWNER + 1;

    private static final int OTHER_BALANCES = LATER_HASHES + 1;

    private static final int WIDE_HEADERS = SPARE - 1;

    /** Each band of tiers has room for the ranks of so many owners. */
    private static final int BAND = 1 << 16;

    /** A week of blocks. Older headers are left to the owners of their base. */
    private static final long RECENT_HEIGHTS = 302_400;

    private static final long HEADER_BYTES = 400;
    private static final int HEADERS_BUDGET_SHARE = 8;

    /** A large fleet copies everything to everyone only if it would fit for this many more blocks, with their runs. */
    private static final long HORIZON_BLOCKS = 3 * 512;

    private final LocalRuns local;
    private final DiskBudget budget;
    private final ArchivedCatalogs archived;
    private final Supplier<Catalog> catalog;
    private final Supplier<Duties> duties;
    private final HistoryPressure pressure;
    private final PartTable table;

    public Retention(
            LocalRuns local,
            DiskBudget budget,
            ArchivedCatalogs archived,
            Supplier<Catalog> catalog,
            Supplier<Duties> duties,
            HistoryPressure pressure) {
        this.local = local;
        this.budget = budget;
        this.archived = archived;
        this.catalog = catalog;
        this.duties = duties;
        this.pressure = pressure;
        table = new PartTable(local, this::tier);
        budget.evictWith(Rank.SPARE_PARTS, bytes -> evict(SPARE, bytes));
        budget.evictWith(Rank.OWN_PARTS, bytes -> evict(EVERYONE, bytes));
        budget.evictWith(Rank.HEADERS, bytes -> evict(HEADERS, bytes));
    }

    public int tier(Part part) {
        return Math.min(ownTier(part), hostedTier(part));
    }

    /** A host has far too many such parts to merge them all, so it downloads them. */
    public boolean isOnlyHosted(Part part) {
        return hostedTier(part) != SPARE && ownTier(part) == SPARE;
    }

    private int hostedTier(Part part) {
        SortedRun run = part.run();
        int rank = Duties.isHosted(run.kind()) ? duties.get().hostRank(part) : Duties.NEVER;
        if (rank == Duties.NEVER || isUnsearched(run)) {
            return SPARE;
        }
        return FIRST_OWNER + BAND * band(run) + BAND / 2 + rank;
    }

    /** Until the roster is known, any shard may be this replica's. */
    private int ownerRank(Part part) {
        return duties.get().areKnown() ? duties.get().rank(part) : 0;
    }

    private int ownTier(Part part) {
        return switch (part.run().kind().rank()) {
            case HEADERS -> {
                long oldest = catalog.get().topHeight() - budget.limitBytes() / HEADERS_BUDGET_SHARE / HEADER_BYTES;
                if (part.run().last() < catalog.get().topHeight() - RECENT_HEIGHTS
                        && catalog.get().isFolded(part.run())) {
                    yield SPARE;
                }
                yield part.run().first() > oldest ? HEADERS : part.run().last() > oldest ? WIDE_HEADERS : SPARE;
            }
            case EVERYONE -> ownerRank(part) == Duties.NEVER ? OTHER_BALANCES : EVERYONE;
            case OWNERS -> {
                int rank = ownerRank(part);
                if (rank == Duties.NEVER || isUnsearched(part.run())) {
                    yield SPARE;
                }
                yield isTinyBase(part.run()) ? EVERYONE : ownerTier(part.run(), rank) + BAND * band(part.run());
            }
            case SPARE -> SPARE;
        };
    }

    private static int ownerTier(SortedRun run, int rank) {
        if (isDense(run) || run.kind().isHashed()) {
            return Math.min(LATER_HASHES, (isDense(run) ? EVERYONE : FIRST_OWNER) + rank);
        }
        return FIRST_OWNER + rank <= SECOND_OWNER ? FIRST_OWNER + rank : OTHER_BALANCES + rank;
    }

    /** Whether a base has all of the run's entries, so that the archive keeps the run only to rebuild that base. */
    public boolean isUnsearched(SortedRun run) {
        return run.kind().isHashed() && catalog.get().isFolded(run);
    }

    /** Whether it spares far more reads for its size than other runs: the base of headers, or a period of hashes, which every miss reads. */
    private static boolean isDense(SortedRun run) {
        return run.kind().isBase()
                ? run.kind().source().equals(Indexes.BLOCKS)
                : run.format().isHashed();
    }

    /** A base of lists in a single part takes next to no room. As the oldest of its tier, it would otherwise be evicted first. */
    private static boolean isTinyBase(SortedRun run) {
        return run.kind().isBase() && !run.kind().isHashed() && run.partCount() == 1;
    }

    /** A search visits every unfolded run, and a page needs many headers. A base costs it one read or two, but one of a single part takes little room. */
    private int band(SortedRun run) {
        if (run.kind().isBase()) {
            return run.kind().source().equals(Indexes.BLOCKS) || run.partCount() == 1 ? 0 : 1;
        }
        return catalog.get().isFolded(run) ? 2 : 0;
    }

    /** Whether that tier is an ordinary owner's share of a base, or of something worth still less. */
    public boolean isOldShare(int tier) {
        return duties.get().isShared() && !duties.get().isHost() && tier > BAND;
    }

    /** Whether spare parts and sealed blocks are worth downloading while there is room. */
    public boolean wantsEverything() {
        return !duties.get().isShared()
                || 2 * catalog.get().bytes() + HORIZON_BLOCKS * budget.blockBytes() < budget.limitBytes();
    }

    /** How many parts of that tier and run are on this disk. */
    public synchronized int count(int tier, SortedRun run) {
        return table.count(new PartTable.Group(tier, run));
    }

    /** Deletes the parts that were found damaged, and brings {@link #count} up to date. */
    public synchronized void update() throws IOException {
        local.deleteDamaged();
        table.update(duties.get());
    }

    /** Whether so much of that tier and age may be downloaded, if all that is worth less made way. */
    public synchronized boolean hasRoom(int tier, long last, long bytes) throws IOException {
        update();
        long lacking = budget.cachedBytes() + bytes - budget.refillLimitBytes();
        if (tier == SPARE) {
            return lacking <= 0;
        }
        long sealedBlockBytes = budget.cachedBytes() - local.bytes();
        List<LocalPart> worse = table.worst(
                group -> group.tier() > tier
                        || (group.tier() == tier && group.run().last() < last),
                lacking - sealedBlockBytes);
        return sealedBlockBytes + worse.stream().mapToLong(LocalPart::bytes).sum() >= lacking;
    }

    /** Deletes the parts of one kind whose entries this replica has in a wider run, or no longer needs. */
    public void dropReplaced(Index kind) throws IOException {
        dropReplaced(kind, _ -> true, run -> run.parts().toList());
        Index base = kind.base();
        if (base != null) {
            dropReplaced(base);
        }
    }

    /** The same, among those that a new part may have replaced. */
    public void dropReplacedBy(Part part) throws IOException {
        dropReplaced(part.run().kind(), part.run()::covers, run -> run.partsOverlapping(part));
    }

    /**
     * Evicts parts of that tier or a higher, but none that an archive which was put back may lack. So before anything goes that could not be
     * cut again, it asks the archive. It goes on without an answer, or an outage would stop the tip.
     */
    private boolean evict(int tier, long bytes) throws IOException {
        long before = local.bytes();
        List<LocalPart> victims = victims(tier, bytes);
        if (victims.stream().anyMatch(held -> !held.part().canRebuild() || !archived.hasLooked())) {
            archived.glance();
            victims = victims(tier, bytes);
        }
        for (LocalPart victim : victims) {
            if (tier(victim.part()) <= FIRST_OWNER) {
                pressure.outgrown();
            }
            local.delete(victim);
        }
        return !victims.isEmpty() || local.bytes() < before;
    }

    private synchronized List<LocalPart> victims(int tier, long bytes) throws IOException {
        update();
        Shortfall owed = archived.owed();
        return table.worst(group -> group.tier() >= tier && (owed == null || !owed.concerns(group.run())), bytes);
    }

    private synchronized void dropReplaced(
            Index kind, Predicate<SortedRun> among, Function<SortedRun, List<Part>> candidates) throws IOException {
        List<SortedRun> sealed = Stream.concat(Stream.of(kind), Stream.ofNullable(kind.isHashed() ? kind.base() : null))
                .flatMap(each -> catalog.get().runs(each).stream())
                .map(SizedRun::run)
                .toList();
        List<SortedRun> held = local.runs(kind);
        boolean everything = wantsEverything();
        for (SortedRun run : held.stream().filter(among).toList()) {
            // Runs that a rewind has dropped may be cut again at other heights, and their entries cannot be split.
            boolean isStale = !kind.canTruncate()
                    && !sealed.contains(run)
                    && sealed.stream().anyMatch(run::straddles);
            List<SortedRun> successors = Stream.concat(sealed.stream(), held.stream())
                    .distinct()
                    .filter(other -> other.isWiderThan(run)
                            || (!other.kind().equals(kind) && other.spans(run))
                            || (other.covers(run) && sealed.contains(other) && !other.equals(run)))
                    .toList();
            for (Part part : successors.isEmpty() && !isStale ? List.<Part>of() : candidates.apply(run)) {
                LocalPart file = local.get(part);
                if (file != null
                        && (isStale
                                || successors.stream()
                                        .anyMatch(
                                                other -> replaces(other, part, sealed.contains(other), everything)))) {
                    local.delete(file);
                }
            }
        }
    }

    private boolean replaces(SortedRun successor, Part part, boolean isSealed, boolean wantsSpares) {
        return successor.partsOverlapping(part).stream()
                .allMatch(other -> local.has(other) || (isSealed && isForgone(other, wantsSpares)));
    }

    /** Whether the part will not be merged here, so that its inputs need not wait for it. */
    private boolean isForgone(Part part, boolean wantsSpares) {
        int tier = tier(part);
        if (part.run().kind().rank() != DiskRank.EVERYONE || tier == EVERYONE) {
            return tier == SPARE && !wantsSpares;
        }
        long reached = part.run().first();
        for (SortedRun input : local.runs(part.run().kind()).reversed()) {
            if (input.covers(reached) && input.partsOverlapping(part).stream().allMatch(local::has)) {
                reached = input.last() + 1;
            }
        }
        return reached <= part.run().last();
    }
}
