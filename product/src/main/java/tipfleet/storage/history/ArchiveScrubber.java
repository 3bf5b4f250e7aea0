package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunKind;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Reads the archive back, slowly and for ever, and mends what is damaged or missing from this disk if it can. Each replica
 * checks the parts and blocks at which it has the first turn, so the fleet checks everything once in a pass, and each part
 * is checked by the replica that is likeliest to have a copy. One thread owns it.
 */
final class ArchiveScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrubber.class);
    private static final long LEAST_BYTES_PER_SECOND = 200_000;
    private static final Duration LONGEST_PASS = Duration.ofDays(30);

    /** A small object counts as this much, since each read is charged for. */
    private static final long LEAST_OBJECT_BYTES = 1_000_000;

    /** Checks the archive's copy of one object. It throws only if it cannot tell. */
    @FunctionalInterface
    private interface Check {
        Checked run() throws IOException;
    }

    private record Checked(String object, long bytes, CopyHealth health) {}

    private final SealingJob.Tools tools;
    private final SealedBlocks blocks;
    private final HistoryCounters counters;
    private final Supplier<Catalog> catalog;
    private final Supplier<Duties> duties;
    private Iterator<Check> pass = Collections.emptyIterator();
    private long nextNanos;

    ArchiveScrubber(
            SealingJob.Tools tools,
            SealedBlocks blocks,
            HistoryCounters counters,
            Supplier<Catalog> catalog,
            Supplier<Duties> duties) {
        this.tools = tools;
        this.blocks = blocks;
        this.counters = counters;
        this.catalog = catalog;
        this.duties = duties;
        nextNanos = tools.timing().clock().getAsLong() + tools.timing().grace().toNanos();
    }

    TaskStep step() throws IOException {
        long now = tools.timing().clock().getAsLong();
        if (now - nextNanos < 0 || !duties.get().areKnown()) {
            return TaskStep.IDLE;
        }
        pass = pass.hasNext() ? pass : newPass(catalog.get());
        if (!pass.hasNext()) {
            nextNanos = now + tools.timing().patience().toNanos();
            return TaskStep.IDLE;
        }
        Checked outcome = pass.next().run();
        if (outcome.health() == CopyHealth.MENDED) {
            LOG.warn("the archive's copy of {} was damaged or missing, and has been replaced", outcome.object());
            counters.archiveMended.increment();
        } else if (outcome.health() == CopyHealth.LOST) {
            LOG.error("the archive's copy of {} is damaged or missing, and this replica has none", outcome.object());
            counters.archiveLost.increment();
        }
        // Blocks take at most four times the room of their runs.
        long share = 5 * catalog.get().bytes() / duties.get().fleetSize();
        double rate = Math.max(LEAST_BYTES_PER_SECOND, share / LONGEST_PASS.toSeconds());
        nextNanos = now + (long) (1e9 * Math.max(LEAST_OBJECT_BYTES, outcome.bytes()) / rate);
        return TaskStep.IDLE;
    }

    /** It begins at a random place, or a replica that restarts often would never reach the end. */
    private Iterator<Check> newPass(Catalog sealed) {
        List<SizedRun> runs = new ArrayList<>(sealed.runs());
        Collections.shuffle(runs);
        return runs.stream().flatMap(run -> checks(run, sealed.shards())).iterator();
    }

    private Stream<Check> checks(SizedRun sized, Shards shards) {
        SortedRun run = sized.run();
        Stream<Check> parts = run.parts()
                .filter(part -> duties.get().turn(part) == 0)
                .map(part -> () -> new Checked(part.toString(), sized.partBytes(), check(part, shards)));
        Stream<Check> blockFiles = LongStream.rangeClosed(run.first(), run.kind() == RunKind.BLOCKS ? run.last() : -1)
                .filter(height -> duties.get().turn(height) == 0)
                .mapToObj(height -> () -> {
                    BlockInfo block = blocks.at(height);
                    return new Checked("block " + block, block.sizeBytes(), blocks.checkArchived(block));
                });
        return Stream.concat(parts, blockFiles);
    }

    private CopyHealth check(Part part, Shards shards) throws IOException {
        boolean replaced = tools.catalogs().newest().runs().stream()
                .noneMatch(each -> each.run().equals(part.run()));
        if (replaced || tools.files().isSoundInArchive(part, shards)) {
            return CopyHealth.SOUND;
        }
        return tools.files().uploadCached(part, shards) ? CopyHealth.MENDED : CopyHealth.LOST;
    }
}
