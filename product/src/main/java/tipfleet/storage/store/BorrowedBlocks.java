package tipfleet.storage.store;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;

/**
 * Looks after the served blocks that a returning replica has <i>borrowed</i>: it has read their indexes from the archive, and has never had
 * their files. Queries read them there, as they do sealed blocks. Most are sealed before they would be downloaded. Any thread may use it.
 */
final class BorrowedBlocks {
    /** Hardly any query reads an abandoned block, so it is downloaded only if it has outlasted a usual segment and its sealing. */
    private static final int PATIENCES_FOR_ABANDONED = 24;

    private final Archive archive;
    private final WindowKeeper keeper;
    private final BlockFiles files;
    private final WindowRoom room;
    private final HistoryTiming timing;
    private volatile long borrowedNanos;
    private volatile boolean anyOnChain;

    BorrowedBlocks(Archive archive, WindowKeeper keeper, BlockFiles files, WindowRoom room, HistoryTiming timing) {
        this.archive = archive;
        this.keeper = keeper;
        this.files = files;
        this.room = room;
        this.timing = timing;
    }

    void borrow(BlockInfo block) throws IOException {
        borrowedNanos = timing.clock().getAsLong();
        keeper.borrow(block);
        look();
    }

    /** Whether queries of the tip may have to read some. It is up to a second old, and never blocks. */
    boolean areOnChain() {
        return anyOnChain;
    }

    /** Downloads the most useful one, if it fits. */
    TaskStep downloadOne() throws IOException {
        boolean lingers = timing.clock().getAsLong() - borrowedNanos
                >= PATIENCES_FOR_ABANDONED * timing.patience().toNanos();
        return room.restoreLast(lingers ? leastUsefulFirst() : onChain()) ? TaskStep.WORKED : TaskStep.IDLE;
    }

    /** While the archive is away, only peers can supply them. So they are then listed as missing. */
    void watchArchive() {
        look();
        try {
            if (!leastUsefulFirst().isEmpty()) {
                archive.check(timing.patience());
            }
        } catch (ArchiveAwayException e) {
            leastUsefulFirst().forEach(files::lostInArchive);
        }
    }

    List<BlockInfo> leastUsefulFirst() {
        return room.offloaded().stream()
                .filter(block -> files.isBorrowed(block.hash()))
                .toList();
    }

    private synchronized void look() {
        anyOnChain = !onChain().isEmpty();
    }

    private List<BlockInfo> onChain() {
        List<BlockInfo> all = leastUsefulFirst();
        Set<BlockInfo> abandoned = all.isEmpty() ? Set.of() : room.abandoned();
        return all.stream().filter(block -> !abandoned.contains(block)).toList();
    }
}
