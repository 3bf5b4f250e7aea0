package tipfleet.ingest.publish;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;

/** What a feed tells a publisher of the blocks that the fleet holds. */
public final class LedgerLookUp {
    /** The block is null if the tip's branch has none of that height */
    public record Header(@Nullable BlockHeader block) {}

    /** The id as a recent block was published with it, or null */
    public record ChainName(@Nullable String chainId) {}

    private LedgerLookUp() {}
}
