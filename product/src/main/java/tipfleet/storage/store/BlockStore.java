package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Resources;

/**
 * A replica's blocks and snapshots.
 *
 * <p>Any thread may call any method. Those that declare no {@link IOException} wait for no other thread and write
 * nothing. The store starts no threads: its owner calls {@link #recover}, {@link #settle} and {@link #scrub}, at low
 * priority. A write that finds the disk full throws {@link DiskFullException}, and can be tried again.
 */
public final class BlockStore implements AutoCloseable {
    private final StoreFolder folder;
    private final StoreSettings settings;
    private final Resources resources;
    private final BlockFiles files;
    private final SettledLog log;
    private final Shelf shelf;
    private final Settler settler;
    private final Scrubber scrubber;

    private BlockStore(StoreFolder folder, StoreSettings settings, Runnable onDamage, Resources resources)
            throws IOException {
        this.folder = folder;
        this.settings = settings;
        this.resources = resources;
        folder.prepare();
        log = resources.add(SettledLog.open(folder));
        files = resources.add(new BlockFiles(folder, settings, onDamage));
        files.loadMissing();
        shelf = resources.add(new Shelf(files));
        settler = resources.add(new Settler(folder, settings, files, shelf, log, onDamage));
        settler.start();
        scrubber = new Scrubber(shelf, settler, files);
    }

