package tipfleet.store;

import tipfleet.ledger.BlockHeader;
import tipfleet.ledger.Transaction;

/** A transaction and its place on a snapshot's chain. */
public record StoredTransaction(BlockHeader block, int index, Transaction transaction) {}
