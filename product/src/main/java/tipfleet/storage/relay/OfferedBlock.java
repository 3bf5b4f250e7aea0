package tipfleet.storage.relay;

import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/** A block file, whole or still arriving, that this node offers to its sinks. It owns one reference to the file. */
final class OfferedBlock {
    final Hash block;
    final Hash digest;
    final ChunkDigests manifest;
    final ChunkFile file;
    final Offers<Connection> offers = new Offers<>();

    /** Whether it stays open while no sink wants it. */
    boolean pinned;

    OfferedBlock(Hash block, ChunkDigests manifest, ChunkFile file) {
        this.block = block;
        this.digest = manifest.root();
        this.manifest = manifest;
        this.file = file;
    }
}
