package tipfleet.storage.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;

/**
 * What the archive is known to have: every final block up to a top one, and runs of each index. Such blocks and runs are
 * <i>sealed</i>. A catalog is all that a new replica needs to start from. An index <i>covers</i> the heights of its own runs, which
 * for one that was added later are not all.
 *
 * <p>Catalogs only grow, and any two of one fleet can be {@linkplain #join joined}, so any replica may publish one at any
 * time, with no lock or leader.
 *
 * @param salt that of the fleet's {@link Shards}
 * @param first the fleet's own first block, or null while nothing is sealed. Runs below it count only for a tip with that past
 * @param top the entry of the highest sealed block, or null
 * @param logHash that of the settled log up to {@code top}; null if it has yet to be worked out
 * @param allRuns by kind, and then oldest first. Some may be of indexes that this release lacks
 * @param dropped null until a rewind has cut it
 */
public record Catalog(
        long salt,
        @Nullable BlockHeader first,
        @Nullable Settled top,
        @Nullable LogHash logHash,
        List<SizedRun> allRuns,
        @Nullable DroppedRuns dropped) {
    private static final Comparator<Index> KINDS =
            Comparator.comparingInt(Index::id).thenComparing(Index::name);

    /** A run comes before those that it covers. Of two with the same heights, everyone picks the same. */
    private static final Comparator<SizedRun> ORDER = Comparator.comparing(
                    (SizedRun each) -> each.run().kind(), KINDS)
            .thenComparingLong(each -> each.run().first())
            .thenComparingLong(each -> -each.run().last())
            .thenComparing(SizedRun::run, SortedRun.OLDEST_FIRST.reversed())
            .thenComparingInt(each -> -each.level())
            .thenComparingInt(each -> -each.run().partBits())
            .thenComparingLong(SizedRun::bytes)
            .thenComparingLong(each -> each.run().mark())
            .thenComparing(each -> each.run().format().suffix());

    public static final Catalog EMPTY = new Catalog(0, null, null, LogHash.EMPTY, List.of());

    public Catalog {
        List<SizedRun> widest = new ArrayList<>();
        for (SizedRun each : allRuns.stream().sorted(ORDER).toList()) {
            if (widest.isEmpty() || !widest.getLast().run().covers(each.run())) {
                widest.add(each);
            }
        }
        allRuns = List.copyOf(widest);
        logHash = top == null ? LogHash.EMPTY : logHash;
    }

    public Catalog(
            long salt,
            @Nullable BlockHeader first,
            @Nullable Settled top,
            @Nullable LogHash logHash,
            List<SizedRun> allRuns) {
        this(salt, first, top, logHash, allRuns, null);
    }

    /** One with no log hash. */
    public Catalog(long salt, @Nullable BlockHeader first, @Nullable Settled top, List<SizedRun> allRuns) {
        this(salt, first, top, null, allRuns);
    }

    public Shards shards() {
        return new Shards(salt);
    }

    /** How many entries of the settled log it accounts for. */
    public long settledCount() {
        return top == null ? 0 : top.sequence() + 1;
    }

    public long firstHeight() {
        return first == null ? 0 : first.height();
    }

    /** Like {@link #firstHeight}, but with any {@link ImportedPast}. It is above every height while nothing is sealed. */
    public long lowestHeight() {
        List<SizedRun> records = runs(Indexes.BLOCKS);
        return records.isEmpty() ? Long.MAX_VALUE : records.getFirst().run().first();
    }

    /**
     * Heights among which are all where some tip's history may begin: the fleet's first, and that of each import. The imported runs of {@link
     * Indexes#ASSETS} show the latter, since they are never merged.
     */
    public NavigableSet<Long> seams() {
        NavigableSet<Long> seams = new TreeSet<>(Set.of(firstHeight()));
        runs(Indexes.ASSETS).stream()
                .map(each -> each.run().first())
                .filter(height -> height < firstHeight())
                .forEach(seams::add);
        return seams;
    }

    /** All sealed heights. Whatever keeps, checks or mends blocks goes by these. */
    public HeightRange heights() {
        return new HeightRange(lowestHeight(), topHeight());
    }

    /** The highest sealed height; -1 while there is none. */
    public long topHeight() {
        return top == null ? -1 : top.block().height();
    }

    /** The runs of the indexes that are {@linkplain Index#isKnown known}. */
    public List<SizedRun> runs() {
        return allRuns.stream().filter(each -> each.run().kind().isKnown()).toList();
    }

    public List<SizedRun> runs(Index kind) {
        return allRuns.subList(countUpTo(kind, false), countUpTo(kind, true));
    }

    /** Whether a base has all the run's heights. Searches then read the run only if that base leads them to it. */
    public boolean isFolded(SortedRun run) {
        return baseOver(run) != null;
    }

    public @Nullable SortedRun baseOver(SortedRun run) {
        Index base = run.kind().base();
        for (SizedRun each : base == null ? List.<SizedRun>of() : runs(base)) {
            if (each.run().spans(run)) {
                return each.run();
            }
        }
        return null;
    }

    /** Whether its runs all have the one format that release 0.6.0 reads. */
    public boolean hasOnlyFilteredRuns() {
        return allRuns.stream().allMatch(each -> each.run().format().isFiltered());
    }

    public long bytes() {
        return allRuns.stream().mapToLong(SizedRun::bytes).sum();
    }

    /** Whether that run, or one that replaces it, is sealed. */
    public boolean covers(SortedRun run) {
        List<SizedRun> runs = runs(run.kind());
        int place = Collections.binarySearch(
                runs,
                new SizedRun(run, 0, 0),
                Comparator.comparingLong(each -> each.run().first()));
        int lastStarted = place < 0 ? ~place - 1 : place;
        return lastStarted >= 0 && runs.get(lastStarted).run().covers(run);
    }

    /** Whether a rewind has left that segment's run to be cut again from sealed blocks, maybe at other heights. */
    public boolean hasDropped(SortedRun run) {
        return dropped != null && !run.kind().canTruncate() && run.last() <= dropped.toHeight();
    }

    /** This catalog with the runs that were cut from a segment. That is the next one, or one that it has for other indexes. */
    public Catalog with(Segment segment, Shards shards, List<SizedRun> cut) {
        List<Settled> entries = segment.entries();
        LogHash extended =
                logHash != null && logHash.count() == entries.getFirst().sequence() ? logHash.plus(entries) : null;
        return join(new Catalog(
                shards.salt(), segment.finalBlocks().getFirst().header(), entries.getLast(), extended, cut, dropped));
    }

    /** This catalog with merged runs in the place of their inputs. */
    public Catalog with(List<SizedRun> merged) {
        return join(new Catalog(salt, first, top, null, merged, dropped));
    }

    /** What is left of it after that rewind. */
    public Catalog upTo(RewindPoint rewind) {
        Settled base = rewind.base();
        if (reach() <= base.sequence()) {
            return this;
        }
        List<SizedRun> left = allRuns.stream()
                .flatMap(each -> Stream.ofNullable(each.run().upTo(base))
                        .map(run -> new SizedRun(run, each.level(), each.bytes())))
                .toList();
        return new Catalog(salt, first, base, logHash == null ? null : rewind.logHash(), left, droppedBy(rewind));
    }

    /** It includes what an earlier rewind has dropped, as far as that has not been cut again. */
    private DroppedRuns droppedBy(RewindPoint rewind) {
        long height = rewind.base().block().height();
        long from = Math.min(height + 1, dropped == null ? Long.MAX_VALUE : dropped.fromHeight());
        long covered = -1;
        boolean recounted = !runs(Indexes.TOTALS).isEmpty();
        for (SizedRun each : allRuns) {
            if (recounted && each.run().kind().equals(Indexes.COUNTS)) {
                continue;
            }
            if (each.run().upTo(rewind.base()) == null) {
                from = Math.min(from, each.run().first());
            } else if (!each.run().kind().canTruncate()) {
                covered = Math.max(covered, each.run().last());
            }
        }
        return new DroppedRuns(rewind.generation(), Math.max(from, covered + 1), height);
    }

    /** This catalog without the runs that a rewind has taken from the other. */
    public Catalog withoutDroppedBy(Catalog other) {
        DroppedRuns newer = DroppedRuns.join(dropped, other.dropped);
        if (newer == null || newer.equals(dropped)) {
            return this;
        }
        List<SizedRun> left = allRuns.stream()
                .filter(each -> each.run().kind().canTruncate()
                        || each.run().last() < firstHeight()
                        || !newer.overrules(each.run(), dropped))
                .toList();
        return new Catalog(salt, first, top, logHash, left, newer);
    }

    public Catalog withLogHash(@Nullable LogHash hash) {
        return new Catalog(salt, first, top, hash, allRuns, dropped);
    }

    /** Joins the others in turn, if they pass the test. One that would add nothing is not tested. */
    public <T> Catalog joinEach(Collection<T> others, Function<T, Catalog> catalog, Parallel.Call<T, Boolean> test)
            throws IOException {
        Catalog joined = this;
        for (T other : others) {
            Catalog more = joined.join(catalog.apply(other));
            if (!more.equals(joined) && test.with(other)) {
                joined = more;
            }
        }
        return joined;
    }

    /** All that either knows: the higher top, the lower first block, and the widest runs. */
    public Catalog join(Catalog other) {
        boolean otherLeads =
                other.reach() == reach() ? logHash == null && other.logHash != null : other.reach() > reach();
        Catalog leading = otherLeads ? other : this;
        BlockHeader lowest =
                first == null || (other.first != null && other.firstHeight() < firstHeight()) ? other.first : first;
        return new Catalog(
                leading.salt,
                lowest,
                leading.top,
                leading.logHash,
                Stream.concat(withoutDroppedBy(other).allRuns.stream(), other.withoutDroppedBy(this).allRuns.stream())
                        .toList(),
                DroppedRuns.join(dropped, other.dropped));
    }

    /** An imported past ends below the log's first entry. */
    private long reach() {
        return top == null ? Long.MIN_VALUE : top.sequence();
    }

    private int countUpTo(Index kind, boolean inclusive) {
        int low = 0;
        for (int high = allRuns.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            int order = KINDS.compare(allRuns.get(middle).run().kind(), kind);
            if (order < 0 || (inclusive && order == 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
