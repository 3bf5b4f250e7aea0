package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.store.StoredTransaction;

/**
 * Numbers the logs that were published without a {@code logIndex}. That counts all earlier logs of the block, and no block file has
 * the count, so it reads the earlier transactions. While it is asked about one block, in any order, it reads each of them once.
 */
public final class LogCounter {
    private final ChainView chain;
    private @Nullable BlockHeader block;

    /** For each transaction that has been reached, how many logs come before it. */
    private final List<Long> logsBefore = new ArrayList<>();

    public LogCounter(ChainView chain) {
        this.chain = chain;
    }

    /** How many logs its block has before this transaction. It takes nothing of the request's budgets, which must not depend on what is remembered here. */
    public long before(StoredTransaction stored) {
        if (!stored.block().equals(block)) {
            block = stored.block();
            logsBefore.clear();
            logsBefore.add(0L);
        }
        int counted = logsBefore.size() - 1;
        if (counted < stored.index()) {
            chain.snapshot().transactions(stored.block(), counted, stored.index() - counted, this::count);
        }
        return logsBefore.get(stored.index());
    }

    private boolean count(StoredTransaction earlier) {
        long logs = logsBefore.getLast();
        for (JsonSpan.Entries log =
                        TransactionMember.eachLog(earlier.transaction().ethereum());
                log.next(); ) {
            logs++;
        }
        return logsBefore.add(logs);
    }
}