    /**
     * Opens or creates the store in a replica's data folder. Call {@link #recover} next.
     *
     * @param onDamage called when there is new work for {@link #recover} or a newly damaged block; it runs on
     *     the thread that found the damage, and must not block
     */
    public static BlockStore open(Path dataFolder, StoreSettings settings, Runnable onDamage) throws IOException {
        Resources resources = new Resources();
        try {
            return new BlockStore(StoreFolder.in(dataFolder), settings, onDamage, resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Names the parent of the ledger's first block. Until a block has settled, nothing is held without it. */
    public void begin(Hash origin) {
        shelf.begin(origin);
    }

    /** Where to download a block. Throws {@link DiskFullException} if it would eat into the reserve. */
    public Path stagingPath(BlockInfo block) throws IOException {
        folder.requireRoom(block.sizeBytes() + settings.reserveBytes());
        return folder.staged(block);
    }

    /**
     * Durably stores a staged file, which the caller has verified against the digest. Blocks may come in any order, and
     * adding a stored block again replaces its file. The staged file is gone afterwards, whatever happens.
     */
    public void add(BlockInfo block, Path staged) throws IOException {
        try {
            // The long sync happens here, where it holds up no other import.
            DurableFiles.sync(staged);
            shelf.add(block, staged);
        } catch (IOException e) {
            throw DiskFullException.classify(e);
        } finally {
            Files.deleteIfExists(staged);
        }
    }

    /** Whether the block's file is stored and not known to be damaged. */
    public boolean has(Hash hash) {
        return info(hash) != null;
    }

    /** Any stored block that is not known to be damaged. */
    public @Nullable BlockInfo info(Hash hash) {
        return files.isDamaged(hash) ? null : shelf.info(hash);
    }

    /**
     * What is on record for that hash, even if its file is damaged or missing. Null means that the store has never kept
     * such a block; while it cannot be sure of that, it throws {@link DamagedDataException}.
     */
    public @Nullable BlockInfo describe(Hash hash) {
        Holdings before = shelf.holdings();
        BlockInfo block = shelf.describe(hash);
        if (block == null && (settler.isRecovering(before) || settler.isRecovering(shelf.holdings()))) {
            throw new DamagedDataException("the store is still replaying its settled log", null);
        }
        return block;
    }

    /** Whether the block is stored, damaged or not, and no entry of the settled log has been applied for it. */
    public boolean isUnsettled(Hash hash) {
        return shelf.holdings().unsettled().containsKey(hash);
    }

    /** Where a stored block's file is. The path never changes. */
    public Path path(Hash hash) {
        return folder.block(hash);
    }

    public Inventory inventory() {
        Holdings holdings = shelf.holdings();
        Map<Boolean, List<BlockInfo>> byDamage = holdings.unsettledBlocks().stream()
                .collect(Collectors.partitioningBy(block -> files.isDamaged(block.hash())));
        return new Inventory(
                holdings.progress().count(),
                holdings.progress().topBlock(),
                Objects.requireNonNull(byDamage.get(false)),
                damaged(),
                Objects.requireNonNull(byDamage.get(true)),
                settler.isRecovering(holdings));
    }

    /**
     * The ledger after that block, with the accounts of every height from {@code keepHeight} up. Settling never changes
     * what it shows. Null unless the block is the last final one or is stored with its ancestors down to the base, or if the
     * base is already above {@code keepHeight}.
     */
    public @Nullable Snapshot pin(Hash hash, long keepHeight) {
        Layers layers = shelf.layers(hash, keepHeight);
        return layers == null ? null : new PinnedSnapshot(layers, keepHeight, () -> shelf.layers(hash, keepHeight));
    }

    /** Deletes a block that will never settle. It does nothing to a settled block, or while the base is rebuilt. */
    public void discard(Hash hash) throws IOException {
        shelf.discard(hash, block -> !settler.mayBeLogged(block));
    }

    /** Lets the {@link Archive} find an unsettled block even after it has been discarded. */
    public void keepForExport(Hash hash) throws IOException {
        if (isUnsettled(hash)) {
            files.keep(hash);
        }
    }

    /** How many entries have been applied. After a start or damage it is low, until {@link #recover} is done. */
    public long settledCount() {
        return shelf.holdings().progress().count();
    }

    /**
     * Durably applies the entry whose sequence is {@link #settledCount}. A final block must have been added; an
     * abandoned one that has not is listed as damaged in the {@link #inventory}, since its holders may all be away. After an {@link
     * IOException} or a {@link DamagedDataException}, call {@link #recover} and try again.
     */
    public void settle(Settled entry) throws IOException {
        try {
            settler.settle(entry);
        } catch (IOException e) {
            throw DiskFullException.classify(e);
        }
    }

    /** Up to {@code limit} entries of the settled log. The list ends early at a damaged record. */
    public List<Settled> settled(long from, int limit) throws IOException {
        List<Settled> entries = new ArrayList<>();
        for (long sequence = from; sequence >= 0 && sequence < log.count() && entries.size() < limit; sequence++) {
            Settled entry = settler.read(sequence);
            if (entry == null) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    /**
     * Does one step of bringing the base and the settled log back in line after a crash or damage, from this disk
     * alone. Returns false when they are in line, or when it needs a block that is damaged.
     */
    public boolean recover() throws IOException {
        try {
            return settler.recover();
        } catch (IOException e) {
            throw DiskFullException.classify(e);
        }
    }

    /** The native memory that the base's cache holds now; 0 while there is no open base. */
    public long cachedBytes() {
        BaseView base = shelf.holdings().base();
        return base == null ? 0 : base.cachedBytes();
    }

    /** Takes one small step in the search for damage, and returns how many bytes of block files it read. */
    public long scrub() throws IOException {
        return scrubber.step();
    }

    /** Verifies a stored block's file now, because someone else found it wrong. */
    public void suspect(Hash hash) throws IOException {
        BlockInfo block = info(hash);
        if (block != null) {
            files.verify(block);
        }
    }

    /** Waits for a merge that is under way. Snapshots that are still pinned refuse from now on. */
    @Override
    public void close() {
        resources.close();
    }

    private List<BlockInfo> damaged() {
        List<BlockInfo> damaged = new ArrayList<>();
        for (BlockInfo block : files.damaged()) {
            if (block.equals(shelf.info(block.hash())) || settler.mayBeLogged(block)) {
                damaged.add(block);
            } else {
                // A late reader of a block that has been discarded.
                files.dismiss(block);
            }
        }
        return damaged;
    }
}
