package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.parity.ProtectedBlocks;

/**
 * Served blocks that the store no longer needs, but that the archive may lack: abandoned ones, and those that a restored
 * coordinator has forgotten. Each file waits in {@code kept/} until the archive's copy of that very file has been read back, here or
 * {@linkplain FreshParity just now by the sealer}.
 */
final class RetiredBlocks {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredBlocks.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final StoreFolder folder;
    private final ArchivedBlocks archive;
    private final ProtectedBlocks protection;

    /** In the order of their turns. This object's lock guards it. */
    private final SequencedMap<Path, Long> sizes = new LinkedHashMap<>();

    private final AtomicLong bytes = new AtomicLong();

    RetiredBlocks(StoreFolder folder, ObjectStore archive) throws IOException {
        this.folder = folder;
        this.archive = new ArchivedBlocks(archive);
        protection = new ProtectedBlocks(archive);
        for (Path file : StoreFolder.list(folder.kept())) {
            if (StoreFolder.hashOf(file) != null) {
                count(file);
            }
        }
    }

    long bytes() {
        return bytes.get();
    }

    /** Durably gives a stored block's file a second name, so that the first may be deleted. */
    synchronized void keep(Hash block) throws IOException {
        Path file = folder.block(block);
        try {
            Path name = folder.kept(block);
            // The hash may have been served with other content too, or the file may have been mended.
            for (int copy = 1; sizes.containsKey(name) && Files.exists(name); copy++) {
                if (Files.mismatch(name, file) < 0) {
                    return;
                }
                name = folder.kept(block, copy);
            }
            if (Files.exists(file)) {
                DurableFiles.createDirectories(folder.kept());
                Files.deleteIfExists(name);
                Files.createLink(name, file);
                DurableFiles.sync(folder.kept());
                count(name);
            }
        } catch (NoSuchFileException e) {
            // If the file is gone it has just been evicted, which only happens to a block that the archive has.
            if (Files.exists(file)) {
                throw e;
            }
        }
    }

    /** Hands one file to the archive. Returns false if there is none. */
    boolean archiveOne() throws IOException {
        return archiveOne(_ -> false);
    }

    /** The same, but a block that another replica is proved to have read back is not read again. */
    boolean archiveOne(Parallel.Call<BlockInfo, Boolean> isProved) throws IOException {
        Path file = nextInTurn();
        if (file == null) {
            return false;
        }
        Hash hash = Objects.requireNonNull(StoreFolder.hashOf(file));
        try {
            BlockInfo block = describe(file, hash);
            if (!isProved.with(block)) {
                secure(block, file);
            }
        } catch (DamagedFileException | NoSuchFileException e) {
            LOG.warn("this replica's copy of block {} is damaged, so it cannot be archived: {}", hash, e.toString());
        }
        synchronized (this) {
            Files.deleteIfExists(file);
            DurableFiles.sync(DurableFiles.createDirectories(folder.kept()));
            bytes.addAndGet(-Objects.requireNonNullElse(sizes.remove(file), 0L));
        }
        return true;
    }

    private void secure(BlockInfo block, Path file) throws IOException {
        if (!archive.isSound(block, TIMEOUT)) {
            // Its registered digest is not known any more, so its own checksums must vouch for it.
            var _ = BlockFile.decode(file, block);
            archive.replace(block, file, TIMEOUT);
        }
        protection.addSpare(block, file);
    }

    private void count(Path file) throws IOException {
        long size = DiskBudget.onDisk(Files.size(file));
        bytes.addAndGet(size - Objects.requireNonNullElse(sizes.put(file, size), 0L));
    }

    /** It goes to the back of the line, so one that keeps failing holds up no other. */
    private synchronized @Nullable Path nextInTurn() {
        Map.Entry<Path, Long> next = sizes.pollFirstEntry();
        if (next == null) {
            return null;
        }
        sizes.put(next.getKey(), next.getValue());
        return next.getKey();
    }

    private static BlockInfo describe(Path file, Hash hash) throws IOException {
        try {
            return BlockFile.describe(file, hash, ChunkDigests.of(file).root());
        } catch (IOException e) {
            throw DamagedFileException.classify(e);
        }
    }
}
