package tipfleet.bulk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.build.BulkBuilder;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;

/** The steps that both kinds of import share: loading blocks, and making their runs. Neither changes what the archive's readers see. */
public final class BulkImport implements AutoCloseable {
    /** So many segments are cut before their merges, for every eight machines. It bounds the memory and the unmerged runs. */
    private static final int SEGMENTS_PER_WAVE = 512;

    private static final String LOADED = "loaded";

    record Loaded(List<LoadedInput> inputs) {}

    final Archive archive;
    final ImportShare share;
    final BulkBuilder builder;
    final Shards shards;
    private final RunPolicy policy;
    private final ImportProgress progress = new ImportProgress();
    private final ImportNotes<LoadedInput.Note> blockNotes;
    private final ImportNotes<Loaded> inputNotes;
    private final ImportJobs jobs;
    private List<LoadedInput> inputs = List.of();

    public BulkImport(ObjectStore store, FleetId fleet, RunPolicy policy, ImportShare share, int jobCount, Path scratch)
            throws IOException {
        this.archive = new Archive(store, () -> fleet);
        this.shards = Shards.ofFleet(fleet.toString());
        this.policy = policy;
        this.share = share;
        blockNotes = new ImportNotes<>(archive, new Codec<>(LoadedInput.Note.class));
        inputNotes = new ImportNotes<>(archive, new Codec<>(Loaded.class));
        jobs = new ImportJobs(jobCount);
        builder = new BulkBuilder(policy, shards, archive, scratch, jobs);
    }

    /** Any thread may ask. */
    public String progress() {
        return progress.describe();
    }

    @Override
    public void close() {
        jobs.close();
    }

    /** Uploads this machine's blocks, and waits until the others have uploaded theirs. */
    void load(List<BlockInput> own) throws IOException {
        LongAdder blocks = new LongAdder();
        long size = own.stream().mapToLong(BlockInput::size).sum();
        progress.begin(
                "Loading",
                blocks,
                () -> (double) own.stream().mapToLong(BlockInput::position).sum() / size);
        List<Optional<LoadedInput>> loaded =
                Parallel.map(own, jobs.count, new BlockLoader(blockNotes, jobs, blocks)::load);
        inputNotes.write(
                share.noteName(LOADED),
                new Loaded(loaded.stream().flatMap(Optional::stream).toList()));
        inputs = allInputs();
    }

    /** All machines' blocks, from the first. */
    JoinedInputs blocks() {
        return new JoinedInputs(blockNotes, inputs);
    }

    /**
     * Indexes the next blocks, as the entries from {@code firstSequence} up to but not including {@code end}.
     *
     * @param taken gets those entries, some at a time
     */
    Catalog index(JoinedInputs blocks, long firstSequence, long end, Parallel.Action<List<Settled>> taken)
            throws IOException {
        Stream<Hash> terms =
                Stream.concat(inputs.stream().map(LoadedInput::digest), Stream.of(new Hash(0, 0, firstSequence, end)));
        String plan = ImportNotes.name(Hash.sha256(terms.map(Hash::toBytes).toList()));
        BulkIndexer indexer = new BulkIndexer(builder, shards, archive, jobs, share, plan, progress, machine -> {
            requireUnchanged();
            waitingFor(machine);
        });
        progress.begin(
                "Indexing",
                indexer.cutBlocks(),
                () -> (double) indexer.cutBlocks().sum() / (end - firstSequence));
        for (long next = firstSequence; next < end; next = indexer.catalog().settledCount()) {
            List<Segment> wave = nextWave(blocks, next, end);
            taken.with(
                    wave.stream().flatMap(segment -> segment.entries().stream()).toList());
            indexer.add(
                    builder.joinSmall(wave), wave.getLast().entries().getLast().sequence() == end - 1);
        }
        builder.requireArchived(indexer.catalog());
        requireUnchanged();
        return indexer.catalog();
    }

    private List<LoadedInput> allInputs() throws IOException {
        return share.gather(inputNotes, LOADED, this::waitingFor).stream()
                .flatMap(loaded -> loaded.inputs().stream())
                .sorted(Comparator.comparing(LoadedInput::digest))
                .toList();
    }

    private List<Segment> nextWave(JoinedInputs blocks, long firstSequence, long end) throws IOException {
        int length = SEGMENTS_PER_WAVE * Math.ceilDiv(share.machines(), 8);
        List<Segment> wave = new ArrayList<>();
        List<Settled> entries = new ArrayList<>();
        for (long sequence = firstSequence; sequence < end && wave.size() < length; sequence++) {
            entries.add(new Settled(sequence, blocks.next(), false));
            if (policy.firstSegment(entries) != null || sequence == end - 1) {
                wave.add(new Segment(entries));
                entries.clear();
            }
        }
        return wave;
    }

    /** This machine may have read the note of another's earlier attempt. */
    private void requireUnchanged() throws IOException {
        if (!allInputs().equals(inputs)) {
            throw new IOException("another machine has begun again with other inputs; run this share again");
        }
    }

    private void waitingFor(int machine) {
        progress.doing("waiting for share " + machine + "/" + share.machines());
    }
}
