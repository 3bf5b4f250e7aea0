package tipfleet.store;

import tipfleet.blockfile.BlockFile;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.BlockInfo;

/** A block that is not in the base yet, and so is searched through its own index. */
record IndexedBlock(BlockFile file, BlockIndex index) {
    BlockInfo info() {
        return file.info();
    }
}
