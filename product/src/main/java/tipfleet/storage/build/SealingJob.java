package tipfleet.storage.build;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * One replica's share of getting planned runs sealed. Every replica has such a job for the same runs.
 *
 * <ol>
 *   <li>It builds the parts that it keeps, and uploads those at which it has the first turn.
 *   <li>When its turn at any other part comes, it uploads that part if the archive still lacks it, building it if need be.
 *   <li>When its turn at the whole job comes, it lists the archive, and publishes a catalog if all parts are there. If
 *       the listing has not changed for long, every owner of what is missing must be stuck, and it builds some itself.
 * </ol>
 *
 * Any step may be cut short or done twice: uploads are atomic, and only a catalog makes a reader look at them.
 */
public final class SealingJob {
    private static final long SOONEST_NANOS = 20_000_000;

    private static final int PATIENCES_BEFORE_HELPING = 3;
    private static final int PARTS_HELPED_AT_ONCE = 16;
    private static final int LOOK_UPS_AT_ONCE = 16;

    /** For each full page of a listing. A base can have hundreds, and several times what one takes keeps listings rare. */
    private static final long LISTING_PAGE_NANOS = 500_000_000;

    /** Merges of periods move far more bytes than they take processor time, on all replicas at once. So they go at this rate, or as much faster as ends them in an hour. */
    private static final double PERIOD_BYTES_PER_SECOND = 4e6;

    private static final double PERIOD_MERGE_SECONDS = 3600;

    private final List<SizedRun> runs;
    private final Shards shards;
    private final PartSource source;
    private final Function<List<SizedRun>, Catalog> sealed;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final PartFiles files;
    private final HistoryTiming timing;
    private final Set<Part> built = new HashSet<>();
    private final Set<Part> uploaded = new HashSet<>();
    private final Set<SortedRun> secured = new HashSet<>();
    private final Deque<Part> toBuild = new ArrayDeque<>();
    /** The parts at which it has a turn, and that it has not seen uploaded. */
    private final Set<Part> owed = new LinkedHashSet<>();

    private Duties duties = Duties.UNKNOWN;
    private final long plannedNanos;
    private long spreadNanos;
    private long buildNanos;
    private boolean takesTurns;
    private boolean staysFirst;
    private boolean waiting;
    private long waitingSinceNanos;
    private long listedNanos;
    private long progressNanos;
    private long restEndNanos;
    private int missingCount = -1;

    /** Given the runs with their real sizes, {@code sealed} makes the catalog to publish. */
    SealingJob(
            List<SizedRun> runs,
            Shards shards,
            PartSource source,
            Function<List<SizedRun>, Catalog> sealed,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            PartFiles files,
            HistoryTiming timing) {
        this.runs = runs;
        this.shards = shards;
        this.source = source;
        this.sealed = sealed;
        this.archived = archived;
        this.catalogs = catalogs;
        this.files = files;
        this.timing = timing;
        restEndNanos = now();
        plannedNanos = now();
    }

    List<SizedRun> runs() {
        return runs;
    }

    /** This replica's turn at sealing the runs. */
    int turn(Duties present) {
        return staysFirst ? 0 : present.turn(runs.getFirst().run().mark());
    }

    /** Keeps the first turn at sealing whatever later rosters say, since a successor would have to archive the targets all over again. */
    void stayFirst() {
        staysFirst = true;
    }

    boolean isSealed() {
        return runs.stream().allMatch(each -> catalogs.newest().covers(each.run()));
    }

    /** Lets the replicas begin one after another, within that time. Returns whether this one's moment has come. */
    boolean hasBegun(Duration spread, Duties present) {
        spreadNanos = spread.toNanos();
        return now() - plannedNanos >= spreadNanos / present.fleetSize() * present.turn(0);
    }

