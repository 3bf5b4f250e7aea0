package tipfleet.storage.repair;

import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Deletes runs from the archive once a wider one has been sealed for the whole grace, and all its parts are there. Replicas read the catalog every few
 * seconds, so by then few use them, and one that does finds them missing and reads the newest catalog. Blocks are never deleted.
 *
 * <p>It learns of those runs from the catalogs, and lists only their folders. A listing of all runs passes every delete marker of a
 * versioned bucket, so that <i>sweep</i> may fail, and is the rarer the longer it takes. It finds only what no catalog names, such as a paused replica's late
 * upload. One thread owns it.
 */
public final class ArchiveCollector {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveCollector.class);

    /** Sweeps take at most one part in so many of the time. After one that has timed out, that is a rest of eight hours. */
    private static final int SWEEP_REST_FACTOR = 1000;

    /** While a backup holds the archive. */
    private static final int LOOKS_PER_GRACE = 20;

    private final ObjectStore archive;
    private final ArchivedRuns runs;
    private final ArchivedCatalogs catalogs;
    private final HistoryTiming timing;
    private final HistoryCounters counters;

    /** What the archive said at {@link #notedNanos}. Each grace but the first is timed on this replica's own monotonic clock. */
    private @Nullable Catalog noted;

    private long notedNanos;
    private long heldUntilNanos;
    /** The runs that have been sealed for a whole grace. */
    private final NavigableSet<SortedRun> lasting = new TreeSet<>(
            Comparator.comparing((SortedRun run) -> run.kind().name()).thenComparingLong(SortedRun::first));

    /** Runs that a catalog has named and a later one has replaced. */
    private final Set<SortedRun> replaced = new LinkedHashSet<>();

    private long sweepDueNanos;
    private @Nullable RunSweep sweep;

    public ArchiveCollector(
            ObjectStore archive,
            ArchivedRuns runs,
            ArchivedCatalogs catalogs,
            HistoryTiming timing,
            HistoryCounters counters) {
        this.archive = archive;
        this.runs = runs;
        this.catalogs = catalogs;
        this.timing = timing;
        this.counters = counters;
        sweepDueNanos = timing.clock().getAsLong();
        heldUntilNanos = sweepDueNanos;
    }

    public TaskStep step(Duties duties) throws IOException {
        if (!duties.areKnown() || duties.turn(0) != 0) {
            return TaskStep.IDLE;
        }
        SortedRun due = replaced.stream().filter(this::isReplaced).findFirst().orElse(null);
        long now = timing.clock().getAsLong();
        if (now - heldUntilNanos >= 0 && (due != null || (sweep != null && !sweep.hasEnded()))) {
            collect(due);
            return TaskStep.WORKED;
        }
        if (noted != null && now - notedNanos < timing.grace().toNanos()) {
            return TaskStep.IDLE;
        }
        Catalog present = catalogs.readLeniently();
        if (catalogs.shortfall() != null) {
            return TaskStep.WORKED;
        }
        // A replica that restarts within every grace has only the old catalogs to go by, so they stay until one is old
        // enough.
        Catalog old = noted == null ? catalogs.olderBy(timing.grace()) : noted;
        if (old != null) {
            Set<SortedRun> named = present.runs().stream().map(SizedRun::run).collect(Collectors.toSet());
            catalogs.readEachSound(present.settledCount()).stream()
                    .flatMap(each -> each.runs().stream().map(SizedRun::run))
                    .distinct()
                    .filter(run -> !named.contains(run) && named.stream().anyMatch(other -> other.isWiderThan(run)))
                    .forEach(replaced::add);
        }
        lasting.clear();
        if (old != null) {
            old.runs().stream().map(SizedRun::run).filter(present::covers).forEach(lasting::add);
        }
        if (!lasting.isEmpty() && now - sweepDueNanos >= 0) {
            sweep = new RunSweep(archive, ArchivedRuns.TIMEOUT);
            sweepDueNanos = now;
        }
        noted = present;
        notedNanos = timing.clock().getAsLong();
        // This writes first, so it comes last: a full archive must still lose its replaced runs.
        if (old != null && !isHeld()) {
            catalogs.collect();
        }
        return TaskStep.WORKED;
    }

    /** A backup is being copied, and needs every run that the catalog named when it began. */
    private boolean isHeld() throws IOException {
        boolean held = archive.stat(ArchiveKeys.HOLD, ArchivedRuns.TIMEOUT).isPresent();
        if (held) {
            LOG.info("deleting nothing from the archive while it has the object `{}`", ArchiveKeys.HOLD);
        }
        return held;
    }

    /** Deletes that run, or else sweeps one page. */
    private void collect(@Nullable SortedRun run) throws IOException {
        if (isHeld()) {
            // Waiting for another whole grace could meet every backup of a schedule.
            heldUntilNanos = timing.clock().getAsLong() + timing.grace().toNanos() / LOOKS_PER_GRACE;
            sweep = null;
        } else if (run != null) {
            delete(run);
        } else if (sweep != null) {
            long beganNanos = timing.clock().getAsLong();
            try {
                sweep.next().stream().filter(this::isReplaced).forEach(replaced::add);
            } finally {
                sweepDueNanos += SWEEP_REST_FACTOR * (timing.clock().getAsLong() - beganNanos);
            }
        }
    }

    private void delete(SortedRun run) throws IOException {
        boolean hasObjects = false;
        for (String folder : ArchivedRuns.folders(run)) {
            hasObjects = hasObjects
                    || !archive.list(folder, null, 1, ArchivedRuns.TIMEOUT).isEmpty();
        }
        SortedRun wider = Objects.requireNonNull(successor(run));
        // A catalog may name a run that the archive has lost since. Then the narrow ones are all that is left.
        if (hasObjects && runs.list(wider).size() < wider.partCount()) {
            LOG.warn("keeping the runs that {} replaces, since the archive lacks some of its parts", wider);
            lasting.remove(wider);
            return;
        }
        // To a replica that has missed a rewind, the new branch's runs look replaced by the old branch's.
        catalogs.requireCurrent();
        counters.collectedObjects.add(ArchivedRuns.delete(archive, run, ArchivedRuns.TIMEOUT));
        replaced.remove(run);
    }

    private boolean isReplaced(SortedRun run) {
        return successor(run) != null;
    }

    /** No run of a catalog covers another, so of those that begin early enough, the last reaches furthest. */
    private @Nullable SortedRun successor(SortedRun run) {
        SortedRun candidate = lasting.floor(run);
        return candidate != null && candidate.isWiderThan(run) ? candidate : null;
    }
}
