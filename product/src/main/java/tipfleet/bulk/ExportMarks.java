package tipfleet.bulk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.StartingState;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockjson.BlockJson;

/** Marks the starting states in an exported chain, so that an import of it gives the same balances. */
public final class ExportMarks {
    private static final int FILTER_BITS = 1 << 27;

    private final long firstStateFrom;
    private final List<StartingState> later = new ArrayList<>();

    /** A bit for each account that has been listed. Two that share one cost at most a needless mark. */
    private final BitSet listed = new BitSet();

    private long count;

    public ExportMarks(Chain chain) {
        long own = chain.tip() == null ? 0 : chain.tip().finality().stateFrom();
        firstStateFrom = chain.past() == null ? own : chain.past().stateFrom();
        if (chain.past() != null) {
            chain.past().states().stream().skip(1).forEach(later::add);
            later.add(new StartingState(chain.past().ownFirstHeight(), own));
        }
    }

    public boolean hasStateInParts() {
        return firstStateFrom != 0 || later.stream().anyMatch(state -> state.stateFrom() != 0);
    }

    /**
     * Takes the blocks in order. A later state needs no mark if its one block reads like any other, which keeps the binary form and {@code
     * publish} open.
     */
    public BlockJson.Exported mark(Block block) {
        boolean isFirst = count++ == 0;
        block.accounts().forEach(account -> listed.set(bit(account.address())));
        return later.stream()
                .filter(state -> state.height() == block.height() && (hasStateInParts() || mayHaveEmptied(block)))
                .map(state -> new BlockJson.Exported(block, state.stateFrom(), null, true))
                .findFirst()
                .orElse(new BlockJson.Exported(block, isFirst ? firstStateFrom : 0, null));
    }

    private boolean mayHaveEmptied(Block state) {
        return new UnlistedAccounts(state).all().stream().anyMatch(address -> listed.get(bit(address)));
    }

    private static int bit(Address address) {
        return Math.floorMod(address.hashCode(), FILTER_BITS);
    }
}
