package tipfleet.storage.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Gap;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Cuts the indexes that were added after some heights were sealed, or that a rewind has dropped runs of, from those heights' blocks. One thread owns it.
 *
 * <p>The lowest gap is split into <i>pieces</i> of a segment's size. The replicas share the next few pieces, and each cuts and uploads all
 * parts of its own, so that a block is downloaded once. Pieces are sealed in order, as segments are, so every replica plans the same merges.
 * Whoever has the first piece seals all that are ready behind it. If it does not, the others take their turns.
 */
public final class Backfill {
    private static final double CORE_SHARE = 0.12;
    private static final int MOST_PIECES = 64;
    private static final long POLL_NANOS = 1_000_000_000;

    /** A replica is given one patience for each so many bytes of blocks: 5 MB a second. */
    private static final long BYTES_PER_PATIENCE = 50_000_000;

    /** A fleet may wait for ever for an order to index topics, and every replica looks for one. */
    private static final int PATIENCES_PER_LOOK = 3;

    private record Piece(Segment segment, List<SizedRun> runs) {
        SortedRun first() {
            return runs.getFirst().run();
        }
    }

    private final RunPolicy policy;
    private final SealedBlocks blocks;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final FleetStanding standing;
    private final PartFiles files;
    private final ObjectStore archive;
    private final HistoryTiming timing;
    private final HistoryPressure pressure;
    private final DutyCycle pace = new DutyCycle(() -> false);
    private final List<Piece> pieces = new ArrayList<>();
    private final Set<Piece> uploaded = new HashSet<>();

    /** When the first piece became the first. */
    private long sinceNanos;

    private boolean topicsOrdered;
    private long nextLookNanos;

    public Backfill(
            RunPolicy policy,
            SealedBlocks blocks,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            FleetStanding standing,
            PartFiles files,
            ObjectStore archive,
            HistoryTiming timing,
            HistoryPressure pressure) {
        this.archive = archive;
        nextLookNanos = timing.clock().getAsLong();
        this.policy = policy;
        this.blocks = blocks;
        this.archived = archived;
        this.catalogs = catalogs;
        this.standing = standing;
        this.files = files;
        this.timing = timing;
        this.pressure = pressure;
        pace.setShare(timing.paced() ? CORE_SHARE : 1);
    }

    /** Takes one step. It reads only blocks of the catalog that the store has adopted. */
    public TaskStep step(Catalog adopted, Duties duties) throws IOException {
        Catalog newest = catalogs.newest();
        List<Index> added =
                new ArrayList<>(policy.indexes().at(catalogs.level()).added());
        if (added.contains(Indexes.TOPICS) && (Gap.of(Indexes.TOPICS, newest).isEmpty() || !areTopicsOrdered())) {
            added.remove(Indexes.TOPICS);
        }
        Gap gap = added.stream()
                .flatMap(kind -> Gap.of(kind, newest).stream())
                .min(Comparator.comparingLong(Gap::first))
                .orElse(null);
        if (gap == null
                || !duties.isActive()
                || gap.first() < adopted.lowestHeight()
                || gap.last() > adopted.topHeight()) {
            pieces.clear();
            uploaded.clear();
            return TaskStep.IDLE;
        }
        List<Index> kinds = added.stream()
                .filter(kind -> Gap.of(kind, newest).contains(gap))
                .toList();
        plan(gap, policy.with(new Indexes(kinds)), newest.shards(), duties);
        // Each piece adds runs to the catalog, until merges take them away.
        Piece due = pressure.isBehind() ? null : due(duties);
        if (due == null) {
            catalogs.refresh(now(), POLL_NANOS);
            return TaskStep.WAITING;
        }
        upload(due, newest.shards(), duties.isShared());
        if (due.equals(pieces.getFirst())) {
            sealReady(newest);
        }
        return TaskStep.WORKED;
    }

    /** Indexing a year's topics takes about 1,500 core-hours and only adds a kind of search, so an operator decides on it. */
    private boolean areTopicsOrdered() throws IOException {
        if (now() - nextLookNanos >= 0) {
            nextLookNanos = now() + PATIENCES_PER_LOOK * timing.patience().toNanos();
            topicsOrdered =
                    archive.stat(ArchiveKeys.INDEX_TOPICS, ArchivedRuns.TIMEOUT).isPresent();
        }
        return topicsOrdered;
    }

