package tipfleet.protocol.ledger;

/** What names a block and places it in the ledger. */
public record BlockHeader(long height, Hash hash, Hash parent, long time, int transactionCount) {
    @Override
    public String toString() {
        return height + ":" + hash.abbreviated();
    }
}
