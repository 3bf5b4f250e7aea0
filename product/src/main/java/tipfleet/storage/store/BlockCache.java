package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.shard.HistoryHosts;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.cache.CopyHealth;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.Shortfall;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.SegmentCutter;

/** The files of sealed blocks that this disk still has room for. The archive has them all. */
final class BlockCache implements SealedBlocks {
    private static final Duration LOOK_UP_TIME = Duration.ofSeconds(5);
    private static final int REFILL_BLOCKS = 32;
    private static final long REFILL_BYTES = 16 << 20;
    private static final int DOWNLOADS_AT_ONCE = 4;

    /** Files go many at a time, since sealing would fall behind if the archive were asked before each. */
    private static final int BATCHES_IN_BUDGET = 20;

    /** A batch on a very large disk has no more than this. */
    private static final int BATCH_FILES = 1024;

    private final SealedFile sealed;
    private final HeightIndex heights;
    private final BlockFiles files;
    private final Staging staging;
    private final BlockUploader uploader;
    private final SealedHistory history;
    private final ArchivedCatalogs catalogs;
    private final DiskBudget budget;
    private final Supplier<Duties> duties;

    BlockCache(
            SealedFile sealed,
            HeightIndex heights,
            BlockFiles files,
            Staging staging,
            BlockUploader uploader,
            SealedHistory history,
            ArchivedCatalogs catalogs,
            DiskBudget budget,
            Supplier<Duties> duties) {
        this.duties = duties;
        this.sealed = sealed;
        this.heights = heights;
        this.files = files;
        this.staging = staging;
        this.uploader = uploader;
        this.history = history;
        this.catalogs = catalogs;
        this.budget = budget;
    }

    long bytes() {
        SealedState state = sealed.get();
        return state.cachedBytes() + HeightIndex.bytesFor(state.cachedCount());
    }

    /**
     * Deletes a batch of the least useful files, but none that an archive which was put back may lack. So it asks the archive first. It goes on
     * without an answer, or an outage would stop the tip.
     */
    boolean evict(long bytes) throws IOException {
        return evict(bytes, 0);
    }

    private boolean evict(long bytes, int fromRank) throws IOException {
        long goal = sealed.get().cachedBytes() - bytes - batchBytes();
        if (victims(fromRank).findAny().isEmpty()) {
            return false;
        }
        catalogs.glance();
        synchronized (sealed) {
            SealedState before = sealed.get();
            try {
                long[] victims = victims(fromRank).limit(BATCH_FILES).toArray();
                for (int i = 0;
                        i < victims.length
                                && evictable().contains(victims[i])
                                && sealed.get().cachedBytes() > goal;
                        i++) {
                    BlockInfo victim = at(victims[i]);
                    sealed.set(sealed.get().minus(victim));
                    files.delete(victim.hash());
                    heights.remove(victim.height(), sealed.get()::caches);
                }
            } finally {
                if (!sealed.get().equals(before)) {
                    files.syncDeletions();
                    sealed.store(sealed.get());
                }
            }
        }
        return true;
    }

    /** The heights that may go, of that {@linkplain Duties#rankOfBlock rank} or a worse: the worst first, and then the oldest. */
    private LongStream victims(int fromRank) {
        Duties present = duties.get();
        HeightRange evictable = evictable();
        List<HeightRange> stripes = new ArrayList<>();
        for (HeightRange range : sealed.get().cached()) {
            long last = Math.min(range.last(), evictable.last());
            for (long first = Math.max(range.first(), evictable.first());
                    first <= last;
                    first = HistoryHosts.nextStripeStart(first)) {
                stripes.add(new HeightRange(first, Math.min(last, HistoryHosts.nextStripeStart(first) - 1)));
            }
        }
        return stripes.stream()
                .filter(stripe -> present.rankOfBlock(stripe.first()) >= fromRank)
                .sorted(Comparator.comparingInt(stripe -> -present.rankOfBlock(stripe.first())))
                .flatMapToLong(stripe -> LongStream.rangeClosed(stripe.first(), stripe.last()));
    }

    private HeightRange evictable() {
        Shortfall owed = catalogs.owed();
        return owed == null
                ? new HeightRange(0, Long.MAX_VALUE)
                : new HeightRange(owed.blocksBelow(), owed.blocksFrom() - 1);
    }

