package tipfleet.synthetic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.ledger.BlockHeader;
import tipfleet.ledger.Hash;

/** The accepted blocks that the fleet may still need again. The feed's limit on blocks ahead of the tip bounds them. */
final class KeptBlocks {
    private final Map<Hash, SyntheticBlock> blocks = new HashMap<>();
    private @Nullable Hash head;
    private @Nullable BlockHeader tip;

    void add(SyntheticBlock block) {
        head = block.header().hash();
        blocks.put(head, block);
        if (tip != null) {
            long deepestFork = tip.height() - Branches.MAX_DIG;
            blocks.values().removeIf(old -> old.header().height() < deepestFork);
        }
    }

    /** Returns whether the tip has moved. */
    boolean noteTip(Optional<BlockHeader> newest) {
        if (newest.isEmpty() || newest.get().equals(tip)) {
            return false;
        }
        tip = newest.get();
        return true;
    }

    /** The blocks on the head's chain that are not on the tip's, oldest first. */
    List<SyntheticBlock> notYetServed() {
        var served = new HashSet<>(chainOf(tip == null ? null : tip.hash()));
        return chainOf(head).stream().filter(block -> !served.contains(block)).toList();
    }

    private List<SyntheticBlock> chainOf(@Nullable Hash newest) {
        var chain = new ArrayList<SyntheticBlock>();
        for (var block = blocks.get(newest);
                block != null;
                block = blocks.get(block.header().parent())) {
            chain.add(block);
        }
        return chain.reversed();
    }
}
