package tipfleet.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import tipfleet.blockfile.ByteSource;
import tipfleet.chain.BlockInfo;
import tipfleet.ledger.Hash;

/** Chooses how each read reaches its block file: small reads of the newest blocks by mapping, others by descriptor. */
final class BlockBytes implements AutoCloseable {
    /** A longer read is part of a scan, and gains from the kernel's read-ahead. */
    private static final int LONGEST_MAPPED_READ = 16 * 1024;

    private final int mappedHeights;
    private final OpenFiles mappings;
    private final OpenFiles descriptors;
    private final AtomicLong newestHeight = new AtomicLong();

    BlockBytes(StoreFolder folder, StoreSettings settings) {
        mappedHeights = settings.mappedHeights();
        // Forks put more than one block at some heights.
        mappings = new OpenFiles(block -> new MappedFile(folder.block(block)), mappedHeights + mappedHeights / 2);
        descriptors = new OpenFiles(block -> OpenFile.channel(folder.block(block)), settings.openFiles());
    }

    ByteSource of(BlockInfo block) {
        Hash hash = block.hash();
        long height = block.height();
        newestHeight.accumulateAndGet(height, Math::max);
        return (position, into) -> {
            boolean mapped = newestHeight.get() - height < mappedHeights && into.length <= LONGEST_MAPPED_READ;
            (mapped ? mappings : descriptors).read(hash, position, into);
        };
    }

    /** Call it after replacing or deleting the block's file. */
    void forget(Hash block) throws IOException {
        mappings.forget(block);
        descriptors.forget(block);
    }

    @Override
    public void close() throws IOException {
        mappings.close();
        descriptors.close();
    }
}
