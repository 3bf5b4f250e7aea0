package tipfleet.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ScratchFiles;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;

/**
 * Writes the parity and spares that releases before 0.7.0 did not. It begins at {@link FeatureLevel#ONE}, from when nothing is sealed
 * without them. It goes through all heights again at {@link FeatureLevel#TWO}, since release 0.7.0 could delete parity that was needed.
 *
 * <p>The replicas share the heights by stretches, and leave an empty object in the archive for each that is done, and one
 * for the whole. A backup copies none of those, so a fleet that is given an older archive checks it all again. One thread owns it.
 */
public final class ParityBackfill {

    private static final Logger LOG = LoggerFactory.getLogger(ParityBackfill.class);
    private static final int STRETCH_BITS = 12;
    private static final int STRIPE_BLOCKS = 32;

    /** This takes about a tenth of a core. */
    private static final long BYTES_PER_SECOND = 25_000_000;

    /** For each so many patiences that a replica has had nothing to do, it joins in at the stretches of one more turn. */
    private static final int PATIENCES_PER_TURN = 6;

    private final ObjectStore archive;

    private final ArchivedCatalogs catalogs;
    private final ScratchFiles scratch;
    private final ArchiveMender mender;
    private final HistoryTiming timing;
    private final ProtectedBlocks parity;

    /** The stretch under way, and those of its stripes that are left. */
    private record Job(long stretch, List<List<BlockInfo>> stripes) {}

    private @Nullable Job job;
    private long nextLookNanos;
    private long workedNanos;
    private int level = FeatureLevel.ONE;
    private volatile long unprotectedBlocks;
    private volatile @Nullable String trouble;

    public ParityBackfill(
            ObjectStore archive,
            ArchivedCatalogs catalogs,
            ScratchFiles scratch,
            ArchiveMender mender,
            HistoryTiming timing) {
        this.archive = archive;

        this.catalogs = catalogs;
        this.scratch = scratch;
        this.mender = mender;
        this.timing = timing;
        parity = timing.paced() ? new ProtectedBlocks(archive, BYTES_PER_SECOND) : new ProtectedBlocks(archive);
        nextLookNanos = now();
        workedNanos = now();
        unprotectedBlocks = Long.MAX_VALUE;
    }

    /** The sealed heights that are not known to have parity. Any thread may ask. */
    public long unprotectedBlocks() {
        return Math.min(catalogs.newest().heights().count(), unprotectedBlocks);
    }

    /** For the operator, while it works at a stretch that lacked parity. Any thread may ask. */
    public @Nullable String trouble() {
        return trouble;
    }

    public TaskStep step(Duties duties) throws IOException {
        if (catalogs.level() == FeatureLevel.BASE || !duties.isActive()) {
            workedNanos = now();
            return TaskStep.IDLE;
        }
        if (level != Math.min(catalogs.level(), FeatureLevel.TWO)) {
            level = Math.min(catalogs.level(), FeatureLevel.TWO);
            job = null;
            unprotectedBlocks = Long.MAX_VALUE;
            nextLookNanos = now();
            workedNanos = now();
        }
        // A failure ends the job, so that one stripe which cannot be read holds up no other.
        Job present = job;
        job = null;
        if (present != null) {
            nextLookNanos = now() + PATIENCES_PER_TURN * timing.patience().toNanos();
            job = advance(present);
            workedNanos = now();
            nextLookNanos = now();
            return TaskStep.WORKED;
        } else if (now() - nextLookNanos >= 0) {
            job = findJob(duties);
        }
        return job == null ? TaskStep.IDLE : TaskStep.WORKED;
    }

    private @Nullable Job advance(Job present) throws IOException {
        if (present.stripes().isEmpty()) {
            archive.put(doneKey(present.stretch()), new byte[0], ArchivedRuns.TIMEOUT);
            trouble = null;
            return null;
        }
        List<BlockInfo> bare = parity.withoutParity(present.stripes().removeLast());
        if (!bare.isEmpty()) {
            trouble = "the archive lacks parity near block " + bare.getFirst().height() + ", which is being written";
            parity.protect(bare, mender::mend, scratch);
        }
        return present;
    }

