package tipfleet.ingest.follow;

import tipfleet.protocol.ledger.Block;

/** A block that is read only if it turns out to be needed, since reading one is dear. */
interface BlockSource {
    Block read() throws InterruptedException;
}
