package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.index.BlockBytesIndex;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** A history host's answers to reads of its block files, which travel as searches of {@link BlockBytesIndex}. Any thread may use it. */
final class HostedBlocks {
    /** Enough for a full-size block's largest index. */
    private static final int LONGEST_READ_BYTES = 4 << 20;

    private HostedBlocks() {}

    /** Answers a peer's read from this disk. One of no bytes says that the peer has met damage in the file. */
    static Findings answer(Search search, HeightIndex heights, BlockFiles files, Scrubber scrubber) {
        ByteBuffer key = ByteBuffer.wrap(search.key().bytes().array());
        Hash digest = Hash.read(key);
        long position = key.getLong();
        int length = key.getInt();
        BlockInfo block = heights.at(search.range().top());
        if (block == null || !block.digest().equals(digest) || !files.isLocal(block) || length > LONGEST_READ_BYTES) {
            return Findings.none(search);
        } else if (length == 0) {
            scrubber.suspect(block);
        }
        byte[] bytes = new byte[length];
        try {
            files.bytes(block).read(Objects.checkFromIndexSize(position, length, block.sizeBytes()), bytes);
            return new Findings(List.of(new RunEntry(block.height(), 0, Bytes.wrap(bytes))), -1);
        } catch (IOException e) {
            files.noteFailure(block, e);
            return Findings.none(search);
        }
    }
}
