package tipfleet.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Settled;
import tipfleet.ledger.Hash;

/**
 * What a store has at one moment. It is replaced whole, so readers take no lock and never wait for the low-priority
 * thread that merges.
 *
 * @param origin the parent of the ledger's first block, or null until it is known
 * @param base null while the base cannot be opened
 */
record Holdings(@Nullable Hash origin, @Nullable BaseView base, Map<Hash, IndexedBlock> unsettled) {
    Holdings withOrigin(Hash hash) {
        return new Holdings(hash, base, unsettled);
    }

    Holdings withBase(@Nullable BaseView view) {
        return new Holdings(origin, view, unsettled);
    }

    Holdings with(IndexedBlock block) {
        Map<Hash, IndexedBlock> more = new HashMap<>(unsettled);
        more.put(block.info().hash(), block);
        return new Holdings(origin, base, more);
    }

    Holdings without(Hash block) {
        Map<Hash, IndexedBlock> fewer = new HashMap<>(unsettled);
        fewer.remove(block);
        return new Holdings(origin, base, fewer);
    }

    Progress progress() {
        return base == null ? Progress.NONE : base.progress();
    }

    /** Parents before their children. */
    List<BlockInfo> unsettledBlocks() {
        return unsettled.values().stream()
                .map(IndexedBlock::info)
                .sorted(Comparator.comparingLong(BlockInfo::height).thenComparing(BlockInfo::hash))
                .toList();
    }

    /** The unsettled blocks from this one down to the base, newest first; or null if it is not held. */
    @Nullable
    List<IndexedBlock> chain(Hash hash, BlockFiles files) {
        if (base == null || !base.isSound()) {
            return null;
        }
        Settled top = base.progress().top();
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
