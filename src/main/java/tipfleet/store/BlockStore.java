package tipfleet.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Settled;
import tipfleet.ledger.Hash;

/** A replica's blocks and snapshots. Any thread may call any method. */
@SuppressWarnings("DoNotCallSuggester")
public final class BlockStore implements AutoCloseable {
    private BlockStore() {}

    /** Opens or creates the store in a replica's data folder. {@code onDamage} runs on any thread and must not block. */
    public static BlockStore open(Path dataFolder, StoreSettings settings, Runnable onDamage) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Names the parent of the ledger's first block. Call it after each open. */
    public void begin(Hash origin) {}

    /** Where to download a block. Throws {@link DiskFullException} if there is no room for it. */
    public Path stagingPath(BlockInfo block) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Verifies the staged file and stores it durably, in any order. Replaces a damaged copy. */
    public void add(BlockInfo block, Path staged) throws IOException {}

    /** Whether the block's file is stored and not known to be damaged. */
    public boolean has(Hash hash) {
        return false;
    }

    /** Whether the block can be pinned: it is the base's top, or it and its ancestors down to the base are stored. */
    public boolean holds(Hash hash) {
        return false;
    }

    public List<BlockInfo> unsettled() {
        return List.of();
    }

    /** Null if the block is not held, or if the base is already above {@code keepHeight}. */
    public @Nullable Snapshot pin(Hash hash, long keepHeight) {
        return null;
    }

    public long settledCount() {
        return 0;
    }

    /** Applies the entry whose sequence is {@link #settledCount}. Its block must have been added. */
    public void settle(Settled entry) throws IOException {}

    public List<Settled> settled(long from, int limit) throws IOException {
        return List.of();
    }

    public void discard(Hash hash) throws IOException {}

    /** Any stored block that is not known to be damaged. */
    public @Nullable BlockInfo info(Hash hash) {
        return null;
    }

    /** Where a stored block's file is. The path never changes. */
    public Path path(Hash hash) {
        throw new UnsupportedOperationException();
    }

    public long retainedBytes() {
        return 0;
    }

    /** Blocks whose files must be fetched and added again. */
    public List<BlockInfo> damaged() {
        return List.of();
    }

    /** Does one step of rebuilding the base from this disk. Returns false when there is nothing that it can do. */
    public boolean recover() throws IOException {
        return false;
    }

    /** Verifies one stored file, and returns how many bytes that read. */
    public long scrub() throws IOException {
        return 0;
    }

    @Override
    public void close() {}
}
