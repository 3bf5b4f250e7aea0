package tipfleet.ingest.publish;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * The body of {@code POST /v1/ledger/fork}: the branch that begins with this block is to replace that head.
 *
 * @param current true if it is so even though the block has been the head before
 * @param turn if given, the report counts only until the next one on the head
 */
public record ForkReport(
        Hash head,
        Long height,
        Hash hash,
        Hash parent,
        @Nullable Boolean current,
        @Nullable String turn) {
    ForkReport inTurn(@Nullable String present) {
        return new ForkReport(head, height, hash, parent, current, present);
    }

    public boolean namesBlock() {
        return head != null && hash != null && parent != null && height != null && height >= 0;
    }
}
