package tipfleet.storage.build;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ArchivedMembers;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.cache.Retention;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.MergeRule;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Cuts and merges runs straight into the archive, for a tool that has no replica. Any thread may use it. */
public final class BulkBuilder {
    private static final int UPLOADS_AT_ONCE = 16;

    private static final long JOINED_BYTES = 128 << 20;

    /** A job that keeps a core busy. */
    @FunctionalInterface
    public interface Work<T> {
        T run() throws IOException;
    }

    /** Runs a job on a platform thread, once a core is free. */
    public interface Cores {
        <T> T compute(Work<T> job) throws IOException;
    }

    private final RunPolicy policy;
    private final Shards shards;
    private final ObjectStore archive;
    private final Path scratch;
    private final Cores cores;
    private final long owner;
    private final ArchivedRuns archived;
    private final PartFiles files;

    /** @param owner goes into every run's name, so that no fleet and no other import has a run that this one {@linkplain #delete deletes} */
    public BulkBuilder(RunPolicy policy, Shards shards, ObjectStore archive, Path scratch, Cores cores, long owner)
            throws IOException {
        this.owner = owner;
        this.cores = cores;
        this.policy = policy;
        this.shards = shards;
        this.archive = archive;
        this.scratch = scratch;
        archived = new ArchivedRuns(archive);
        DiskBudget budget = new DiskBudget(Long.MAX_VALUE / 2, scratch.toFile()::getUsableSpace);
        LocalRuns none = new LocalRuns(scratch.resolve("runs"), 1, policy.indexes());
        Retention retention = new Retention(
                none,
                budget,
                new ArchivedCatalogs(archive),
                () -> Catalog.EMPTY,
                () -> Duties.UNKNOWN,
                new HistoryPressure(HistoryTiming.DEFAULT));
        files = new PartFiles(scratch, budget, none, archived, retention, new HistoryCounters());
    }

    /** They are laid out for a fleet that shares its history, and a small one reads those too. */
    public List<SizedRun> runsOf(Segment segment) {
        Segment first = policy.firstSegment(segment.entries());
        int level = first == null || first.equals(segment) ? 0 : 1;
        return policy.cut(segment, shards, true, true).stream()
                .map(each -> new SizedRun(owned(each.run()), level, each.bytes()))
                .toList();
    }

    private SortedRun owned(SortedRun run) {
        return new SortedRun(run.kind(), run.first(), run.last(), Shards.mix(run.mark(), owner), run.partBits());
    }

    /** Joins the small segments that would be merged next, since one cut of them all spares that merge. */
    public List<Segment> joinSmall(List<Segment> segments) {
        return segments.stream()
                .gather(Gatherers.windowFixed(policy.fanIn()))
                .flatMap(group -> {
                    Segment joined = new Segment(group.stream()
                            .flatMap(each -> each.entries().stream())
                            .toList());
                    return group.size() == policy.fanIn() && joined.bytes() <= JOINED_BYTES
                            ? Stream.of(joined)
                            : group.stream();
                })
                .toList();
    }

    /** Uploads the segment's runs, parity and bundles, and returns the size of each part, under its run. The archive must have its blocks. */
    public List<SizedRun> cut(Segment segment) throws IOException {
        List<BlockInfo> all = segment.finalBlocks();
        try (FetchedBlocks blocks = new FetchedBlocks(archive, scratch)) {
            List<BlockInfo> missing = blocks.fetch(all);
            if (!missing.isEmpty()) {
                throw lost("block " + missing.getFirst());
            }
            new ProtectedBlocks(archive).protectFetched(all, blocks::bytes, files);
            new ArchivedMembers(archive)
                    .uploadBundles(all, block -> blocks.read(block, BlockFile::ethereum), ArchivedRuns.TIMEOUT);
            return cut(segment, blocks);
        }
    }

    /** Merges that are due and need nothing of each other, so that all can run at once. Once the catalog is {@code complete}, none are left when it gives none. */
    public List<SizedRun> merges(Catalog catalog, MergePlanner.Sampler sampler, boolean complete) {
        Set<SortedRun> built = catalog.runs().stream().map(SizedRun::run).collect(Collectors.toSet());
        MergePlanner planner = new MergePlanner(
                policy, true, true, FeatureLevel.ONE, run -> built.contains(run) ? sampler.hashFormat(run) : null);
        List<SizedRun> merges = new ArrayList<>();
        List<SizedRun> more = planner.merges(catalog).stream()
                .flatMap(due -> due.run().kind().isBase()
                        ? fold(due.run().kind(), catalog, planner, complete).stream()
                        : Stream.of(due))
                .toList();
        while (merges.addAll(more)) {
            more = planner.merges(catalog.with(merges)).stream()
                    .filter(next -> next.level() <= MergePlanner.PERIOD_LEVEL)
                    .filter(next ->
                            merges.stream().noneMatch(planned -> next.run().covers(planned.run())))
                    .toList();
        }
        return merges;
    }

