package tipfleet.ingest.publish;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * The body of {@code POST /v1/ledger/fork}: the branch that begins with this block is to replace that head.
 *
 * @param current true if it is so even though the block has been the head before
 */
public record ForkReport(
        Hash head,
        Long height,
        Hash hash,
        Hash parent,
        @Nullable Boolean current) {
    public boolean namesBlock() {
        return head != null && hash != null && parent != null && height != null && height >= 0;
    }
}
