package tipfleet.protocol.ledger;

import org.jspecify.annotations.Nullable;

/**
 * A transaction as it was published.
 *
 * @param to null when the transaction creates a contract
 * @param ethereum the optional {@code ethereum} member as canonical JSON, or empty; only JSON-RPC looks inside
 */
public record Transaction(
        Hash hash,
        Address from,
        @Nullable Address to,
        Amount value,
        Amount fee,
        long nonce,
        boolean succeeded,
        Bytes data,
        Bytes ethereum) {}
