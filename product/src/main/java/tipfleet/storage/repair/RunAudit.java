package tipfleet.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.Shortfall;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Finds the runs that the catalog names and the archive lacks. A catalog that is written just as a backup takes the archive's place hides
 * that from every comparison of catalogs, so two replicas keep listing runs.
 *
 * <p>Mending a run destroys the evidence, while another replica may have the only copy of its blocks. So the finder first leaves a
 * {@link MissingReport}, and every replica that reads it uploads what it has, as for any {@link Shortfall}. One thread owns it.
 */
public final class RunAudit {
    private static final int LAST_TURN = 1;
    private static final int OLD_RUNS_PER_LOOK = 4;
    private static final int CALLS_AT_ONCE = 4;

    /** For a replica that only reads the report. */
    private static final int PATIENCES_BETWEEN_READS = 2;

    /** By then every replica that runs has read the report and uploaded its copies. */
    private static final int PATIENCES_BEFORE_SCRUB = 9;

    private final ObjectStore archive;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final HistoryTiming timing;
    private final PartRepairs repairs;
    private final ArchiveScrubber scrubber;

    /** The last report that this replica has acted on. */
    private MissingReport heeded = MissingReport.NONE;

    private long heededNanos;
    private List<SortedRun> unscrubbed = List.of();
    private @Nullable Catalog lastAudited;
    private Iterator<SortedRun> round = Collections.emptyIterator();
    private long dueNanos;

    public RunAudit(
            ObjectStore archive,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            HistoryTiming timing,
            PartRepairs repairs,
            ArchiveScrubber scrubber) {
        this.archive = archive;
        this.archived = archived;
        this.catalogs = catalogs;
        this.timing = timing;
        this.repairs = repairs;
        this.scrubber = scrubber;
        dueNanos = now();
    }

    public TaskStep step(Duties duties) throws IOException {
        if (now() - dueNanos < 0 || catalogs.newest().top() == null) {
            return TaskStep.IDLE;
        }
        boolean audits = duties.turn(0) <= LAST_TURN;
        dueNanos = now() + patiences(audits ? 1 : PATIENCES_BETWEEN_READS);
        if (now() - heededNanos >= patiences(PATIENCES_BEFORE_SCRUB)) {
            unscrubbed.forEach(scrubber::checkSoon);
            unscrubbed = List.of();
        }

        MissingReport report = MissingReport.read(archive);
        if (!report.equals(MissingReport.NONE) && !report.equals(heeded)) {
            if (catalogsAgree()) {
                heed(report, duties);
            }
        } else if (audits) {
            audit(report, duties);
        }
        return TaskStep.WORKED;
    }

    private void audit(MissingReport report, Duties duties) throws IOException {
        Catalog sealed = catalogs.newest();
        List<SortedRun> found = incomplete(nextRuns(sealed));
        if (!found.isEmpty() && catalogsAgree()) {
            // To a replica that has missed a rewind or a restore, the runs of the history that it knows look lost.
            catalogs.requireCurrent();
            for (SortedRun run : found) {
                repairs.lookForMissing(run);
            }
            if (found.stream().anyMatch(run -> !report.names(run))) {
                reportAll(report, duties);
            }
        } else if (!report.equals(MissingReport.NONE)
                && now() - heededNanos >= timing.grace().toNanos()
                && incomplete(report.incompleteRuns(sealed)).isEmpty()) {
            MissingReport.delete(archive);
        }
        lastAudited = sealed;
    }

    /** A put-back takes the newest runs, or an imported past. Anything else is met in its turn. */
    private Set<SortedRun> nextRuns(Catalog sealed) {
        List<SizedRun> records = sealed.runs(Indexes.BLOCKS);
        Set<SortedRun> runs = new LinkedHashSet<>();
        if (!records.isEmpty()) {
            runs.addAll(List.of(records.getFirst().run(), records.getLast().run()));
        }
        Catalog before = lastAudited == null ? sealed : lastAudited;
        runsOf(sealed).filter(run -> !before.covers(run)).forEach(runs::add);
        if (!round.hasNext()) {
            List<SortedRun> all = new ArrayList<>(runsOf(sealed).toList());
            Collections.shuffle(all, new Random(now()));
            round = all.iterator();
        }
        for (int i = 0; i < OLD_RUNS_PER_LOOK && round.hasNext(); i++) {
            runs.add(round.next());
        }
        runs.retainAll(runsOf(sealed).collect(Collectors.toSet()));
        return runs;
    }

    private void reportAll(MissingReport earlier, Duties duties) throws IOException {
        MissingReport report =
                earlier.withIncomplete(incomplete(runsOf(catalogs.newest()).toList()));
        if (catalogs.level() >= FeatureLevel.TWO) {
            report.write(archive);
        }
        heed(report, duties);
    }

    private void heed(MissingReport report, Duties duties) throws IOException {
        report.damagedParts(catalogs.newest()).stream()
                .filter(part -> duties.turn(part) == 0)
                .forEach(archived::suspect);
        List<SortedRun> missing = report.incompleteRuns(catalogs.newest());
        if (!missing.isEmpty()) {
            catalogs.owe(Shortfall.hiddenBy(catalogs.newest(), missing));
        }
        for (SortedRun run : missing) {
            if (duties.turn(run.mark()) == 0) {
                repairs.lookForMissing(run);
            }
        }
        unscrubbed = Stream.concat(unscrubbed.stream(), missing.stream())
                .filter(run -> run.kind().equals(Indexes.BLOCKS))
                .distinct()
                .toList();
        heeded = report;
        heededNanos = now();
    }

    /** Reads the newest catalogs, since a run may merely have been replaced. If they fall short, the usual repair comes first. */
    private boolean catalogsAgree() throws IOException {
        catalogs.refresh(now(), 0);
        return catalogs.shortfall() == null;
    }

    private List<SortedRun> incomplete(Collection<SortedRun> runs) throws IOException {
        return Parallel.filter(
                List.copyOf(runs),
                CALLS_AT_ONCE,
                run -> !archived.missingParts(run).isEmpty());
    }

    private static Stream<SortedRun> runsOf(Catalog catalog) {
        return catalog.runs().stream().map(SizedRun::run);
    }

    private long patiences(int count) {
        return count * timing.patience().toNanos();
    }

    private long now() {
        return timing.clock().getAsLong();
    }
}
