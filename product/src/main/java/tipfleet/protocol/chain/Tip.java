package tipfleet.protocol.chain;

/**
 * The block that every answer comes from.
 *
 * @param epoch rises by one with each new tip
 * @param finalHeight only a rewind replaces a block at or below this height; it may lie below the first block. A block that
 *     is the tip again may have a higher one, so no answer may depend on it
 * @param finality the ledger's own marks as of the block, but with no lower a finalized one than any earlier tip had
 */
public record Tip(long epoch, BlockInfo block, long finalHeight, Finality finality) {
    public Tip {
        finality = Finality.orNone(finality);
    }

    public Tip(long epoch, BlockInfo block, long finalHeight) {
        this(epoch, block, finalHeight, Finality.NONE);
    }
}
