package tipfleet.protocol.chain;

/**
 * A block of another branch that was posted as the head, and that the chain has not taken.
 *
 * @param headMovedAt that of the chain at the time
 */
public record ForkOffer(BlockInfo block, long headMovedAt) {}
