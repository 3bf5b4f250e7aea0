package tipfleet.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.build.BulkBuilder;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Makes the runs of an import in rounds. A round's tasks are independent, and the next begins when every machine has noted the sizes of
 * what it built. The rounds follow from the blocks and those sizes alone, so a repeat replays the notes up to where it stopped.
 */
final class BulkIndexer {
    private static final int DELETIONS_AT_ONCE = 64;

    /** One downloads its blocks while the other computes. */
    private static final int TASKS_PER_JOB = 2;

    /** The bytes that one machine has added to each of a round's runs. */
    record Sizes(List<Long> bytes) {}

    private final BulkBuilder builder;
    private final Shards shards;
    private final ImportNotes<Sizes> notes;
    private final ImportJobs jobs;
    private final ImportShare share;
    private final String plan;
    private final ImportProgress progress;
    private final ImportTeam team;
    private final LongAdder cutBlocks = new LongAdder();
    private Catalog catalog = Catalog.EMPTY;

    /** @param plan names the blocks of the whole import */
    BulkIndexer(
            BulkBuilder builder,
            Shards shards,
            ObjectStore archive,
            ImportJobs jobs,
            ImportShare share,
            String plan,
            ImportProgress progress,
            ImportTeam team) {
        this.builder = builder;
        this.shards = shards;
        this.notes = new ImportNotes<>(archive, new Codec<>(Sizes.class));
        this.jobs = jobs;
        this.share = share;
        this.plan = plan;
        this.progress = progress;
        this.team = team;
    }

    Catalog catalog() {
        return catalog;
    }

    /** It counts other machines' blocks too, once their round is over. */
    LongAdder cutBlocks() {
        return cutBlocks;
    }

    /** Cuts the next segments, and does all the merges that this makes due. */
    void add(List<Segment> segments, boolean last) throws IOException {
        long blocksAfter = cutBlocks.sum()
                + segments.stream()
                        .mapToLong(segment -> segment.entries().size())
                        .sum();
        List<SizedRun> cut = round(
                segments.stream()
                        .flatMap(segment -> builder.runsOf(segment).stream())
                        .toList(),
                segments,
                segment -> {
                    List<SizedRun> runs = builder.cut(segment);
                    cutBlocks.add(segment.entries().size());
                    return runs;
                });
        cutBlocks.add(blocksAfter - cutBlocks.sum());
        for (Segment segment : segments) {
            catalog = catalog.with(segment, shards, List.of());
        }
        catalog = catalog.with(cut);

        for (List<SizedRun> due = builder.merges(catalog, this::sample, last);
                !due.isEmpty();
                due = builder.merges(catalog, this::sample, last)) {
            merge(due);
        }
    }

    /** A plan depends on it, and a merge may have deleted the run by the time that a repeat or another machine asks. */
    private RunFormat sample(SortedRun run) {
        ImportNotes<RunFormat> samples = new ImportNotes<>(notes.archive(), new Codec<>(RunFormat.class));
        String name = "samples/" + run.name();
        try {
            return ImportJobs.retrying(() -> {
                RunFormat format = samples.read(name)
                        .or(() -> Optional.ofNullable(builder.sample(catalog, run)))
                        .orElseThrow(() -> new ArchiveAwayException("cannot read " + run));
                samples.write(name, format);
                return format;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void merge(List<SizedRun> due) throws IOException {
        Catalog before = catalog;
        List<Part> parts = due.stream().flatMap(each -> each.run().parts()).toList();
        AtomicInteger left = new AtomicInteger(share.of(parts).size());
        catalog = before.with(round(due, parts, part -> {
            long bytes = builder.merge(before, part);
            progress.doing("merging, with " + left.decrementAndGet() + " parts left in this round");
            return List.of(new SizedRun(part.run(), 0, bytes));
        }));
        Set<SizedRun> kept = Set.copyOf(catalog.runs());
        List<SizedRun> replaced =
                before.runs().stream().filter(each -> !kept.contains(each)).toList();
        Parallel.forEach(share.of(replaced), DELETIONS_AT_ONCE, each -> builder.delete(each.run()));
    }

    /** Returns the runs with their true sizes. */
    private <T> List<SizedRun> round(List<SizedRun> runs, List<T> tasks, Parallel.Call<T, List<SizedRun>> work)
            throws IOException {
        String step = plan + "/"
                + ImportNotes.name(Hash.sha256(runs.stream()
                        .map(each -> each.run().name().getBytes(UTF_8))
                        .toList()));
        if (notes.read(share.noteName(step)).isEmpty()) {
            Map<SortedRun, Long> built = Parallel.map(
                            share.of(tasks),
                            TASKS_PER_JOB * jobs.count,
                            task -> ImportJobs.retrying(() -> work.with(task)))
                    .stream()
                    .flatMap(List::stream)
                    .collect(Collectors.toMap(SizedRun::run, SizedRun::bytes, Long::sum));
            notes.write(
                    share.noteName(step),
                    new Sizes(runs.stream()
                            .map(each -> built.getOrDefault(each.run(), 0L))
                            .toList()));
        }

        List<Sizes> all = team.gather(notes, step);
        return IntStream.range(0, runs.size())
                .mapToObj(index -> runs.get(index)
                        .withBytes(all.stream()
                                .mapToLong(sizes -> sizes.bytes().get(index))
                                .sum()))
                .toList();
    }
}
