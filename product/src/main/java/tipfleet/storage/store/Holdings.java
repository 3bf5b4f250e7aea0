package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;

/**
 * What a store has at one moment. It is replaced whole, so readers take no lock and never wait for the low-priority
 * thread that merges.
 *
 * @param origin the parent of the ledger's first block, or null until it is known
 * @param base null while the base cannot be opened
 */
record Holdings(@Nullable Hash origin, @Nullable BaseView base, Batch batch, Map<Hash, IndexedBlock> unsettled) {
    Holdings withOrigin(Hash hash) {
        return new Holdings(hash, base, batch, unsettled);
    }

    /** With no view the batch starts again, to be replayed from the log. */
    Holdings withBase(@Nullable BaseView view) {
        Batch left = view == null ? Batch.over(Progress.NONE) : batch.above(view.progress());
        return new Holdings(origin, view, left, unsettled);
    }

    Holdings withSettled(Settled entry, @Nullable IndexedBlock block) {
        return new Holdings(origin, base, batch.with(entry, block), unsettled)
                .without(entry.block().hash());
    }

    Holdings with(IndexedBlock block) {
        Map<Hash, IndexedBlock> more = new HashMap<>(unsettled);
        more.put(block.info().hash(), block);
        return new Holdings(origin, base, batch, more);
    }

    Holdings without(Hash block) {
        Map<Hash, IndexedBlock> fewer = new HashMap<>(unsettled);
        fewer.remove(block);
        return new Holdings(origin, base, batch, fewer);
    }

    Progress progress() {
        return batch.progress();
    }

    /** The store has one reference to each. */
    Set<IndexedBlock> indexedBlocks() {
        Set<IndexedBlock> blocks = Collections.newSetFromMap(new IdentityHashMap<>());
        blocks.addAll(unsettled.values());
        blocks.addAll(batch.finalBlocks());
        return blocks;
    }

    /** Parents before their children. */
    List<BlockInfo> unsettledBlocks() {
        return unsettled.values().stream()
                .map(IndexedBlock::info)
                .sorted(Comparator.comparingLong(BlockInfo::height).thenComparing(BlockInfo::hash))
                .toList();
    }

    /** The unsettled blocks from this one down to the settled ones, newest first; or null if it is not held. */
    @Nullable
    List<IndexedBlock> chain(Hash hash, BlockFiles files) {
        if (base == null || !base.isSound()) {
            return null;
        }
        Settled top = progress().top();
        Hash root = top == null ? origin : top.block().hash();
        List<IndexedBlock> chain = new ArrayList<>();
        for (Hash next = hash; !next.equals(root); next = chain.getLast().info().parent()) {
            IndexedBlock block = unsettled.get(next);
            if (block == null || files.isDamaged(next) || !isParent(block.info(), chain)) {
                return null;
            }
            chain.add(block);
        }
        return (top == null ? !chain.isEmpty() : isParent(top.block(), chain)) ? chain : null;
    }

    /** Heights must fall by one, which also ends a walk over blocks that name each other as parents. */
    private static boolean isParent(BlockInfo block, List<IndexedBlock> descendants) {
        return descendants.isEmpty() || descendants.getLast().info().height() == block.height() + 1;
    }
}
