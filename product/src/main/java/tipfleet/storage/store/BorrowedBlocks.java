package tipfleet.storage.store;

import java.io.IOException;
import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;

/**
 * Looks after the settled blocks that a new replica has <i>borrowed</i>: it has read their indexes from the archive, and has never had their
 * files. Queries read them there, as they do sealed blocks. Most are sealed before the replica has its share, and are never downloaded.
 */
final class BorrowedBlocks {
    private final Archive archive;
    private final BlockFiles files;
    private final WindowRoom room;
    private final HistoryTiming timing;

    BorrowedBlocks(Archive archive, BlockFiles files, WindowRoom room, HistoryTiming timing) {
        this.archive = archive;
        this.files = files;
        this.room = room;
        this.timing = timing;
    }

    /** Downloads the most useful one, if it fits. */
    TaskStep downloadOne() throws IOException {
        return room.restoreLast(leastUsefulFirst()) ? TaskStep.WORKED : TaskStep.IDLE;
    }

    /** While the archive is away, only peers can supply them. So they are then listed as missing. */
    void watchArchive() {
        try {
            if (files.hasBorrowed()) {
                archive.check(timing.patience());
            }
        } catch (ArchiveAwayException e) {
            leastUsefulFirst().forEach(files::lostInArchive);
        }
    }

    private List<BlockInfo> leastUsefulFirst() {
        return room.offloaded().stream()
                .filter(block -> files.isBorrowed(block.hash()))
                .toList();
    }
}
