package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;

/**
 * Keeps the {@link Holdings} in step with the files on disk. Changes take this object's lock, so adding, settling and
 * discarding the same block cannot interleave; reads take none.
 */
final class Shelf implements AutoCloseable {
    private final BlockFiles files;

    /** Guards only the swap of {@link #holdings}, so that it is never held across I/O. */
    private final Object swap = new Object();

    private volatile Holdings holdings;

    Shelf(BlockFiles files) throws IOException {
        this.files = files;
        Map<Hash, IndexedBlock> unsettled = new HashMap<>();
        files.loadUnsettled().forEach(block -> unsettled.put(block.info().hash(), block));
        holdings = new Holdings(null, null, Batch.over(Progress.NONE), unsettled);
    }

    Holdings holdings() {
        return holdings;
    }

    void begin(Hash origin) {
        change(now -> now.withOrigin(origin));
    }

    /** Durably stores a verified file. */
    synchronized void add(BlockInfo block, Path verified) throws IOException {
        Settled settled = settledIfKnown(block.hash());
        if (settled != null) {
            if (!settled.block().equals(block)) {
                throw new IllegalArgumentException("block " + block + " is settled with other content");
            }
            files.install(block, verified);
            return;
        }
        IndexedBlock earlier = holdings.unsettled().get(block.hash());
        if (earlier != null && !earlier.info().equals(block)) {
            discard(block.hash(), _ -> true);
        }
        files.mark(block);
        files.install(block, verified);
        try (IndexedBlock indexed = files.index(block)) {
            change(now -> now.with(indexed));
        }
    }

    /** Remembers to fetch a settled block whose file is not here. */
    synchronized void expect(Settled entry) throws IOException {
        IndexedBlock stored = holdings.unsettled().get(entry.block().hash());
        if (stored != null && !stored.info().equals(entry.block())) {
            discard(stored.info().hash(), _ -> true);
        }
        files.expect(entry);
    }

    /** Deletes an unsettled block, if that is still allowed once the lock is held. */
    synchronized void discard(Hash hash, Predicate<BlockInfo> allowed) throws IOException {
        IndexedBlock block = holdings.unsettled().get(hash);
        if (block == null || !allowed.test(block.info())) {
            return;
        }
        // A settled block that was added again while the base could not be read has a marker too. Its file must stay.
        boolean settled;
        try {
            settled = settled(hash) != null;
        } catch (DamagedDataException e) {
            throw new IOException(e.getMessage(), e);
        }
        change(now -> now.without(hash));
        if (settled) {
            files.unmark(block.info());
        } else {
            files.delete(block.info());
        }
    }

    /** Takes over the reference to a new view of the base, which contains the given blocks. */
    synchronized void advance(@Nullable BaseView view, List<BlockInfo> settled) throws IOException {
        Holdings before = holdings;
        change(now -> {
            Holdings next = now.withBase(view);
            for (BlockInfo block : settled) {
                next = next.without(block.hash());
            }
            return next;
        });
        if (before.base() != null) {
            before.base().close();
        }
        for (BlockInfo block : settled) {
            files.unmark(block);
        }
    }

    /** Takes over the first view of a base that has just been opened. Blocks that it has are no longer unsettled. */
    synchronized void adopt(BaseView view) throws IOException {
        List<BlockInfo> settled = new ArrayList<>();
        try {
            holdings.unsettledBlocks().stream()
                    .filter(block -> view.entry(block.hash()) != null)
                    .forEach(settled::add);
        } catch (DamagedDataException e) {
            // The base has recorded any damage, and discard asks it again about each block that is left.
        }
        advance(view, settled);
    }

    /** Moves a block that is in the log to the batch. It is null for an abandoned entry. */
    synchronized void settle(Settled entry, @Nullable IndexedBlock block) {
        change(now -> now.withSettled(entry, block));
    }

    /** Any stored block, damaged or not. Throws {@link DamagedDataException} if the base cannot say. */
    @Nullable
    BlockInfo describe(Hash hash) {
        IndexedBlock block = holdings.unsettled().get(hash);
        if (block != null) {
            return block.info();
        }
        Settled entry = settled(hash);
        return entry == null ? null : entry.block();
    }

    /** Like {@link #describe}, but null when the base cannot say. */
    @Nullable
    BlockInfo info(Hash hash) {
        try {
            return describe(hash);
        } catch (DamagedDataException e) {
            return null;
        }
    }

    /** The block's layers, which the caller must close; or null. */
    @Nullable
    Layers layers(Hash hash, long keepHeight) {
        while (true) {
            Holdings now = holdings;
            BaseView base = now.base();
            List<IndexedBlock> chain = now.chain(hash, files);
            BlockInfo top = now.progress().topBlock();
            BlockInfo block =
                    chain == null || chain.isEmpty() ? top : chain.getFirst().info();
            if (base == null || chain == null || block == null || (top != null && top.height() > keepHeight)) {
                return null;
            }
            chain.addAll(now.batch().finalBlocks().reversed());
            Layers layers = Layers.tryRetain(block.header(), chain, base, files);
            if (layers != null) {
                return layers;
            }
        }
    }

    /** Lets go of the unsettled blocks. The settled ones went with the base. */
    @Override
    public void close() {
        change(now -> new Holdings(now.origin(), now.base(), now.batch(), Map.of()));
    }

    /** A block that the base cannot vouch for is taken as unsettled. Rebuilding the base sorts it out. */
    private @Nullable Settled settledIfKnown(Hash hash) {
        try {
            return settled(hash);
        } catch (DamagedDataException e) {
            return null;
        }
    }

    private @Nullable Settled settled(Hash hash) {
        while (true) {
            Holdings now = holdings;
            Settled batched = now.batch().entry(hash);
            BaseView base = now.base();
            if (batched != null) {
                return batched;
            }
            if (base == null) {
                throw new DamagedDataException("the base is not open", null);
            }
            if (base.tryRetain()) {
                try (base) {
                    return base.entry(hash);
                }
            }
        }
    }

    /** The caller must have a reference to any block that the change brings in. */
    private void change(UnaryOperator<Holdings> change) {
        Set<IndexedBlock> gone;
        synchronized (swap) {
            Holdings next = change.apply(holdings);
            gone = holdings.indexedBlocks();
            for (IndexedBlock block : next.indexedBlocks()) {
                if (!gone.remove(block) && !block.tryRetain()) {
                    throw new IllegalStateException("the index of block " + block.info() + " has been freed");
                }
            }
            holdings = next;
        }
        gone.forEach(IndexedBlock::close);
    }
}
