package tipfleet.storage.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.InputCursor;
import tipfleet.storage.run.MergedCursor;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.RunCursor;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Builds a run's parts from other runs: from this disk where it can, and else by streaming from the archive. */
final class MergeSource implements PartSource {
    /** Each read may wait behind the whole fleet's queries, so a merge makes few, and makes them side by side. */
    private static final int INPUTS_AT_ONCE = 8;

    private static final int ALL_BUFFERS_BYTES = 36 << 20;
    private static final int LONGEST_READ_BYTES = 2 << 20;

    /** A run's entries from that height up. */
    private record Input(SortedRun run, long lowest) {}

    private final LocalRuns local;
    private final ArchivedRuns archived;
    private final PartFiles files;
    private final Supplier<Catalog> catalog;
    private final CompactionFilter compaction;
    private final DutyCycle pace;

    private boolean givingWay;

    MergeSource(PartFiles files, Supplier<Catalog> catalog, RunPolicy policy, DutyCycle pace) {
        this.local = files.local;
        this.archived = files.archived;
        this.files = files;
        this.catalog = catalog;
        this.compaction = new CompactionFilter(policy, null);
        this.pace = pace;
    }

    /** While it gives way, it makes one read at a time. */
    void giveWay(boolean now) {
        givingWay = now;
    }

    @Override
    public boolean isAtHand(Part part) {
        return inputs(part.run(), held(part)) != null;
    }

    @Override
    public int batchSize() {
        return 1;
    }

    @Override
    public void build(List<Part> parts, Receiver receiver) throws IOException {
        for (Part part : parts) {
            List<Input> inputs = inputs(part.run(), held(part));
            if (inputs == null) {
                Catalog sealed = catalog.get();
                inputs = inputs(
                        part.run(),
                        Stream.concat(
                                held(part),
                                inputKinds(part)
                                        .flatMap(kind -> sealed.runs(kind).stream())
                                        .map(SizedRun::run)));
            }
            if (inputs == null) {
                throw new IOException("the inputs of " + part + " have been replaced");
            }
            merge(part, inputs, receiver);
        }
    }

    /** Builds a part of hashes from a base that spans it, which has all its entries. */
    void extract(Part part, SortedRun base, Receiver receiver) throws IOException {
        merge(part, List.of(new Input(base, part.run().first())), receiver);
    }

    private static Stream<Index> inputKinds(Part part) {
        return Stream.of(part.run().kind(), part.run().kind().source()).distinct();
    }

    /** It leaves out the runs behind a base, if the part is one. Only the older base still has their transactions whole. */
    private Stream<SortedRun> held(Part part) {
        return inputKinds(part)
                .flatMap(kind -> local.runs(kind).stream())
                .filter(run ->
                        run.kind().equals(part.run().kind()) || !run.format().isUnfiltered())
                .filter(run -> canFeed(run, part.run()) && isHeld(run, part));
    }

    private boolean isHeld(SortedRun run, Part range) {
        return run.partsOverlapping(range).stream().allMatch(local::has);
    }

    private static boolean canFeed(SortedRun input, SortedRun merged) {
        return !input.equals(merged)
                && input.format().version() <= merged.format().version()
                && (merged.spans(input) || !input.kind().equals(merged.kind()));
    }

    /** Inputs that have each of the run's heights once, newest first; or null. The widest base is preferred, and then the earlier candidates. */
    private static @Nullable List<Input> inputs(SortedRun merged, Stream<SortedRun> candidates) {
        List<SortedRun> bestFirst = candidates
                .filter(run -> canFeed(run, merged))
                .sorted(Comparator.comparingLong(run -> run.kind().isBase() ? ~run.last() : 0))
                .toList();
        return tile(merged, bestFirst, merged.first(), new HashSet<>());
    }

    /**
     * A local run may be narrower than the sealed one over it, with its siblings gone, so a choice can be a dead end. Only a fold may
     * enter an input in its middle, which it must if replicas with different catalogs have sealed runs that overlap.
     */
    private static @Nullable List<Input> tile(
            SortedRun merged, List<SortedRun> candidates, long lowest, Set<Long> tried) {
        if (lowest > merged.last()) {
            return new ArrayList<>();
        }
        for (SortedRun run : tried.add(lowest) ? candidates : List.<SortedRun>of()) {
            boolean fits = merged.kind().isBase() ? run.covers(lowest) : run.first() == lowest;
            List<Input> newer = fits ? tile(merged, candidates, run.last() + 1, tried) : null;
            if (newer != null) {
                newer.add(new Input(run, lowest));
                return newer;
            }
        }
        return null;
    }

    private void merge(Part part, List<Input> inputs, Receiver receiver) throws IOException {
        Shards shards = catalog.get().shards();
        try (Resources open = new Resources()) {
            Scans scans =
                    new Scans(part, shards, open, Math.min(LONGEST_READ_BYTES, ALL_BUFFERS_BYTES / inputs.size()));
            RunCursor merged = MergedCursor.of(scans.openAll(inputs));
            try (PartFiles.Draft draft = files.write(
                    part, shards, pace, writer -> compaction.write(part.run().kind(), merged, writer))) {
                files.counters.mergedBytes.add(draft.sizeBytes());
                receiver.accept(draft);
            }
        }
    }

    /** Reads the inputs of one part. */
    private final class Scans implements InputCursor.Parts {
        private final Part range;
        private final Shards shards;
        private final Resources open;
        private final int readBytes;

        Scans(Part range, Shards shards, Resources open, int readBytes) {
            this.range = range;
            this.shards = shards;
            this.open = open;
            this.readBytes = readBytes;
        }

        List<RunCursor> openAll(List<Input> inputs) throws IOException {
            List<Input> evicted =
                    inputs.stream().filter(input -> !isHeld(input.run(), range)).toList();
            Iterator<RunCursor> fromArchive = Parallel.map(evicted, givingWay ? 1 : INPUTS_AT_ONCE, this::open)
                    .iterator();
            List<RunCursor> cursors = new ArrayList<>();
            for (Input input : inputs) {
                cursors.add(evicted.contains(input) ? fromArchive.next() : open(input));
            }
            return cursors;
        }

        private RunCursor open(Input input) throws IOException {
            return new InputCursor(
                    input.run().partsOverlapping(range),
                    input.lowest(),
                    range.run().last(),
                    this);
        }

        @Override
        public RunCursor scan(Part input) throws IOException {
            LocalPart held = local.get(input);
            PartReader reader = held == null ? null : held.openForScan(shards, open);
            return reader == null
                    ? archived.reader(input, shards).scan(range, readBytes)
                    : reader.scan(range, Math.min(readBytes, PartReader.SCAN_BYTES));
        }

        @Override
        public void damaged(Part input) throws IOException {
            LocalPart held = local.get(input);
            if (held == null) {
                archived.suspect(input);
            } else {
                boolean _ = local.verify(held, shards);
            }
        }

        @Override
        public void pause() throws IOException {
            pace.pause();
        }
    }
}
