package tipfleet.storage.store;

import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Transaction;

/** A transaction and its place on a snapshot's chain. */
public record StoredTransaction(BlockHeader block, int index, Transaction transaction) {}
