package tipfleet.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.PageCache;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.QueryReads;

/** The block files on disk, the markers of those in the window, and which of them are damaged or offloaded. */
final class BlockFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFiles.class);
    private static final Duration SCAN_TIME = Duration.ofMinutes(1);
    private static final int USUAL_TRANSACTION_BYTES = 1024;

    final MemberSizes memberSizes = new MemberSizes();

    private final StoreFolder folder;
    private final BlockBytes open;
    private final IndexArenas indexes;
    private final SealedFile sealed;
    private final ArchivedBlockBytes archived;
    private final Runnable onDamage;
    private final Map<Hash, BlockInfo> damaged = new ConcurrentHashMap<>();

    /** The damaged blocks whose files are gone. */
    private final Set<Hash> missing = ConcurrentHashMap.newKeySet();

    /** The window's blocks that are read from the archive, for want of room. After a start they are missing. */
    private final Set<Hash> offloaded = ConcurrentHashMap.newKeySet();

    /** Those of them that are {@link BorrowedBlocks}, and not there for want of room. */
    private final Set<Hash> borrowed = ConcurrentHashMap.newKeySet();

    private final Set<Path> unsyncedFolders = ConcurrentHashMap.newKeySet();

    BlockFiles(
            StoreFolder folder,
            StoreSettings settings,
            SealedFile sealed,
            ArchivedBlockBytes archived,
            Runnable onDamage) {
        this.folder = folder;
        this.open = new BlockBytes(folder, settings);
        this.indexes = new IndexArenas(settings.offHeapIndexes());
        this.sealed = sealed;
        this.archived = archived;
        this.onDamage = onDamage;
    }

    /** Reads from this disk while it has a sound file, and else from the archive, as a need of the present query. */
    BlockFile reader(BlockInfo block) {
        return isLocal(block) ? readerAnywhere(block) : archiveReader(block);
    }

    /** For background work, which waits for the archive if need be. */
    <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        return waiting(SCAN_TIME, () -> reading.from(reader(block)));
    }

    static <T> T waiting(Duration longest, ArchivedRuns.Read<T> read) throws IOException {
        try {
            return QueryReads.waiting(System.nanoTime() + longest.toNanos(), () -> {
                try {
                    return read.run();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        } catch (HistoryUnavailableException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** It chooses between this disk and the archive at each read. */
    private BlockFile readerAnywhere(BlockInfo block) {
        ByteSource local = open.of(block);
        return new BlockFile(block, (position, into) -> {
            try {
                (isLocal(block) ? local : archived.of(block)).read(position, into);
            } catch (NoSuchFileException e) {
                if (block.height() > sealed.get().catalog().topHeight() && !isOffloaded(block.hash())) {
                    throw e;
                }
                noteFailure(block, e);
                archived.of(block).read(position, into);
            }
        });
    }

    /** A reader for which the transaction at that position is already on its way, if this disk has it. */
    BlockFile readerAhead(BlockInfo block, int position) {
        if (isLocal(block)) {
            readAhead(block, position, USUAL_TRANSACTION_BYTES);
        }
        return reader(block);
    }

    /** The bytes of a file on this disk, unchecked. */
    ByteSource bytes(BlockInfo block) {
        return open.of(block);
    }

    BlockFile archiveReader(BlockInfo block) {
        return new BlockFile(block, archived.of(block));
    }

    /** Whether this disk should have a file for a block that is in the window or on the final chain. */
    boolean isStored(BlockInfo block) {
        SealedState state = sealed.get();
        return block.height() > state.catalog().topHeight() || state.caches(block.height());
    }

    boolean isLocal(BlockInfo block) {
        return isStored(block) && (damaged.isEmpty() || !isDamaged(block.hash())) && !isOffloaded(block.hash());
    }

    boolean isOffloaded(Hash block) {
        return !offloaded.isEmpty() && offloaded.contains(block);
    }

    boolean isBorrowed(Hash block) {
        return borrowed.contains(block);
    }

    /** From now on the block is read from the archive. It must have no file here. */
    void borrow(Hash block) {
        offloaded.add(block);
        borrowed.add(block);
    }

    /** Whether a stored block takes room. */
    boolean hasFile(Hash block) {
        return !missing.contains(block) && !isOffloaded(block);
    }

    boolean haveAllFiles() {
        return missing.isEmpty() && offloaded.isEmpty();
    }

    /** An abandoned block has no file here once it is sealed, even at a height that is cached. */
    boolean exists(BlockInfo block) {
        return Files.exists(folder.block(block.hash()));
    }

    @Nullable
    BlockInfo takeSuspect() {
        return archived.takeSuspect();
    }

    void readAhead(BlockInfo block, long position, long length) {
        if (!PageCache.isOnlySource()) {
            open.readAhead(block.hash(), position, length);
        }
    }

    /** The caller has its one reference. */
    IndexedBlock index(BlockInfo block) throws IOException {
        return index(block, SCAN_TIME);
    }

    /** The same, if the archive may take only so long. */
    IndexedBlock index(BlockInfo block, Duration longest) throws IOException {
        // A file that has just been added counts, even at a height that the store has skipped past.
        BlockFile file = isStored(block) || isOffloaded(block.hash())
                ? readerAnywhere(block)
                : new BlockFile(block, open.of(block));
        return waiting(longest, () -> indexes.load(file));
    }

    /** Opens the marked blocks that are not in the log. One whose import did not finish, or is damaged, is dropped. */
    List<IndexedBlock> loadMarked(Set<Hash> logged) throws IOException {
        List<IndexedBlock> blocks = new ArrayList<>();
        for (Path path : StoreFolder.list(folder.markers())) {
            BlockMarker marker = BlockMarker.parse(path.getFileName().toString());
            if (marker == null || !logged.contains(marker.hash())) {
                IndexedBlock block = marker == null ? null : load(marker);
                if (block == null) {
                    Files.delete(path);
                } else {
                    blocks.add(block);
                }
            }
        }
        return blocks;
    }

    /** If a settled block has no file, lists it as damaged until it is added. */
    void expect(BlockInfo block) {
        Path file = folder.block(block.hash());
        if (!Files.exists(file)) {
            markDamaged(block, new NoSuchFileException(file.toString()));
        }
    }

    /** Marks a block as in the window. The marker is durable before the file is, so no crash leaves a file unlisted. */
    void mark(BlockInfo block) throws IOException {
        DurableFiles.createDirectories(folder.markers());
        Files.write(folder.marker(block), new byte[0]);
        syncMarkers();
    }

    void syncMarkers() throws IOException {
        DurableFiles.sync(DurableFiles.createDirectories(folder.markers()));
    }

    /** Needs no sync: a marker that comes back is removed again. */
    void unmark(BlockInfo block) throws IOException {
        Files.deleteIfExists(folder.marker(block));
    }

    Path folderOf(BlockInfo block) {
        return folder.blockFolder(block.hash());
    }

    /** Durably puts a verified file in place, over any older copy. */
    void install(BlockInfo block, Path verified) throws IOException {
        DurableFiles.createDirectories(folder.blockFolder(block.hash()));
        DurableFiles.move(verified, folder.block(block.hash()));
        open.forget(block.hash());
        endOffloading(block.hash());
        missing.remove(block.hash());
        if (damaged.remove(block.hash()) != null) {
            LOG.info("the file of block {} has been replaced", block);
        }
    }

    void delete(Hash block) throws IOException {
        unlink(block);
        damaged.remove(block);
        missing.remove(block);
        endOffloading(block);
    }

    /** Deletes the file of a block whose copy in the archive has been read back. Readers turn to that copy. */
    void offload(Hash block) throws IOException {
        offloaded.add(block);
        try {
            unlink(block);
        } catch (IOException e) {
            offloaded.remove(block);
            throw e;
        }
        damaged.remove(block);
    }

    /** Deletes a damaged file for its room. The block stays listed as damaged. */
    void deleteDamaged(Hash block) throws IOException {
        if (isDamaged(block)) {
            unlink(block);
            missing.add(block);
        }
    }

    /** The archive has no sound copy of this block. If it was offloaded, it must be fetched again. */
    void lostInArchive(BlockInfo block) {
        if (endOffloading(block.hash())) {
            expect(block);
        }
    }

    /** Returns whether the block was offloaded. */
    boolean endOffloading(Hash block) {
        borrowed.remove(block);
        return offloaded.remove(block);
    }

    private void unlink(Hash block) throws IOException {
        if (Files.deleteIfExists(folder.block(block))) {
            unsyncedFolders.add(folder.blockFolder(block));
        }
        open.forget(block);
    }

    /** Call it before durably forgetting deleted blocks, or a power cut could bring back files that nothing would ever delete. */
    void syncDeletions() throws IOException {
        synchronized (unsyncedFolders) {
            for (Path subfolder : List.copyOf(unsyncedFolders)) {
                unsyncedFolders.remove(subfolder);
                DurableFiles.sync(DurableFiles.createDirectories(subfolder));
            }
        }
    }

    /** Checks a whole file against its digest, and records any damage. */
    void verify(BlockInfo block) throws IOException {
        try {
            BlockFile.verify(folder.block(block.hash()), block);
        } catch (IOException e) {
            if (!isDamage(e)) {
                throw e;
            }
            noteFailure(block, e);
        }
    }

    /** Records a file that is missing or has the wrong size, without reading it. */
    void verifySize(BlockInfo block) throws IOException {
        if (folder.block(block.hash()).toFile().length() != block.sizeBytes()) {
            verify(block);
        }
    }

    /** Records a failed read, and returns what a query should throw. */
    RuntimeException failed(BlockInfo block, IOException cause) {
        if (cause instanceof DamagedFileException && !(isLocal(block) && exists(block))) {
            archived.damaged(block);
        }
        if (!isLocal(block)) {
            return new HistoryUnavailableException("cannot read block " + block + ": " + cause, cause);
        }
        noteFailure(block, cause);
        return new DamagedDataException("cannot read block " + block + ": " + cause, cause);
    }

    /** A file that was evicted under its reader is not damaged. */
    void noteFailure(BlockInfo block, IOException cause) {
        if (isDamage(cause) && isStored(block)) {
            markDamaged(block, cause);
        }
    }

    boolean isDamaged(Hash block) {
        return damaged.containsKey(block);
    }

    /** Forgets damage to a block that turned out not to be stored. */
    void dismiss(BlockInfo block) {
        if (damaged.remove(block.hash(), block)) {
            missing.remove(block.hash());
        }
    }

    List<BlockInfo> damaged() {
        return damaged.values().stream()
                .sorted(Comparator.comparingLong(BlockInfo::height).thenComparing(BlockInfo::hash))
                .toList();
    }

    @Override
    public void close() throws IOException {
        indexes.close();
        open.close();
    }

    private @Nullable IndexedBlock load(BlockMarker marker) throws IOException {
        try {
            BlockInfo block = describe(marker);
            if (block.sizeBytes() != marker.sizeBytes()) {
                throw new DamagedFileException("the file has " + block.sizeBytes() + " bytes");
            }
            // A process that was killed may have renamed the file without syncing its folder.
            DurableFiles.sync(folder.blockFolder(block.hash()));
            return index(block);
        } catch (DamagedFileException | NoSuchFileException e) {
            LOG.warn("dropping block {}, to be fetched again: {}", marker.hash(), e.toString());
            delete(marker.hash());
            return null;
        }
    }

    private BlockInfo describe(BlockMarker marker) throws IOException {
        try {
            return BlockFile.describe(folder.block(marker.hash()), marker.hash(), marker.digest());
        } catch (IOException e) {
            throw DamagedFileException.classify(e);
        }
    }

    private void markDamaged(BlockInfo block, IOException cause) {
        if (isOffloaded(block.hash())) {
            return;
        } else if (!exists(block)) {
            missing.add(block.hash());
        }
        if (damaged.putIfAbsent(block.hash(), block) == null) {
            if (cause instanceof NoSuchFileException) {
                // As likely as a loss: an abandoned tip that no peer has supplied yet, or a file discarded under its
                // reader.
                LOG.info("block {} has no file here, and will be fetched if it is needed", block);
            } else {
                LOG.warn("the file of block {} is damaged and must be fetched again: {}", block, cause.toString());
            }
            onDamage.run();
        }
    }

    private static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException
                || DamagedFileException.classify(failure) instanceof DamagedFileException;
    }
}