    /** Each fold writes the whole base again, and nobody searches yet. So many periods wait, and go in together. */
    private Optional<SizedRun> fold(Index base, Catalog catalog, MergePlanner planner, boolean complete) {
        List<SizedRun> waiting = catalog.runs(base.source()).stream()
                .filter(each -> each.level() == MergePlanner.PERIOD_LEVEL && !catalog.isFolded(each.run()))
                .toList();
        return complete || waiting.size() >= policy.fanIn() * policy.fanIn()
                ? planner.plan(
                        base,
                        Stream.concat(catalog.runs(base).stream(), waiting.stream())
                                .toList(),
                        MergePlanner.BASE_LEVEL)
                : Optional.empty();
    }

    /** See {@link MergePlanner.Sampler}. */
    public @Nullable RunFormat sample(Catalog catalog, SortedRun run) {
        return new KeySampler(archived, () -> catalog, HistoryTiming.DEFAULT).hashFormat(run);
    }

    /** Uploads one part of a merge, unless the archive has it, and returns its size. */
    public long merge(Catalog catalog, Part part) throws IOException {
        if (archived.has(part)) {
            return confirmedSize(part);
        }
        AtomicLong size = new AtomicLong();
        new MergeSource(files, () -> catalog, policy, unpaced())
                .build(List.of(part), draft -> size.set(upload(draft).bytes()));
        return size.get();
    }

    /** Throws unless the archive has all of the catalog's runs. */
    public void requireArchived(Catalog catalog) throws IOException {
        for (SizedRun each : catalog.runs()) {
            if (archived.list(each.run()).size() < each.run().partCount()) {
                throw lost(each.run().name());
            }
        }
    }

    /** Reads the blocks back. */
    public void requireSound(List<BlockInfo> unsealed) throws IOException {
        for (BlockInfo block : unsealed) {
            if (!new ArchivedBlocks(archive).isSound(block, ArchivedRuns.TIMEOUT)) {
                throw lost("block " + block);
            }
        }
    }

    /** For a run that a merge has replaced before any catalog named it. */
    public void delete(SortedRun run) throws IOException {
        ArchivedRuns.delete(archive, run, ArchivedRuns.TIMEOUT);
    }

    /** An import of a few large segments has more cores than segments, so the passes go side by side. */
    private List<SizedRun> cut(Segment segment, SegmentCutter.Blocks blocks) throws IOException {
        List<List<Part>> passes = new ArrayList<>();
        for (boolean whole : List.of(true, false)) {
            List<Part> parts = runsOf(segment).stream()
                    .flatMap(each -> each.run().parts())
                    .filter(part -> keepsWhole(part) == whole)
                    .toList();
            passes.addAll(new SegmentCutter(segment, shards, whole, blocks, unpaced())
                    .passes(parts, SegmentCutter.PASS_BYTES));
        }
        return Parallel.map(passes, passes.size(), pass -> cores.compute(() -> cut(segment, blocks, pass))).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<SizedRun> cut(Segment segment, SegmentCutter.Blocks blocks, List<Part> pass) throws IOException {
        boolean whole = keepsWhole(pass.getFirst());
        DutyCycle pace = unpaced();
        SegmentCutter cutter = new SegmentCutter(segment, shards, whole, blocks, pace);
        CompactionFilter compaction = new CompactionFilter(policy, whole ? cutter::body : null);
        List<SizedRun> sizes = new ArrayList<>();
        Queue<Future<SizedRun>> uploads = new ArrayDeque<>();
        cutter.cutInOnePass(pass, (part, entries) -> {
            if (uploads.size() == UPLOADS_AT_ONCE) {
                sizes.add(Parallel.await(uploads.remove()));
            }
            uploads.add(Parallel.start(
                    files.write(
                            part,
                            shards,
                            pace,
                            writer -> compaction.write(part.run().kind(), entries, writer)),
                    draft -> {
                        try (draft) {
                            return upload(draft);
                        }
                    }));
        });
        for (Future<SizedRun> upload : uploads) {
            sizes.add(Parallel.await(upload));
        }
        return sizes;
    }

    /** Only lists keep transactions whole, since the hash index would drop them again. */
    private static boolean keepsWhole(Part part) {
        return part.run().kind().mergeRule() == MergeRule.THINNED;
    }

    private SizedRun upload(PartFiles.Draft draft) throws IOException {
        draft.upload();
        Part part = draft.part();
        return new SizedRun(part.run(), 0, part.canRebuild() ? draft.sizeBytes() : confirmedSize(part));
    }

    private long confirmedSize(Part part) throws IOException {
        if (!part.canRebuild() && !files.isSoundInArchive(part, shards)) {
            archive.delete(ArchivedRuns.key(part), ArchivedRuns.TIMEOUT);
        }
        return archive.stat(ArchivedRuns.key(part), ArchivedRuns.TIMEOUT)
                .orElseThrow(() -> new ArchiveAwayException("the archive does not give back " + part))
                .sizeBytes();
    }

    private static IOException lost(String what) {
        return new IOException(
                "the archive has lost " + what + "; delete its " + ArchiveKeys.IMPORTS + " and run the import again");
    }

    private static DutyCycle unpaced() {
        return new DutyCycle(() -> false);
    }
}
