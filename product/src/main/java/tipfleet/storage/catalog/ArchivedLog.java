package tipfleet.storage.catalog;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * The whole settled log of one chain. What the chain has forgotten comes from the archive's {@link LogPages}, or else from its
 * {@link Indexes#BLOCKS} runs, which are all that a fleet of 0.5.0 wrote. It never passes over an entry: one that none of them has is a
 * {@link LogGapException}. One thread at a time may use it.
 */
public final class ArchivedLog {
    /** A run is sorted by hash, so each scan reads all of it. This many entries of the last scan are kept, in about 16 MB. */
    private static final int SCANNED_ENTRIES = 1 << 16;

    /** Takes one entry. */
    @FunctionalInterface
    public interface Visitor {
        void visit(Settled entry) throws IOException;
    }

    private final Chain chain;
    private final long forgotten;
    private final LogPages pages;
    private final ArchivedCatalogs catalogs;
    private final ArchivedRuns runs;
    private NavigableMap<Long, Settled> scanned = new TreeMap<>();

    /** The chain is one that a leader has granted, or that of the archive's newest record. */
    public ArchivedLog(ObjectStore archive, Chain chain) {
        this.chain = chain;
        forgotten = LogPage.firstRemembered(chain);
        pages = new LogPages(archive, chain);
        catalogs = new ArchivedCatalogs(archive, chain);
        runs = new ArchivedRuns(archive);
    }

    /** Some consecutive entries that begin with that one. There are none only if the log is no longer. */
    public List<Settled> from(long sequence) throws IOException {
        if (sequence >= forgotten) {
            List<Settled> recent = chain.recentSettled();
            return recent.subList((int) Math.min(sequence - forgotten, recent.size()), recent.size());
        }
        List<Settled> found = scanned.containsKey(sequence) ? List.of() : pages.read(sequence);
        found = found.isEmpty() ? fromRuns(sequence) : found;
        if (found.isEmpty()) {
            throw new LogGapException(sequence);
        }
        return found.subList(0, (int) Math.min(found.size(), forgotten - sequence));
    }

    /** Visits the entries from {@code first} up to but not including {@code end}, in order, as far as the log goes. */
    public void forEach(long first, long end, Visitor visitor) throws IOException {
        long stop = Math.min(end, chain.settledCount());
        for (long next = first; next < stop; ) {
            for (Settled entry : from(next)) {
                if (next++ < stop) {
                    visitor.visit(entry);
                }
            }
        }
    }

    /** Where the final blocks above that height begin, among the entries from {@code first} on. It is {@code end} if none comes before that. */
    public long sequenceAbove(long height, long first, long end) throws IOException {
        long next = height == Long.MAX_VALUE ? end : first;
        while (height >= 0 && next < Math.min(end, chain.settledCount())) {
            List<Settled> page = from(next);
            next += page.size();
            for (Settled entry : page) {
                if (!entry.abandoned() && entry.block().height() > height) {
                    return Math.min(entry.sequence(), end);
                } else if (!entry.abandoned()) {
                    // Each height takes an entry or more, so this never passes the block that is looked for.
                    next = Math.max(
                            next, entry.sequence() + 1 + height - entry.block().height());
                }
            }
        }
        return Math.min(next, end);
    }

    /** Whether the log has every entry after that final block's, and their final blocks descend from it. */
    public boolean goesOnFrom(Settled entry) throws IOException {
        if (entry.sequence() >= forgotten && entry.sequence() < chain.settledCount()) {
            return chain.recentSettled().contains(entry);
        }
        Hash last = entry.block().hash();
        try {
            for (long next = entry.sequence() + 1; next < chain.settledCount(); ) {
                for (Settled later : from(next)) {
                    if (!later.abandoned() && !later.block().parent().equals(last)) {
                        return false;
                    }
                    last = later.abandoned() ? last : later.block().hash();
                    next++;
                }
            }
            return true;
        } catch (LogGapException e) {
            return false;
        }
    }

    /** The hash of the log's first entries. Null if the chain has none, or the later entries cannot all be read. */
    public @Nullable LogHash hash(long count) throws IOException {
        LogHash hash = count <= chain.settledCount() ? chain.logHash() : null;
        try {
            for (long next = count; hash != null && next < chain.settledCount(); ) {
                List<Settled> later = from(next);
                hash = hash.minus(later);
                next += later.size();
            }
            return hash;
        } catch (LogGapException e) {
            return null;
        }
    }

    /** Throws {@link LogGapException} unless the pages and the chain alone have every entry from that one on. */
    public void requirePagesFrom(long first) throws IOException {
        for (long next = first; next < forgotten; ) {
            int found = pages.read(next).size();
            if (found == 0) {
                throw new LogGapException(next);
            }
            next += found;
        }
    }

    /**
     * The entries of a segment of those heights, from the pages and the chain alone. It throws {@link LogGapException} unless they have all.
     *
     * @param firstHeight that of the log's first entry
     */
    public List<Settled> pagedEntries(HeightRange heights, long firstHeight) throws IOException {
        List<Settled> entries = new ArrayList<>();
        // Each height takes an entry or more, so this never passes the final block before the segment.
        long next = heights.first() == firstHeight ? 0 : heights.first() - 1 - firstHeight;
        while (true) {
            List<Settled> page = next < 0 ? List.of() : next < forgotten ? pages.read(next) : from(next);
            if (page.isEmpty()) {
                throw new LogGapException(next);
            }
            next += page.size();
            for (Settled entry : page) {
                entries.add(entry);
                if (!entry.abandoned() && entry.block().height() < heights.first()) {
                    entries.clear();
                    next = Math.max(
                            next,
                            entry.sequence()
                                    + heights.first()
                                    - 1
                                    - entry.block().height());
                } else if (!entry.abandoned() && entry.block().height() == heights.last()) {
                    return entries;
                }
            }
        }
    }

    /** The newest entry with that hash. Null means that the log has none. It may take a few reads for each run that is not folded. */
    public @Nullable Settled find(Hash hash) throws IOException {
        List<Settled> found = new ArrayList<>();
        Visitor match = entry -> {
            if (entry.block().hash().equals(hash)) {
                found.add(entry);
            }
        };
        forEach(forgotten, chain.settledCount(), match);
        if (found.isEmpty() && (forgotten > 0 || chain.past() != null)) {
            Catalog catalog = catalogs.read();
            forEach(catalog.settledCount(), forgotten, match);
            if (found.isEmpty()) {
                findSealed(hash, catalog).ifPresent(found::add);
            }
        }
        return found.isEmpty() ? null : found.getLast();
    }

    /** The settled block of that height on the final chain, or null. */
    public @Nullable BlockInfo finalAt(long height) throws IOException {
        List<Settled> found = new ArrayList<>();
        Visitor match = entry -> {
            if (!entry.abandoned() && entry.block().height() == height) {
                found.add(entry);
            }
        };
        forEach(forgotten, chain.settledCount(), match);
        if (found.isEmpty() && forgotten > 0) {
            Catalog catalog = catalogs.read();
            List<SizedRun> covering = catalog.runs(Indexes.BLOCKS).reversed().stream()
                    .filter(each ->
                            each.run().first() <= height && height <= each.run().last())
                    .toList();
            findIn(covering, RunKey.ofHeight(catalog.shards(), height), catalog).ifPresent(found::add);
            if (found.isEmpty()) {
                forEach(catalog.settledCount(), forgotten, match);
            }
        }
        return found.isEmpty() ? null : found.getLast().block();
    }

    /** A base has no spare, so if it cannot be read, all the runs are. */
    private Optional<Settled> findSealed(Hash hash, Catalog catalog) throws IOException {
        RunKey key = RunKey.of(catalog.shards(), hash);
        List<SizedRun> all = catalog.runs(Indexes.BLOCKS).reversed();
        List<SizedRun> bases = catalog.runs(Objects.requireNonNull(Indexes.BLOCKS.base()));
        try {
            return findIn(
                    Stream.concat(all.stream().filter(each -> !catalog.isFolded(each.run())), bases.stream())
                            .toList(),
                    key,
                    catalog);
        } catch (DamagedFileException | ArchivedRuns.MissingPartException e) {
            return findIn(all, key, catalog);
        }
    }

    private Optional<Settled> findIn(List<SizedRun> newestFirst, RunKey key, Catalog catalog) throws IOException {
        for (SizedRun each : newestFirst) {
            Optional<Settled> found = lookUp(each.run(), catalog, key).filter(entry -> entry.sequence() < forgotten);
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    private List<Settled> fromRuns(long sequence) throws IOException {
        if (!scanned.containsKey(sequence)) {
            scanned = scan(sequence);
        }
        List<Settled> found = new ArrayList<>();
        for (Settled entry : scanned.tailMap(sequence).values()) {
            if (entry.sequence() != sequence + found.size() || found.size() == LogPage.ENTRIES) {
                break;
            }
            found.add(entry);
        }
        return found;
    }

    /** A run ends with a final block, so the entry at its last height says where it ends in the log. */
    private NavigableMap<Long, Settled> scan(long from) throws IOException {
        NavigableMap<Long, Settled> entries = new TreeMap<>();
        Catalog catalog = catalogs.read();
        for (SizedRun each : from < catalog.settledCount() ? catalog.runs(Indexes.BLOCKS) : List.<SizedRun>of()) {
            SortedRun run = each.run();
            if (lookUp(run, catalog, RunKey.ofHeight(catalog.shards(), run.last()))
                    .filter(last -> last.sequence() >= from)
                    .isPresent()) {
                for (Part part : run.parts().toList()) {
                    runs.readEither(
                            part,
                            catalog.shards(),
                            reader -> reader.forEachValue(value -> decode(value)
                                    .filter(entry ->
                                            entry.sequence() >= from && entry.sequence() - from < SCANNED_ENTRIES)
                                    .ifPresent(entry -> entries.put(entry.sequence(), entry))));
                }
                break;
            }
        }
        return entries;
    }

    private Optional<Settled> lookUp(SortedRun run, Catalog catalog, RunKey key) throws IOException {
        List<RunEntry> found = new ArrayList<>();
        runs.readEither(
                new Part(run, run.partIndex(key.point())),
                catalog.shards(),
                reader -> reader.find(
                        new Search(Indexes.BLOCKS, key, run.last(), Search.WHOLE_BLOCK, run.first(), 1), found));
        return found.stream().findFirst().flatMap(entry -> decode(entry.value()));
    }

    private static Optional<Settled> decode(Bytes value) {
        return Optional.ofNullable(SettledRecord.decode(value.array()));
    }
}
