package tipfleet.storage.build;

import java.io.IOException;
import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.run.SegmentCutter;

/** The files of the settled blocks that are not sealed yet. */
public interface WindowBlocks extends SegmentCutter.Blocks {
    /** Uploads the block, whatever the archive holds, and reads it back. */
    void replace(BlockInfo block) throws IOException;

    /** Whether the archive lists the block's file. It reads none of it. */
    boolean isInArchive(BlockInfo block) throws IOException;

    /** Whether this replica has never had the block's file, and leaves its segment to others. */
    boolean isBorrowed(BlockInfo block);

    /** Uploads the bundles of a segment's {@code ethereum} members. */
    void archiveMembers(List<BlockInfo> finalBlocks) throws IOException;
}
