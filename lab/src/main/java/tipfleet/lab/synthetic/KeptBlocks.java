package tipfleet.lab.synthetic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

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

    void noteTip(Optional<BlockHeader> newest) {
        tip = newest.orElse(tip);
    }

    /** Also true while there is no block at all. */
    boolean headIsTip() {
        return head == null || (tip != null && head.equals(tip.hash()));
    }

    List<SyntheticBlock> find(List<Hash> hashes) {
        return hashes.stream().filter(blocks::containsKey).map(blocks::get).toList();
    }
}
