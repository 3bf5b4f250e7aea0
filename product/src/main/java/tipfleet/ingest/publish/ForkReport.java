package tipfleet.ingest.publish;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * The body of {@code POST /v1/ledger/fork}: the branch that begins with this block is to replace that head.
 *
 * @param current true if it is so even though the block has been the head before
 * @param turn if given, the report counts only until the next one on the head
 * @param newest given if the ledger is on that branch, whose end is not known. Queries are then refused if the head stays
 */
public record ForkReport(
        Hash head,
        Long height,
        Hash hash,
        Hash parent,
        @Nullable Boolean current,
        @Nullable String turn,
        @Nullable Newest newest) {
    public record Newest(Long height, Hash hash, Hash parent) {
        public boolean namesBlock() {
            return hash != null && parent != null && height != null && height >= 0;
        }

        public BlockHeader header() {
            return new BlockHeader(height, hash, parent, 0, 0);
        }
    }

    boolean isOfForkIn(@Nullable ForkReport other) {
        return other != null && head.equals(other.head) && hash.equals(other.hash);
    }

    public boolean namesBlock() {
        return head != null && new Newest(height, hash, parent).namesBlock();
    }
}
