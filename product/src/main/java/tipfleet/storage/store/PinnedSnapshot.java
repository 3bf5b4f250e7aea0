package tipfleet.storage.store;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;

/**
 * A snapshot's pins, over the {@link Layers} that answer for it.
 *
 * <p>Answers depend only on the block, so when the base is reopened or rebuilt the snapshot moves to the new one by
 * itself. Its holder sees refusals meanwhile, and need not pin again.
 */
final class PinnedSnapshot implements Snapshot {
    private final References pins = new References();
    private final long keepHeight;
    private final Supplier<@Nullable Layers> freshLayers;
    private volatile Layers layers;

    /** Layers over a base that has been closed. Reads that began before that may still be using their blocks. */
    private final Queue<Layers> outdated = new ConcurrentLinkedQueue<>();

    PinnedSnapshot(Layers layers, long keepHeight, Supplier<@Nullable Layers> freshLayers) {
        this.layers = layers;
        this.keepHeight = keepHeight;
        this.freshLayers = freshLayers;
    }

    @Override
    public BlockHeader header() {
        return layers.header();
    }

    @Override
    public @Nullable BlockHeader block(long height) {
        BlockFile file = layers().block(height);
        return file == null ? null : file.info().header();
    }

    @Override
    public @Nullable BlockHeader block(Hash hash) {
        return layers().block(hash);
    }

    @Override
    public Bytes ethereum(BlockHeader block) {
        return layers().ethereum(block);
    }

    @Override
    public void transactions(BlockHeader block, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        layers().transactions(block, firstIndex, limit, wantsMore);
    }

    @Override
    public @Nullable StoredTransaction transaction(Hash hash) {
        return layers().transaction(hash);
    }

    @Override
    public Account account(Address address, long height) {
        if (height < keepHeight) {
            throw new IllegalArgumentException(
                    "height " + height + " is below " + keepHeight + ", which the pin keeps");
        }
        return layers().account(address, height);
    }

    @Override
    public void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        layers().history(address, beforeHeight, beforeIndex, limit, wantsMore);
    }

    @Override
    public boolean tryRetain() {
        return pins.tryRetain();
    }

    @Override
    public void close() {
        if (pins.release()) {
            outdated.forEach(Layers::close);
            layers.close();
        }
    }

    private Layers layers() {
        if (!pins.isHeld()) {
            // Going on would hand RocksDB a snapshot that has been freed.
            throw new IllegalStateException("the snapshot of " + header() + " is read without a pin");
        }
        Layers current = layers;
        return current.base().isClosed() ? moveToNewBase() : current;
    }

    private synchronized Layers moveToNewBase() {
        if (layers.base().isClosed()) {
            Layers fresh = freshLayers.get();
            if (fresh == null) {
                throw new DamagedDataException("the snapshot of " + header() + " is being rebuilt", null);
            }
            outdated.add(layers);
            layers = fresh;
        }
        return layers;
    }
}
