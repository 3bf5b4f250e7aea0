package tipfleet.store;

import tipfleet.blockfile.BlockFile;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.BlockInfo;

/**
 * A block that is not in the base yet, and so is searched through its own index. Only the holder of a reference may read
 * that: see {@link Indexes}.
 */
record IndexedBlock(BlockFile file, BlockIndex index, References references, Runnable onUnused)
        implements AutoCloseable {
    BlockInfo info() {
        return file.info();
    }

    boolean tryRetain() {
        return references.tryRetain();
    }

    /** Releases one reference. */
    @Override
    public void close() {
        if (references.release()) {
            onUnused.run();
        }
    }
}