    private void plan(Gap gap, RunPolicy cutting, Shards shards, Duties duties) throws IOException {
        while (!pieces.isEmpty() && !pieces.getFirst().equals(pieceAt(gap.first(), gap, cutting, shards, duties))) {
            uploaded.remove(pieces.removeFirst());
            sinceNanos = now();
        }
        if (pieces.isEmpty()) {
            pieces.add(pieceAt(gap.first(), gap, cutting, shards, duties));
            sinceNanos = now();
        }
        while (pieces.size() < Math.min(MOST_PIECES, 2 * duties.fleetSize())
                && pieces.getLast().first().last() < gap.last()) {
            pieces.add(pieceAt(pieces.getLast().first().last() + 1, gap, cutting, shards, duties));
        }
    }

    /**
     * A gap's last piece gets the highest level, which no merge of tiers takes. Otherwise a replica that knows it and one that does not
     * would merge the runs on both sides into two that overlap.
     */
    private Piece pieceAt(long first, Gap gap, RunPolicy cutting, Shards shards, Duties duties) throws IOException {
        List<Settled> entries = new ArrayList<>();
        // Each rewind's pieces get names of their own, since a collector may still be deleting the last one's.
        long sequence = (long) catalogs.branch() << Integer.SIZE;
        long last = Math.min(gap.last(), nextRewindBase(first));
        do {
            entries.add(new Settled(sequence++, blocks.at(first + entries.size()), false));
        } while (entries.size() <= last - first && policy.firstSegment(entries) == null);
        Segment segment = new Segment(entries);
        int level = entries.size() > gap.last() - first ? MergePlanner.PERIOD_LEVEL + 1 : 0;
        return new Piece(
                segment,
                cutting.cut(segment, shards, duties.isShared(), true).stream()
                        .map(each -> new SizedRun(each.run(), level, each.bytes()))
                        .toList());
    }

    /**
     * A piece ends where its segment did, so that it agrees with the runs of a replica that was away. Release 0.7.0 ends none at a rewind's base,
     * and all replicas must cut alike.
     */
    private long nextRewindBase(long from) {
        Chain chain = standing.chain();
        return chain.rewinds().stream()
                .mapToLong(rewind -> rewind.base().block().height())
                .filter(height -> height >= from && chain.level() >= FeatureLevel.TWO)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private @Nullable Piece due(Duties duties) {
        Piece first = pieces.getFirst();
        long patienceNanos = timing.patience().toNanos() * (1 + first.segment().bytes() / BYTES_PER_PATIENCE);
        if (duties.turn(first.first().mark()) <= (now() - sinceNanos) / patienceNanos) {
            return first;
        }
        return pieces.stream()
                .filter(piece ->
                        !uploaded.contains(piece) && duties.turn(piece.first().mark()) == 0)
                .findFirst()
                .orElse(null);
    }

    private void upload(Piece piece, Shards shards, boolean whole) throws IOException {
        List<Part> missing = new ArrayList<>();
        for (SizedRun each : piece.runs()) {
            Set<Integer> present = archived.list(each.run()).keySet();
            each.run().parts().filter(part -> !present.contains(part.index())).forEach(missing::add);
        }
        SegmentCutter cutter = new SegmentCutter(piece.segment(), shards, whole, blocks, pace);
        CompactionFilter compaction = new CompactionFilter(policy, whole ? cutter::body : null);
        cutter.cut(missing, (part, entries) -> {
            try (PartFiles.Draft draft = files.write(
                    part, shards, pace, writer -> compaction.write(part.run().kind(), entries, writer))) {
                draft.upload();
            }
        });
        uploaded.add(piece);
    }

    private void sealReady(Catalog newest) throws IOException {
        List<SizedRun> ready = new ArrayList<>();
        for (Piece piece : pieces) {
            List<SizedRun> whole = new ArrayList<>();
            for (SizedRun each : piece.runs()) {
                Collection<Long> sizes = archived.list(each.run()).values();
                if (sizes.size() == each.run().partCount()) {
                    whole.add(each.withBytes(
                            sizes.stream().mapToLong(Long::longValue).sum()));
                }
            }
            if (whole.size() < piece.runs().size()) {
                break;
            }
            ready.addAll(whole);
        }
        if (ready.isEmpty()) {
            throw new ArchiveAwayException(
                    "the archive does not list " + pieces.getFirst().first() + ", which it has just taken");
        }
        catalogs.publish(newest.with(ready));
    }

    private long now() {
        return timing.clock().getAsLong();
    }
}