    private long batchBytes() {
        return budget.limitBytes() / BATCHES_IN_BUDGET;
    }

    /** Downloads a few of the most useful blocks that are missing, if they fit. One thread calls it. */
    TaskStep refill() throws IOException {
        long lowest = sealed.get().catalog().lowestHeight();
        for (int rank = 0; rank < HistoryHosts.COPIES; rank++) {
            long height = highestMissing(rank, lowest);
            if (height >= lowest) {
                return refill(height, rank);
            }
        }
        return TaskStep.IDLE;
    }

    private long highestMissing(int rank, long lowest) {
        SealedState state = sealed.get();
        long height = state.highestUncached(state.catalog().topHeight());
        while (height >= lowest && duties.get().rankOfBlock(height) != rank) {
            height = state.highestUncached(HistoryHosts.stripeStart(height) - 1);
        }
        return height;
    }

    private TaskStep refill(long top, int rank) throws IOException {
        List<BlockInfo> blocks = nextMissing(top, budget.refillLimitBytes() - batchBytes() - budget.cachedBytes())
                .reversed();
        if (blocks.isEmpty()) {
            return evict(0, rank + 1) ? TaskStep.WORKED : TaskStep.IDLE;
        }
        try (Resources downloads = new Resources()) {
            List<StagedFile> files =
                    Parallel.map(blocks, DOWNLOADS_AT_ONCE, block -> downloads.add(staging.download(block)));
            install(blocks, files);
        }
        return TaskStep.WORKED;
    }

    /** A cached block near that height, going down; null below the lowest. */
    @Nullable
    BlockInfo atOrBelow(long height) throws IOException {
        for (HeightRange range : sealed.get().cached().reversed()) {
            if (range.first() <= height) {
                return at(Math.min(height, range.last()));
            }
        }
        return null;
    }

    private void install(List<BlockInfo> blocks, List<StagedFile> downloads) throws IOException {
        synchronized (sealed) {
            SealedState next = sealed.get().plus(blocks);
            heights.add(blocks);
            sealed.store(next);
            try {
                for (int i = 0; i < blocks.size(); i++) {
                    files.install(blocks.get(i), downloads.get(i).path());
                }
            } finally {
                sealed.set(next);
            }
        }
    }

    private List<BlockInfo> nextMissing(long top, long roomBytes) throws IOException {
        SealedState state = sealed.get();
        List<BlockInfo> blocks = new ArrayList<>();
        long bytes = 0;
        long lowest = Math.max(HistoryHosts.stripeStart(top), state.catalog().lowestHeight());
        for (long height = top;
                height >= lowest
                        && !state.caches(height)
                        && blocks.size() < REFILL_BLOCKS
                        && bytes < Math.min(REFILL_BYTES, roomBytes);
                height--) {
            BlockInfo block = at(height);
            bytes += DiskBudget.onDisk(block.sizeBytes());
            if (bytes <= roomBytes) {
                blocks.add(block);
            }
        }
        return blocks;
    }

    @Override
    public LongStream cachedHeights() {
        return sealed.get().cached().stream().flatMapToLong(HeightRange::stream);
    }

    @Override
    public boolean isArchived(BlockInfo block) throws IOException {
        return uploader.isInArchive(block);
    }

    @Override
    public CopyHealth checkArchived(BlockInfo block) throws IOException {
        if (uploader.isSoundInArchive(block)) {
            return CopyHealth.SOUND;
        }
        if (!files.isLocal(block) || !files.exists(block)) {
            return CopyHealth.LOST;
        }
        try {
            uploader.replace(block);
            return CopyHealth.MENDED;
        } catch (DamagedFileException | NoSuchFileException e) {
            return CopyHealth.LOST;
        }
    }

    @Override
    public @Nullable BlockInfo takeSuspect() {
        return files.takeSuspect();
    }

    @Override
    public BlockInfo at(long height) throws IOException {
        BlockInfo cached = sealed.get().caches(height) ? heights.at(height) : null;
        return cached != null ? cached : BlockFiles.waiting(LOOK_UP_TIME, () -> history.block(height));
    }

    @Override
    public <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        return files.read(block, reading);
    }
}
