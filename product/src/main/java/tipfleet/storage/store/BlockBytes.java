package tipfleet.storage.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.Prefetcher;

/**
 * Chooses how each read reaches its block file: small reads of the newest blocks by mapping, others by descriptor.
 *
 * <p>Old blocks take turns in a few descriptors of their own. If they took turns in all of them, each channel would live
 * just long enough to be promoted, and only a full collection would free it.
 */
final class BlockBytes implements AutoCloseable {
    /** A longer read is part of a scan, and gains from the kernel's read-ahead. */
    private static final int LONGEST_MAPPED_READ = 16 * 1024;

    private static final int DESCRIPTORS_PER_OLD_ONE = 32;

    private final int mappedHeights;
    private final int recentHeights;
    private final OpenFiles mappings;
    private final OpenFiles recent;
    private final OpenFiles old;
    private final AtomicLong newestHeight = new AtomicLong();

    BlockBytes(StoreFolder folder, StoreSettings settings) {
        mappedHeights = settings.mappedHeights();
        // Forks put more than one block at some heights.
        mappings = new OpenFiles(block -> OpenFile.mapping(folder.block(block)), mappedHeights + mappedHeights / 2);
        int oldFiles = Math.ceilDiv(settings.openFiles(), DESCRIPTORS_PER_OLD_ONE);
        recentHeights = settings.openFiles() - oldFiles;
        OpenFiles.Opener channels = block -> OpenFile.channel(folder.block(block));
        recent = new OpenFiles(channels, recentHeights);
        old = new OpenFiles(channels, oldFiles);
    }

    ByteSource of(BlockInfo block) {
        Hash hash = block.hash();
        long height = block.height();
        newestHeight.accumulateAndGet(height, Math::max);
        return new ByteSource() {
            @Override
            public void read(long position, byte[] into) throws IOException {
                filesFor(newestHeight.get() - height, into.length).read(hash, position, into);
            }

            @Override
            public void prefetch(long position, int length, Prefetcher ahead) {
                mappings.prefetch(hash, position, length, ahead);
            }
        };
    }

    /** Call it after replacing or deleting the block's file. */
    void forget(Hash block) throws IOException {
        mappings.forget(block);
        recent.forget(block);
        old.forget(block);
    }

    @Override
    public void close() throws IOException {
        mappings.close();
        recent.close();
        old.close();
    }

    private OpenFiles filesFor(long depth, int readBytes) {
        if (depth < mappedHeights && readBytes <= LONGEST_MAPPED_READ) {
            return mappings;
        }
        return depth < recentHeights ? recent : old;
    }
}
