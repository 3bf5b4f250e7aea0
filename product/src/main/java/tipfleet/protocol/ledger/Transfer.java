package tipfleet.protocol.ledger;

import org.jspecify.annotations.Nullable;

/**
 * A movement of value inside a transaction.
 *
 * @param asset the token's contract, or null for a payment in the ledger's own coin that a contract made
 */
public record Transfer(@Nullable Address asset, Address from, Address to, Amount value) {}
