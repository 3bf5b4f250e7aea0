package tipfleet.serving.rpc;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.api.ResultPart;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.store.StoredTransaction;

/**
 * Writes the items that one block's transactions give. A client cannot ask for less than a block, so when such a call has
 * the request to itself, it has no limit of size and is sent in {@link ResultPart}s.
 *
 * <p>A later part runs the same call again. When that comes to its scan, all that it has written is dropped, since the
 * client has it, and the scan starts at the part's transaction.
 */
final class BlockScan {
    /** Later parts are smaller than a whole answer may be, so that a slow client holds little. */
    private static final int LATER_PART_BYTES = 4 << 20;

    private final ChainView chain;
    private final ResultBuffer results;
    private final boolean inParts;
    private final @Nullable ResultPart resumed;

    BlockScan(ChainView chain, ResultBuffer results, boolean inParts, @Nullable ResultPart resumed) {
        this.chain = chain;
        this.results = results;
        this.inParts = inParts;
        this.resumed = resumed;
    }

    /** Scans those transactions of the only block of a call, and may change the set. No transaction gives less than {@code leastBytes}. */
    void run(BlockHeader block, BitSet indexes, int leastBytes, Consumer<StoredTransaction> items) {
        if (!inParts) {
            // Spares the work of writing megabytes that are sure to be taken back.
            results.requireRoom((long) block.transactionCount() * leastBytes);
            chain.forEachTransaction(block, indexes, items);
            return;
        }
        if (resumed != null) {
            results.json.truncate(0);
            indexes.clear(0, resumed.firstIndex());
        }
        int start = results.json.length();
        int partBytes = resumed == null ? ResultBuffer.MAX_BYTES : LATER_PART_BYTES;
        chain.forEachTransactionUncounted(block, indexes, stored -> {
            // A part ends only after an item, so the next may begin with a comma.
            if (results.json.length() - start >= partBytes) {
                throw new ResultPart.Ended(new ResultPart(BlockName.of(block), stored.index()));
            }
            results.allowOneLargeTransaction();
            items.accept(stored);
        });
    }
}
