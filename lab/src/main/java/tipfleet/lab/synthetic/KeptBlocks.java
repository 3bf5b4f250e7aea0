package tipfleet.lab.synthetic;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The accepted blocks that the fleet may still need again. The feed's limit on blocks ahead of the tip bounds them. */
final class KeptBlocks {
    private final Map<Hash, SyntheticBlock> blocks = new LinkedHashMap<>();
    private @Nullable Hash head;
    private @Nullable BlockHeader tip;

    void add(SyntheticBlock block) {
        head = block.staged() ? head : block.header().hash();
        blocks.put(block.header().hash(), block);
        if (tip != null) {
            long deepestFork = tip.height() - Branches.MAX_DIG;
            blocks.values().removeIf(old -> old.header().height() < deepestFork);
        }
    }

    void noteTip(Optional<BlockHeader> newest) {
        tip = newest.orElse(tip);
    }

    @Nullable
    Hash head() {
        return head;
    }

    /** The blocks from that place in the order of publishing. */
    List<SyntheticBlock> from(int sequence) {
        return blocks.values().stream()
                .filter(block -> block.sequence() >= sequence)
                .toList();
    }

    /** Also true while there is no block at all. */
    boolean headIsTip() {
        return head == null || (tip != null && head.equals(tip.hash()));
    }

    List<SyntheticBlock> find(List<Hash> hashes) {
        return hashes.stream().filter(blocks::containsKey).map(blocks::get).toList();
    }
}
