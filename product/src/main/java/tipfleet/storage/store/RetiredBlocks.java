package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.history.DiskBudget;

/**
 * Served blocks that the store no longer needs, but that the archive may lack: abandoned ones, and those that a restored
 * coordinator has forgotten. Each file waits in {@code kept/} until the archive's copy of that very file has been read back.
 */
final class RetiredBlocks {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredBlocks.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final StoreFolder folder;
    private final ArchivedBlocks archive;
    private final Map<Hash, Long> sizes = new ConcurrentHashMap<>();

    RetiredBlocks(StoreFolder folder, ArchivedBlocks archive) throws IOException {
        this.folder = folder;
        this.archive = archive;
        for (Path file : StoreFolder.list(folder.kept())) {
            Hash hash = StoreFolder.hashOf(file);
            if (hash != null) {
                sizes.put(hash, DiskBudget.onDisk(Files.size(file)));
            }
        }
    }

    long bytes() {
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Durably gives a stored block's file a second name, so that the first may be deleted. */
    synchronized void keep(Hash block) throws IOException {
        if (!sizes.containsKey(block) && Files.exists(folder.block(block))) {
            DurableFiles.createDirectories(folder.kept());
            Files.deleteIfExists(folder.kept(block));
            try {
                Files.createLink(folder.kept(block), folder.block(block));
            } catch (NoSuchFileException e) {
                if (Files.exists(folder.block(block))) {
                    throw e;
                }
                // It has just been evicted, which only happens to a block that the archive has.
                return;
            }
            DurableFiles.sync(folder.kept());
            sizes.put(block, DiskBudget.onDisk(Files.size(folder.kept(block))));
        }
    }

    /** Hands one file to the archive. Returns false if there is none. */
    boolean archiveOne() throws IOException {
        Hash hash = sizes.keySet().stream().findAny().orElse(null);
        if (hash == null) {
            return false;
        }
        Path file = folder.kept(hash);
        try {
            BlockInfo block =
                    BlockFile.describe(file, hash, ChunkDigests.of(file).root());
            if (!archive.isSound(block, TIMEOUT)) {
                // Its registered digest is not known any more, so its own checksums must vouch for it.
                var _ = BlockFile.decode(file, block);
                archive.replace(block, file, TIMEOUT);
            }
        } catch (DamagedFileException | NoSuchFileException e) {
            LOG.warn("this replica's copy of block {} is damaged, so it cannot be archived: {}", hash, e.toString());
        }
        synchronized (this) {
            Files.deleteIfExists(file);
            sizes.remove(hash);
        }
        return true;
    }
}
