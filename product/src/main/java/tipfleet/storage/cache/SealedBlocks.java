package tipfleet.storage.cache;

import java.io.IOException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.run.SegmentCutter;

/** The files of sealed blocks that are still on this disk. They share the cache's room with the runs. Others are read in the archive. */
public interface SealedBlocks extends SegmentCutter.Blocks {
    /** The final block at a sealed height, whether or not its file is here. */
    BlockInfo at(long height) throws IOException;

    /** The heights whose files are on this disk. */
    LongStream cachedHeights();

    /** Whether the archive lists the block's file. It reads none of it. */
    boolean isArchived(BlockInfo block) throws IOException;

    /** Reads the archive's copy of a sealed block, and replaces a bad one with this disk's. */
    CopyHealth checkArchived(BlockInfo block) throws IOException;

    /** A block at whose copy in the archive a read has failed since the last call, if there is one. */
    @Nullable
    BlockInfo takeSuspect();
}
