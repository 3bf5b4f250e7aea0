package tipfleet.storage.store;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.DamagedFileException;

/** The block files on disk, the markers of the unsettled ones, and which of them are known to be damaged. */
final class BlockFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFiles.class);

    private final StoreFolder folder;
    private final BlockBytes open;
    private final Indexes indexes;
    private final Runnable onDamage;
    private final Map<Hash, BlockInfo> damaged = new ConcurrentHashMap<>();

    BlockFiles(StoreFolder folder, StoreSettings settings, Runnable onDamage) {
        this.folder = folder;
        this.open = new BlockBytes(folder, settings);
        this.indexes = new Indexes(settings.mappedHeights() > 0);
        this.onDamage = onDamage;
    }

    BlockFile reader(BlockInfo block) {
        return new BlockFile(block, open.of(block));
    }

    void readAhead(BlockInfo block, long position, long length) {
        ReadAhead.start(folder.block(block.hash()), position, length);
    }

    /** The caller has its one reference. */
    IndexedBlock index(BlockInfo block) throws IOException {
        return indexes.load(reader(block));
    }

    /** Opens the marked blocks. One whose import did not finish, or that cannot be opened, is dropped. */
    List<IndexedBlock> loadUnsettled() throws IOException {
        List<IndexedBlock> blocks = new ArrayList<>();
        for (Path path : StoreFolder.list(folder.markers())) {
            Marker marker = Marker.parse(path.getFileName().toString());
            IndexedBlock block = marker == null ? null : load(marker);
            if (block == null) {
                Files.delete(path);
            } else {
                blocks.add(block);
            }
        }
        return blocks;
    }

    /** Lists the blocks that {@link #expect} recorded as damaged again. */
    void loadMissing() throws IOException {
        for (Path path : StoreFolder.list(folder.missing())) {
            Settled entry = SettledRecord.decode(Files.readAllBytes(path));
            if (entry == null || Files.exists(folder.block(entry.block().hash()))) {
                Files.delete(path);
            } else {
                damaged.put(entry.block().hash(), entry.block());
            }
        }
    }

    /** If a settled block has no file, lists it as damaged until it is added, across restarts. */
    void expect(Settled entry) throws IOException {
        Path file = folder.block(entry.block().hash());
        if (!Files.exists(file)) {
            DurableFiles.write(folder.missing(entry.block().hash()), SettledRecord.encode(entry));
            markDamaged(entry.block(), new NoSuchFileException(file.toString()));
        }
    }

    /** Marks a block as unsettled. The marker is durable before the file is, so no crash leaves a file unlisted. */
    void mark(BlockInfo block) throws IOException {
        Files.write(folder.marker(block), new byte[0]);
        DurableFiles.sync(folder.markers());
    }

    /** Needs no sync: a marker that comes back is removed again at the next start. */
    void unmark(BlockInfo block) throws IOException {
        Files.deleteIfExists(folder.marker(block));
    }

    /** Durably puts a verified file in place, over any older copy. */
    void install(BlockInfo block, Path verified) throws IOException {
        DurableFiles.createDirectories(folder.blockFolder(block.hash()));
        DurableFiles.move(verified, folder.block(block.hash()));
        open.forget(block.hash());
        if (damaged.remove(block.hash()) != null) {
            Files.deleteIfExists(folder.missing(block.hash()));
            LOG.info("the file of block {} has been replaced", block);
        }
    }

    /** Durably gives the file a second name, which nothing deletes. */
    void keep(Hash block) throws IOException {
        DurableFiles.createDirectories(folder.kept());
        if (Files.notExists(folder.kept(block)) && Files.exists(folder.block(block))) {
            Files.createLink(folder.kept(block), folder.block(block));
        }
        DurableFiles.sync(folder.kept());
    }

    void delete(BlockInfo block) throws IOException {
        delete(block.hash());
        unmark(block);
    }

    /** Checks a whole file against its digest, and records any damage. */
    void verify(BlockInfo block) throws IOException {
        try {
            BlockFile.verify(folder.block(block.hash()), block);
        } catch (IOException e) {
            if (!isDamage(e)) {
                throw e;
            }
            markDamaged(block, e);
        }
    }

    /** Records a file that is missing or has the wrong size, without reading it. */
    void verifySize(BlockInfo block) throws IOException {
        if (folder.block(block.hash()).toFile().length() != block.sizeBytes()) {
            verify(block);
        }
    }

    /** Records a failed read, and returns what the reader should throw. */
    DamagedDataException failed(BlockInfo block, IOException cause) {
        if (isDamage(cause)) {
            markDamaged(block, cause);
        }
        return new DamagedDataException("cannot read block " + block + ": " + cause, cause);
    }

    boolean isDamaged(Hash block) {
        return damaged.containsKey(block);
    }

    /** Forgets damage to a block that turned out not to be stored. */
    void dismiss(BlockInfo block) {
        damaged.remove(block.hash(), block);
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

    private @Nullable IndexedBlock load(Marker marker) throws IOException {
        try {
            BlockInfo block = BlockFile.describe(folder.block(marker.hash()), marker.hash(), marker.digest());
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

    private void delete(Hash block) throws IOException {
        Files.deleteIfExists(folder.block(block));
        open.forget(block);
        damaged.remove(block);
    }

    private void markDamaged(BlockInfo block, IOException cause) {
        if (damaged.putIfAbsent(block.hash(), block) == null) {
            LOG.warn("the file of block {} is damaged and must be fetched again: {}", block, cause.toString());
            onDamage.run();
        }
    }

    /** An interrupt, or a failure to open such as too many open files, says nothing about the bytes. */
    private static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException
                || !(failure instanceof FileSystemException || failure instanceof ClosedChannelException);
    }
}
