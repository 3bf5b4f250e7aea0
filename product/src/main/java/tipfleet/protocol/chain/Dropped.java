package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.Hash;

/**
 * A block that was never served, and never can be, since its fork point has fallen below the final height.
 *
 * @param spent false if it was only staged
 */
public record Dropped(Hash hash, boolean spent) {}
