package tipfleet.storage.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.MergedCursor;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunCursor;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.run.SortedRun;

/**
 * Cuts a sealed part again from its blocks, wherever those are. It takes a segment's worth at a time and merges that with
 * what it has so far, so a part of three days needs no more memory or disk than any other. A base's part is merged from
 * its index's runs instead, and a folded part of hashes from their base. Block records are cut from the log's pages. One thread at a time may use it.
 */
public final class PartRebuilder {
    private static final double CORE_SHARE = 0.25;

    /** Told before each segment's worth of work. */
    @FunctionalInterface
    public interface SignOfLife {
        void give() throws IOException;
    }

    private final RunPolicy policy;
    private final SealedBlocks blocks;
    private final Supplier<ArchivedLog> log;
    private final PartFiles files;

    /** It cannot tell a new block from those that it downloads itself, so it waits for none. */
    private final DutyCycle pace = new DutyCycle(() -> false);

    public PartRebuilder(
            RunPolicy policy, SealedBlocks blocks, Supplier<ArchivedLog> log, PartFiles files, HistoryTiming timing) {
        this.log = log;
        this.policy = policy;
        this.blocks = blocks;
        this.files = files;
        pace.setShare(timing.paced() ? CORE_SHARE : 1);
    }

    /** Builds the part and uploads it. With {@code whole}, it keeps transactions themselves. */
    public void rebuild(Part part, Catalog catalog, boolean whole, SignOfLife sign) throws IOException {
        MergeSource source = new MergeSource(files, () -> catalog, policy, pace);
        SortedRun base = part.run().format().isHashed() ? catalog.baseOver(part.run()) : null;
        if (part.run().kind().isBase()) {
            sign.give();
            source.build(List.of(part), PartFiles.Draft::upload);
        } else if (base == null || !extract(part, base, source)) {
            cutAgain(part, catalog, whole && part.run().format().isFiltered(), sign);
        }
    }

    /** Returns false if the base cannot be read. It may be waiting for this very part. */
    private static boolean extract(Part part, SortedRun base, MergeSource source) throws IOException {
        try {
            source.extract(part, base, PartFiles.Draft::upload);
            return true;
        } catch (DamagedFileException | ArchiveAwayException e) {
            return false;
        }
    }

    private void cutAgain(Part part, Catalog catalog, boolean whole, SignOfLife sign) throws IOException {
        Shards shards = catalog.shards();
        SortedRun run = part.run();
        PartFiles.Draft older = null;
        try {
            for (long first = run.first(); first <= run.last(); first += policy.segmentBlocks()) {
                long last = Math.min(run.last(), first + policy.segmentBlocks() - 1);
                Part soFar = new Part(
                        last == run.last()
                                ? run
                                : new SortedRun(
                                        run.kind(), run.first(), last, run.mark(), run.partBits(), run.format()),
                        part.index());
                List<Settled> entries = entries(part, new HeightRange(first, last), catalog);
                sign.give();
                try (PartFiles.Draft newer = cut(soFar, first, entries, shards, whole);
                        PartFiles.Draft before = older) {
                    older = merge(soFar, newer, before, shards);
                }
                if (last == run.last()) {
                    older.upload();
                }
            }
        } finally {
            if (older != null) {
                older.close();
            }
        }
    }

    private List<Settled> entries(Part part, HeightRange heights, Catalog catalog) throws IOException {
        if (!part.canRebuild()) {
            return log.get().pagedEntries(heights, catalog.firstHeight());
        }
        List<Settled> entries = new ArrayList<>();
        for (long height = heights.first(); height <= heights.last(); height++) {
            entries.add(new Settled(entries.size(), blocks.at(height), false));
        }
        return entries;
    }

    /** The part's entries from that height up, with their neighbours if it is narrower than a cut can be. */
    private PartFiles.Draft cut(Part part, long first, List<Settled> entries, Shards shards, boolean whole)
            throws IOException {
        SortedRun run = part.run();
        SortedRun piece =
                new SortedRun(run.kind(), first, run.last(), run.mark(), Math.min(run.partBits(), Shards.SLOT_BITS));
        SegmentCutter cutter = new SegmentCutter(new Segment(entries), shards, whole, blocks, pace);
        CompactionFilter compaction = new CompactionFilter(policy, whole ? cutter::body : null);
        List<PartFiles.Draft> cut = new ArrayList<>();
        cutter.cut(
                piece.partsOverlapping(part),
                (each, sorted) -> cut.add(
                        files.write(each, shards, pace, writer -> compaction.write(run.kind(), sorted, writer))));
        return cut.getFirst();
    }

    private PartFiles.Draft merge(Part part, PartFiles.Draft newer, PartFiles.@Nullable Draft older, Shards shards)
            throws IOException {
        try (Resources open = new Resources()) {
            List<RunCursor> inputs = new ArrayList<>();
            for (PartFiles.Draft input : older == null ? List.of(newer) : List.of(newer, older)) {
                inputs.add(input.reader(shards, open).scan(part));
            }
            CompactionFilter compaction = new CompactionFilter(policy, null);
            return files.write(
                    part,
                    shards,
                    pace,
                    writer -> compaction.write(part.run().kind(), new MergedCursor(inputs), writer));
        }
    }
}
