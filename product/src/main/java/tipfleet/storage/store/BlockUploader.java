package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ArchivedMembers;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.build.WindowBlocks;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.run.SegmentCutter;

/**
 * Sees to it that every served block reaches the archive. The feed uploads each as a rule, so two replicas merely look, a
 * few seconds later. A segment is not sealed until all its final blocks have been read back from there.
 */
final class BlockUploader implements WindowBlocks {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int LAST_TURN = 1;
    private static final int CHECKS_AT_ONCE = 4;
    private static final int PATIENCES_BETWEEN_LOOKS = 2;

    private final StoreFolder folder;
    private final BlockFiles files;
    private final ArchivedBlocks archive;
    private final ProtectedBlocks protection;
    private final ArchivedMembers members;
    private final HistoryTiming timing;
    private final HistoryCounters counters;
    private final Map<BlockInfo, Long> firstSeenNanos = new HashMap<>();
    private final Set<BlockInfo> confirmed = new HashSet<>();
    private long confirmingSinceNanos;

    /** The last block that was confirmed. A backup that lacks any of them is likeliest to lack this one. */
    private @Nullable BlockInfo witness;

    private long witnessedNanos;

    /** Until then the feed, and the replica whose turn is earlier, have the link to themselves. */
    private final AtomicLong yieldsUntilNanos;

    BlockUploader(
            StoreFolder folder,
            BlockFiles files,
            ObjectStore archive,
            ArchivedMembers members,
            HistoryTiming timing,
            HistoryCounters counters) {
        this.folder = folder;
        this.files = files;
        this.archive = new ArchivedBlocks(archive);
        protection = new ProtectedBlocks(archive);
        this.members = members;
        this.timing = timing;
        this.counters = counters;
        confirmingSinceNanos = timing.clock().getAsLong();
        witnessedNanos = confirmingSinceNanos;
        yieldsUntilNanos = new AtomicLong(confirmingSinceNanos);
    }

    /** Takes the served blocks of the window whose files are here. One thread calls it. */
    TaskStep step(List<BlockInfo> served, Duties duties) throws IOException {
        long now = timing.clock().getAsLong();
        Set<BlockInfo> present = new HashSet<>(served);
        firstSeenNanos.keySet().retainAll(present);
        confirmed.retainAll(present);
        List<BlockInfo> due = new ArrayList<>();
        for (BlockInfo block : served) {
            long waited = now - firstSeenNanos.computeIfAbsent(block, _ -> now);
            int turn = duties.areKnown() ? duties.turn(block.height()) : Integer.MAX_VALUE;
            if (turn <= LAST_TURN
                    && now - yieldsUntilNanos.get() >= 0
                    && waited >= (turn + 1) * timing.patience().toNanos() / 2
                    && !confirmed.contains(block)
                    && due.size() < 4 * CHECKS_AT_ONCE) {
                due.add(block);
            }
        }
        // A backup may have taken the archive's place, and on a quiet ledger these blocks are never sealed.
        if (now - confirmingSinceNanos >= timing.grace().toNanos() || hasLostWitness(now, !due.isEmpty())) {
            confirmingSinceNanos = now;
            confirmed.clear();
            witness = null;
            return TaskStep.WORKED;
        }
        confirmed.addAll(Parallel.map(due, CHECKS_AT_ONCE, block -> {
            if (!isInArchive(block)) {
                replaceOrYield(block, duties.turn(block.height()));
            }
            return block;
        }));
        witness = due.isEmpty() ? witness : due.getLast();
        return !due.isEmpty() ? TaskStep.WORKED : TaskStep.IDLE;
    }

    /**
     * An upload that fails slowly has probably shared a slow link with others of the same block, and all would start again together. So this
     * replica waits for as long as it has tried, once for each sender before it. One that fails at once is tried again as usual.
     */
    private void replaceOrYield(BlockInfo block, int turn) throws IOException {
        long beganNanos = timing.clock().getAsLong();
        try {
            replace(block);
        } catch (ArchiveAwayException e) {
            long now = timing.clock().getAsLong();
            yieldsUntilNanos.accumulateAndGet(now + (turn + 1) * (now - beganNanos), Math::max);
            throw e;
        }
    }

    /** It looks now and then, and before another takes the witness's place. */
    private boolean hasLostWitness(long now, boolean replacing) throws IOException {
        if (witness == null
                || (!replacing
                        && now - witnessedNanos
                                < PATIENCES_BETWEEN_LOOKS * timing.patience().toNanos())) {
            return false;
        }
        witnessedNanos = now;
        return !isInArchive(witness);
    }

    /** Returns only when the file may go though it is not sealed: the archive has a sound copy, and a spare or parity. */
    void archive(BlockInfo block) throws IOException {
        if (!isSoundInArchive(block)) {
            replace(block);
        }
        protection.addSpare(block, folder.block(block.hash()));
    }

    /** Returns only when the archive has a sound copy of this unserved block, where feeds look for it. */
    void archivePending(BlockInfo block) throws IOException {
        archive.pending().mend(block, folder.block(block.hash()), TIMEOUT);
    }

    @Override
    public boolean isInArchive(BlockInfo block) throws IOException {
        return archive.has(block, TIMEOUT);
    }

    @Override
    public boolean isBorrowed(BlockInfo block) {
        return files.isBorrowed(block.hash());
    }

    /** Throws if the archive is away. */
    boolean isSoundInArchive(BlockInfo block) throws IOException {
        boolean sound = archive.isSound(block, TIMEOUT);
        if (!sound) {
            files.lostInArchive(block);
        }
        return sound;
    }

    @Override
    public void archiveMembers(List<BlockInfo> finalBlocks) throws IOException {
        counters.uploadedBytes.add(
                members.uploadBundles(finalBlocks, block -> read(block, BlockFile::ethereum), TIMEOUT));
    }

    @Override
    public void replace(BlockInfo block) throws IOException {
        files.lostInArchive(block);
        try {
            archive.replace(block, folder.block(block.hash()), TIMEOUT);
            counters.uploadedBytes.add(block.sizeBytes());
        } catch (DamagedFileException | NoSuchFileException e) {
            files.noteFailure(block, e);
            throw e;
        }
    }

    @Override
    public <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        try {
            return files.read(block, reading);
        } catch (IOException e) {
            if (!files.isOffloaded(block.hash()) || !isSoundInArchive(block)) {
                files.noteFailure(block, e);
            }
            throw e;
        }
    }
}
