package tipfleet.ingest.publish;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * The body of {@code GET /v1/ledger}: what a publisher needs to carry on where the fleet is.
 *
 * @param finalHeight no fork replaces a block at or below it
 * @param blocks the newest final block, if there is one, and then every block that is not settled, oldest first
 * @param missing the blocks between the tip and the head whose bytes the feed has lost, oldest first
 */
public record LedgerView(
        @Nullable BlockHeader head,
        @Nullable BlockHeader tip,
        long finalHeight,
        List<BlockHeader> blocks,
        List<Hash> missing) {}
