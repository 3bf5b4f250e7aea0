package tipfleet.storage.store;

import java.io.IOException;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.history.SharedHistory;

/**
 * Keeps sealed blocks out of the page cache of a fleet that shares its history. Its runs have whole transactions, so queries
 * seldom read those files. But the kernel has just seen them read by the cutter, and would keep them in place of balances.
 */
record SealedPages(SharedHistory history, SealedFile sealed, BlockFiles files) {
    /** Does nothing to a block of the window. */
    void release(BlockInfo block) throws IOException {
        if (history.duties().isShared()
                && block.height() <= sealed.get().catalog().topHeight()) {
            files.dropFromMemory(block);
        }
    }
}
