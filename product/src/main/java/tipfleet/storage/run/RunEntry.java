package tipfleet.storage.run;

import tipfleet.protocol.ledger.Bytes;

/**
 * An entry that a search found.
 *
 * @param index a transaction's place in its block, or {@link #MORE}; 0 for other kinds
 */
public record RunEntry(long height, int index, Bytes value) {
    /** In a history, stands for the account's remaining transactions in that block, which the block's own index lists. */
    public static final int MORE = -1;
}
