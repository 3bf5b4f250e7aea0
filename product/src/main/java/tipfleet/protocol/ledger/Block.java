package tipfleet.protocol.ledger;

import java.util.List;

/**
 * A block as it was published.
 *
 * @param accounts the state, after this block, of every account that it changed
 * @param ethereum the optional {@code ethereum} member as canonical JSON, or empty; only JSON-RPC looks inside
 */
public record Block(
        long height,
        Hash hash,
        Hash parent,
        long time,
        List<Transaction> transactions,
        List<Account> accounts,
        Bytes ethereum) {
    public BlockHeader header() {
        return new BlockHeader(height, hash, parent, time, transactions.size());
    }
}
