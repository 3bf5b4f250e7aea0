package tipfleet.ingest.reader;

import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The headers of a node's chain. */
public interface NodeHeaders {
    BlockHeader header(long height) throws InterruptedException;

    BlockHeader header(Hash hash) throws InterruptedException;
}
