package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.List;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** Writes one block in the {@link Layout} of a block file. The formats differ in their transactions and indexes. */
abstract sealed class Encoder permits Format1Encoder, Format2Encoder {
    /** Positions are ints, and the file is built in one array. */
    private static final long LARGEST_FILE = Integer.MAX_VALUE - 1024;

    final Block block;
    final List<Transaction> transactions;
    final ByteBuffer out;
    final FrameWriter frames;

    /** Of each transaction, and of the end of the last. */
    final int[] positions;

    /** The bound must cover the transactions' frames and positions, and the indexes apart from their fixed parts. */
    Encoder(Block block, long sizeBound) {
        long bytes = sizeBound
                + 1024
                + BlockMember.LARGEST_OVERHEAD
                + block.ethereum().length();
        if (bytes > LARGEST_FILE) {
            throw new InvalidBlockException("transactions", "the block's file would be over 2 GB");
        }
        this.block = block;
        transactions = block.transactions();
        out = ByteBuffer.allocate((int) bytes);
        frames = new FrameWriter(out, block.hash());
        positions = new int[transactions.size() + 1];
    }

    /** Writes the frame of the transaction with that index, and returns its position. */
    abstract int writeTransaction(int index);

    /** The payload of the {@code ethereum} frame. */
    abstract Bytes storedMember();

    /** Writes all that follows the {@code ethereum} frame, which is at that position. */
    abstract Layout writeIndexes(int ethereum);

    final ByteBuffer encode() {
        out.position(Layout.FRAME_BYTES + PositionList.size(positions.length));
        for (int i = 0; i < transactions.size(); i++) {
            positions[i] = writeTransaction(i);
        }
        positions[transactions.size()] = frames.position();
        frames.begin().put(storedMember().array());
        Layout layout = writeIndexes(frames.end());

        out.flip();
        layout.write(frames.begin());
        frames.end();
        PositionList.write(frames, positions, 0, positions.length);
        return out.rewind();
    }
}
