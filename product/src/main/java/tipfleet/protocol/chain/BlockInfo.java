package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** What the feed registers: a block's header, and the size and content digest of its block file. */
public record BlockInfo(BlockHeader header, long sizeBytes, Hash digest) {
    public Hash hash() {
        return header.hash();
    }

    public Hash parent() {
        return header.parent();
    }

    public long height() {
        return header.height();
    }

    /** The default hashes through nested records, which took most of the time spent planning imports. */
    @Override
    public int hashCode() {
        return Long.hashCode(digest.w0());
    }

    @Override
    public String toString() {
        return header.toString();
    }
}