    private @Nullable Job findJob(Duties duties) throws IOException {
        nextLookNanos = now() + timing.patience().toNanos();
        if (archive.stat(allDone(level), ArchivedRuns.TIMEOUT).isPresent()) {
            finish();
            return null;
        }
        catalogs.refresh(now(), 0);
        Catalog sealed = catalogs.newest();
        List<Long> left = stretchesLeft(sealed);
        if (left.isEmpty()) {
            // A replica passes over a catalog that it cannot vouch for yet.
            if (catalogs.list().stream().allMatch(listed -> listed.settledCount() <= sealed.settledCount())) {
                archive.put(allDone(level), new byte[0], ArchivedRuns.TIMEOUT);
                LOG.info("all sealed history has parity");
                finish();
            }
            return null;
        }
        unprotectedBlocks = (long) left.size() << STRETCH_BITS;
        nextLookNanos += timing.patience().toNanos() * (stretches(sealed).count() / ObjectStore.MAX_PAGE);
        long turns =
                (now() - workedNanos) / (PATIENCES_PER_TURN * timing.patience().toNanos());
        Collections.shuffle(left);
        long next = Collections.min(left, Comparator.comparingInt(duties::turn));
        return duties.turn(next) <= turns ? begin(next, sealed) : null;
    }

    private void finish() {
        trouble = null;
        unprotectedBlocks = 0;
        nextLookNanos = now() + timing.grace().toNanos();
        workedNanos = nextLookNanos;
    }

    private List<Long> stretchesLeft(Catalog sealed) throws IOException {
        Set<String> done = archive.listAll(folder(level), ArchivedRuns.TIMEOUT).stream()
                .map(StoredObject::key)
                .collect(Collectors.toSet());
        return stretches(sealed)
                .filter(stretch -> !done.contains(doneKey(stretch)))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /**
     * Gives the stretch's block records their spares, and plans its stripes. They are in a random order, so that replicas which work
     * at one stretch share it.
     */
    private Job begin(long stretch, Catalog sealed) throws IOException {
        long first = stretch << STRETCH_BITS;
        long last = first + (1L << STRETCH_BITS) - 1;
        NavigableMap<Long, Settled> entries = mender.entriesNear(new HeightRange(first - 1, last), sealed);
        List<List<BlockInfo>> stripes = within(entries, first).stream()
                .map(Settled::block)
                .gather(Gatherers.windowFixed(STRIPE_BLOCKS))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(stripes);
        return new Job(stretch, stripes);
    }

    /** An abandoned tip may have any height, so it goes with the final block that follows it in the log. */
    private static Collection<Settled> within(NavigableMap<Long, Settled> entries, long firstHeight) {
        List<Settled> finals =
                entries.values().stream().filter(entry -> !entry.abandoned()).toList();
        long after = finals.getFirst().block().height() < firstHeight
                ? finals.getFirst().sequence()
                : Long.MIN_VALUE;
        return entries.subMap(after, false, finals.getLast().sequence(), true).values();
    }

    private static LongStream stretches(Catalog sealed) {
        return LongStream.rangeClosed(sealed.lowestHeight() >> STRETCH_BITS, sealed.topHeight() >> STRETCH_BITS);
    }

    /** The key of the object which says that all is done at that level. */
    public static String allDone(int level) {
        return folder(level) + "all";
    }

    private static String folder(int level) {
        return ArchiveKeys.PROTECTED + level + "/";
    }

    private String doneKey(long stretch) {
        return folder(level) + HexFormat.of().toHexDigits(stretch);
    }

    private long now() {
        return timing.clock().getAsLong();
    }
}