    /** Builds the next parts that this replica should. Returns false if there are none. */
    boolean build(Duties present) throws IOException {
        if (!duties.equals(present) || takesTurns != source.takesTurns()) {
            duties = present;
            takesTurns = source.takesTurns();
            toBuild.clear();
            parts().filter(part -> takesTurns && shouldBuild(part)).forEach(toBuild::add);
            listOwed();
        }
        if (toBuild.isEmpty()) {
            return false;
        }

        List<Part> batch = toBuild.stream().limit(source.batchSize()).toList();

        long startNanos = now();
        try {
            source.build(batch, draft -> {
                if (duties.turn(draft.part()) == 0 && !isSealed()) {
                    uploadOrKeep(draft);
                }
                draft.keep();
                built.add(toBuild.removeFirst());
            });
        } finally {
            buildNanos += now() - startNanos;
            waiting = false;
        }
        return true;
    }

    /**
     * Does a little of what has become due while the runs are not sealed, and looks whether they are.
     *
     * @return whether it supplied parts, so that more may be due at once
     */
    boolean await(long longestPollNanos) throws IOException {
        if (now() - restEndNanos < 0) {
            return false;
        }
        try {
            if (!waiting) {
                waiting = true;
                // Nobody is late before all have begun.
                waitingSinceNanos = plannedNanos + Math.max(now() - plannedNanos, spreadNanos);
                listedNanos = waitingSinceNanos;
                missingCount = -1;
            }
            long waited = Math.max(0, now() - waitingSinceNanos);
            List<Part> due = owed.stream()
                    .filter(part -> isDue(duties.turn(part), waited))
                    .limit(source.batchSize())
                    .toList();
            if (!due.isEmpty()) {
                long startNanos = now();
                supply(due);
                // The others are as busy. Otherwise every replica's turn to list would have come by the end of a long
                // fold.
                listedNanos += Math.max(now() - startNanos, restEndNanos - startNanos);
                return true;
            }
            long poll = Math.clamp(Math.max(waited, buildNanos) / 4, SOONEST_NANOS, longestPollNanos);
            int turn = turn(duties);
            long turnNanos = patienceNanos() + source.archivingNanos();
            if (now() - listedNanos >= (turn == 0 ? poll / 2 : turn * turnNanos) + (turn + 1L) * listingNanos()
                    || (turn == 0 && missingCount < 0)) {
                sealIfComplete();
            }
            if (!isSealed()) {
                catalogs.refresh(now(), poll);
            }
            return false;
        } catch (ArchiveAwayException e) {
            // The others have had no chance either, so nobody's turn comes closer.
            waiting = false;
            throw e;
        }
    }

    private boolean shouldBuild(Part part) {
        return !built.contains(part) && files.isWanted(part) && source.isAtHand(part);
    }

    /** Each later turn has an order of its own, or owners that merge a part at a time would all merge the same part at once. */
    private void listOwed() {
        Stream<Part> own =
                parts().filter(part -> takesTurns && duties.turn(part) != Duties.NEVER && !uploaded.contains(part));
        Comparator<Part> scattered = Comparator.<Part>comparingInt(duties::turn)
                .thenComparingLong(part ->
                        duties.turn(part) == 0 ? 0 : Shards.mix(Shards.mix(0, duties.turn(part)), part.index()));
        owed.clear();
        (source.batchSize() == 1 ? own.sorted(scattered) : own).forEachOrdered(owed::add);
    }

    private void markUploaded(Part part) {
        uploaded.add(part);
        owed.remove(part);
    }

    /** The least time from one part that it builds for the archive to the next. */
    private long partNanos() {
        SizedRun run = runs.getFirst();
        double rate = Math.max(PERIOD_BYTES_PER_SECOND, run.bytes() / PERIOD_MERGE_SECONDS / duties.fleetSize());
        return timing.paced() && run.level() > MergePlanner.PERIOD_LEVEL ? (long) (1e9 * run.partBytes() / rate) : 0;
    }

    private long listingNanos() {
        return LISTING_PAGE_NANOS
                * runs.stream()
                        .mapToLong(each -> each.run().partCount() / ObjectStore.MAX_PAGE)
                        .sum();
    }

    private boolean isDue(int turn, long waitedNanos) {
        long turnNanos = source.isCheapToStandIn() ? timing.patience().toNanos() : patienceNanos();
        return turn != Duties.NEVER && turn <= waitedNanos / turnNanos;
    }

