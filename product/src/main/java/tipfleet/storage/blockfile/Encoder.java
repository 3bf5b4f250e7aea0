package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/**
 * Writes one block in the {@link Layout} of a block file, a transaction at a time. The formats differ in their
 * transactions and indexes.
 */
abstract sealed class Encoder permits Format1Encoder, Format2Encoder {
    /** Positions are ints, and the file is built in one array. */
    private static final long LARGEST_FILE = Integer.MAX_VALUE - 1024;

    final BlockHeader header;

    /** Of each transaction, and of the end of the last. */
    final int[] positions;

    ByteBuffer out;
    FrameWriter frames;
    private int added;

    /** @param expectedBytes a guess at the file's size. Too low a guess costs a copy */
    Encoder(BlockHeader header, long expectedBytes) {
        this.header = header;
        positions = new int[header.transactionCount() + 1];
        out = ByteBuffer.allocate((int) Math.clamp(expectedBytes, transactionsStart(), LARGEST_FILE));
        frames = new FrameWriter(out.position(transactionsStart()), header.hash());
    }

    /** Writes the transaction's frame, and returns the position of its fields. */
    abstract int writeTransaction(int index, Transaction transaction);

    /** The payload of the {@code ethereum} frame. */
    abstract Bytes storedMember();

    /** Writes all that follows the {@code ethereum} frame, which is at that position. */
    abstract Layout writeIndexes(int ethereum);

    /** What comes before this is written last. */
    final int transactionsStart() {
        return Layout.FRAME_BYTES + PositionList.size(positions.length);
    }

    /** Writes the next transaction, and returns the position of its fields. */
    final int add(Transaction transaction) {
        positions[added] = frames.position();
        return writeTransaction(added++, transaction);
    }

    /** Completes the file of a block whose transactions have all been added. */
    final ByteBuffer finish() {
        positions[added] = frames.position();
        Bytes member = storedMember();
        reserve(FrameReader.OVERHEAD + member.length());
        frames.begin().put(member.array());
        Layout layout = writeIndexes(frames.end());

        out.flip();
        layout.write(frames.begin());
        frames.end();
        PositionList.write(frames, positions, 0, positions.length);
        return out.rewind();
    }

    /** Makes room for that much more, and for the indexes' fixed parts. It may replace {@link #out} and {@link #frames}. */
    final void reserve(long bytes) {
        long needed = out.position() + bytes + 1024;
        if (needed > LARGEST_FILE) {
            throw new InvalidBlockException("transactions", "the block's file would be over 2 GB");
        } else if (needed > out.capacity()) {
            out = ByteBuffer.allocate((int) Math.clamp(out.capacity() * 3L / 2, needed, LARGEST_FILE))
                    .put(out.flip());
            frames = new FrameWriter(out, header.hash());
        }
    }
}
