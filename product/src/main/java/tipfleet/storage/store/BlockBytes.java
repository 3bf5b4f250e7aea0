package tipfleet.storage.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.OpenFiles;

/**
 * The descriptors through which block files are read.
 *
 * <p>Old blocks take turns in a few descriptors of their own. If they took turns in all of them, each channel would live
 * just long enough to be promoted, and only a full collection would free it.
 */
final class BlockBytes implements AutoCloseable {
    private static final int DESCRIPTORS_PER_OLD_ONE = 32;

    private final int recentHeights;
    private final OpenFiles<Hash> recent;
    private final OpenFiles<Hash> old;
    private final AtomicLong newestHeight = new AtomicLong();

    BlockBytes(StoreFolder folder, StoreSettings settings) {
        int oldFiles = Math.ceilDiv(settings.openFiles(), DESCRIPTORS_PER_OLD_ONE);
        recentHeights = settings.openFiles() - oldFiles;
        recent = new OpenFiles<>(folder::block, recentHeights);
        old = new OpenFiles<>(folder::block, oldFiles);
    }

    ByteSource of(BlockInfo block) {
        Hash hash = block.hash();
        long height = block.height();
        // Every loop reads the number, so it is written only when it changes.
        if (height > newestHeight.get()) {
            newestHeight.accumulateAndGet(height, Math::max);
        }
        return (position, into) ->
                (newestHeight.get() - height < recentHeights ? recent : old).read(hash, position, into);
    }

    void readAhead(Hash block, long position, long length) {
        recent.readAhead(block, position, length);
    }

    /** Call it after replacing or deleting the block's file. */
    void forget(Hash block) throws IOException {
        recent.forget(block);
        old.forget(block);
    }

    @Override
    public void close() throws IOException {
        recent.close();
        old.close();
    }
}
