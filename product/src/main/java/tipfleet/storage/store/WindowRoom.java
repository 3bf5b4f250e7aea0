package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.replica.BlockRoles;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.TaskStep;

/**
 * Frees room in the window, for a disk that cannot hold all of it. Any thread may use it.
 *
 * <p>A block that is staged, or of a lost fork, may be the second copy that its post was promised, so the archive gets it
 * first. Any other is <i>offloaded</i>: once the archive's copy has been read back, its file is deleted. Its
 * index stays in memory, so the replica still holds the block, and queries and sealing read it in the archive.
 */
final class WindowRoom {
    private final Settler settler;
    private final WindowKeeper keeper;
    private final BlockFiles files;
    private final BlockUploader uploader;
    private final Staging staging;
    private final DiskBudget budget;
    private final Set<BlockInfo> pending = ConcurrentHashMap.newKeySet();
    private volatile BlockRoles roles = BlockRoles.NONE;

    WindowRoom(Settler settler, BlockFiles files, BlockUploader uploader, Staging staging, DiskBudget budget) {
        this.settler = settler;
        this.keeper = settler.keeper();
        this.files = files;
        this.uploader = uploader;
        this.staging = staging;
        this.budget = budget;
    }

    /** Once this returns, no block that has ceased to be a side block is discarded. */
    synchronized void assign(BlockRoles newer) {
        roles = newer;
        pending.retainAll(newer.side());
    }

    /** Asks nothing of the archive. */
    synchronized boolean discardLostBlock() throws IOException {
        Optional<BlockInfo> block =
                stored(roles.side().stream().filter(pending::contains)).findFirst();
        if (block.isPresent()) {
            discardIfSide(block.get());
        }
        return block.isPresent();
    }

    /** Throws if the archive is away. */
    boolean discardStagedBlock() throws IOException {
        BlockInfo block = stored(roles.side().stream()).findFirst().orElse(null);
        if (block == null) {
            return false;
        }
        archivePending(block);
        discardIfSide(block);
        return true;
    }

    /** Staged blocks that take more room than is left go to the archive early, so that they can give way during an outage. */
    private TaskStep archiveStagedBlock() throws IOException {
        List<BlockInfo> staged = stored(roles.side().stream()).toList();
        Optional<BlockInfo> next =
                staged.stream().filter(block -> !pending.contains(block)).findFirst();
        if (next.isEmpty() || staged.stream().mapToLong(BlockInfo::sizeBytes).sum() <= budget.cacheLimitBytes()) {
            return TaskStep.IDLE;
        }
        archivePending(next.get());
        return TaskStep.WORKED;
    }

    private void archivePending(BlockInfo block) throws IOException {
        try {
            uploader.archivePending(block);
        } catch (DamagedFileException | NoSuchFileException e) {
            // Such a file is no copy, so nothing is lost with it.
            discardIfSide(block);
            return;
        }
        pending.add(block);
    }

    private synchronized void discardIfSide(BlockInfo block) throws IOException {
        if (roles.isSide(block)) {
            keeper.discard(block.hash(), block::equals);
        }
    }

    private Stream<BlockInfo> stored(Stream<BlockInfo> blocks) {
        return blocks.filter(Set.copyOf(keeper.window().unsettledBlocks())::contains);
    }

    /** Returns false if no block has a file. Throws if the archive is away. Another thread may offload the same block first. */
    boolean offloadOne() throws IOException {
        BlockInfo block = leastUsefulFirst()
                .filter(each -> files.hasFile(each.hash()))
                .findFirst()
                .orElse(null);
        if (block == null) {
            return false;
        }
        try {
            uploader.archive(block);
            settler.offload(block);
        } catch (DamagedFileException | NoSuchFileException e) {
            if (files.isDamaged(block.hash())) {
                keeper.deleteDamaged(block);
            } else if (!files.isOffloaded(block.hash())) {
                throw e;
            }
        }
        return true;
    }

    /** Brings back the most useful of the offloaded blocks, if it would fit in the place of the cache, or else frees room to come. One thread calls it. */
    TaskStep restore() throws IOException {
        return restoreLast(offloadedForRoom()) ? TaskStep.WORKED : archiveStagedBlock();
    }

    /** Returns false if there is none, or it would not fit. */
    boolean restoreLast(List<BlockInfo> offloaded) throws IOException {
        if (offloaded.isEmpty() || offloaded.getLast().sizeBytes() > budget.cacheLimitBytes()) {
            return false;
        }
        try (StagedFile file = staging.download(offloaded.getLast())) {
            keeper.restore(offloaded.getLast(), file.path());
        } catch (BlockAbsentException e) {
            files.lostInArchive(offloaded.getLast());
        }
        return true;
    }

    List<BlockInfo> offloadedForRoom() {
        return offloaded().stream()
                .filter(block -> !files.isBorrowed(block.hash()))
                .toList();
    }

    List<BlockInfo> offloaded() {
        return files.haveAllFiles()
                ? List.of()
                : leastUsefulFirst()
                        .filter(block -> files.isOffloaded(block.hash()))
                        .toList();
    }

    /** Abandoned tips, and then the lowest. So a block that has yet to be served is the last to go to the archive. */
    private Stream<BlockInfo> leastUsefulFirst() {
        Set<BlockInfo> abandoned = abandoned();
        return keeper.window().blocks().stream().sorted(Comparator.comparing(block -> !abandoned.contains(block)));
    }

    Set<BlockInfo> abandoned() {
        Set<BlockInfo> abandoned = new HashSet<>(roles.abandoned());
        keeper.window().settled().stream().filter(Settled::abandoned).forEach(entry -> abandoned.add(entry.block()));
        return abandoned;
    }
}