    /** Others take about as long to build their parts as this replica did. */
    private long patienceNanos() {
        return Math.max(timing.patience().toNanos(), buildNanos);
    }

    private void supply(List<Part> parts) throws IOException {
        Set<Part> lacking = archived.missingAmong(parts);
        parts.stream().filter(part -> !lacking.contains(part)).forEach(this::markUploaded);
        upload(parts.stream().filter(lacking::contains).toList());
    }

    /** A part that cannot be cut again is read back before a catalog lets its inputs go. */
    private void secure(SortedRun run) throws IOException {
        for (Part part : run.parts().toList()) {
            if (!part.canRebuild() && !files.isSoundInArchive(part, shards)) {
                upload(List.of(part));
                if (!files.isSoundInArchive(part, shards)) {
                    throw new ArchiveAwayException(
                            "the archive does not give back " + part + ", which it has just taken");
                }
            }
        }
    }

    private void upload(List<Part> parts) throws IOException {
        List<Part> toMake = new ArrayList<>();
        for (Part part : parts) {
            if (files.uploadCached(part, shards)) {
                markUploaded(part);
            } else {
                toMake.add(part);
            }
        }
        restEndNanos = now() + toMake.size() * partNanos();
        source.build(toMake, draft -> {
            draft.upload();
            markUploaded(draft.part());
            // A disk that lacks the old base of hashes would only sync each part and evict it.
            Index kind = draft.part().run().kind();
            if (!(kind.isBase() && kind.isHashed())) {
                draft.keep();
            }
        });
    }

    private void sealIfComplete() throws IOException {
        listedNanos = now();
        source.archiveTargets();

        // Nothing is remembered of earlier listings, since a backup may have taken the archive's place meanwhile.
        List<Part> missing = new ArrayList<>();
        List<SizedRun> sized = new ArrayList<>();
        Iterator<Map<Integer, Long>> listings = Parallel.map(
                        runs, LOOK_UPS_AT_ONCE, planned -> archived.list(planned.run()))
                .iterator();
        for (SizedRun planned : runs) {
            Map<Integer, Long> sizes = listings.next();
            planned.run()
                    .parts()
                    .filter(part -> !sizes.containsKey(part.index()))
                    .forEach(missing::add);
            if (sizes.size() < planned.run().partCount()) {
                secured.remove(planned.run());
            } else if (!secured.contains(planned.run())) {
                secure(planned.run());
                secured.add(planned.run());
            }
            sized.add(planned.withBytes(
                    sizes.values().stream().mapToLong(Long::longValue).sum()));
        }
        if (missing.stream().anyMatch(uploaded::contains)) {
            missing.forEach(uploaded::remove);
            listOwed();
        }
        if (missing.isEmpty()) {
            source.confirmTargets();
            catalogs.publish(sealed.apply(sized));
        } else if (missing.size() != missingCount) {
            missingCount = missing.size();
            progressNanos = now();
        } else if (now() - progressNanos >= PATIENCES_BEFORE_HELPING * patienceNanos()) {
            help(missing);
        }
    }

    /** Helpers choose at random, so that several share the work. */
    private void help(List<Part> missing) throws IOException {
        catalogs.refresh(now(), 0);
        if (!isSealed()) {
            Collections.shuffle(missing);
            List<Part> chosen = missing.subList(0, Math.min(missing.size(), PARTS_HELPED_AT_ONCE));
            supply(parts().filter(chosen::contains).toList());
            missingCount -= chosen.size();
        }
    }

    /** If the archive is away, the part is kept for later, and the error says so. */
    private void uploadOrKeep(PartFiles.Draft draft) throws IOException {
        try {
            draft.upload();
            markUploaded(draft.part());
        } catch (ArchiveAwayException e) {
            draft.keep();
            built.add(toBuild.removeFirst());
            throw e;
        }
    }

    private Stream<Part> parts() {
        return runs.stream().flatMap(each -> each.run().parts());
    }

    private long now() {
        return timing.clock().getAsLong();
    }
}
