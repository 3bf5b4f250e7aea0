package tipfleet.serving.query;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.AssetTransfer;

/**
 * What a block's successful transactions paid and transferred to or from some accounts, from that index on and as far as one part of an
 * answer goes.
 */
public record PaymentsRead(BlockId block, AccountSet accounts, int firstIndex) implements Read<PaymentsRead.Part> {
    /** One of the transaction's transfers, or with no position, its own value. */
    public record Payment(
            Hash transaction, int index, @Nullable Integer position, AssetTransfer transfer) {}

    /** The next part begins at {@code endIndex}, unless this one {@link #endsBlock}. */
    public record Part(BlockHeader block, List<Payment> items, int endIndex) {
        public boolean endsBlock() {
            return endIndex == block.transactionCount();
        }
    }

    @Override
    public Lookup<Part> run(ChainView chain) {
        PaymentSearch search = new PaymentSearch(chain, accounts);
        return chain.block(block)
                .map(header -> firstIndex == 0 ? search.inBlock(header) : search.inBlock(header, firstIndex));
    }

    @Override
    public String label() {
        return "payments";
    }

    @Override
    public CostClass cost() {
        return accounts.size() <= AccountSet.MOST_WATCHED ? CostClass.PAGE : CostClass.SCAN;
    }
}
