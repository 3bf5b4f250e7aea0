package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * A transaction's frame in a block file, checked against its checksum but not decoded. Its {@link #position} and {@link
 * #frameBytes} make a pointer: that range of the file is all that {@link #ofFrame} needs.
 */
public final class EncodedTransaction {
    /** Enough for most transactions to take one read. */
    private static final int USUAL_FRAME_BYTES = 512;

    private final int position;
    private final int frameBytes;
    private final int index;
    private final ByteBuffer bytes;

    /** Receives transactions in block order. */
    @FunctionalInterface
    public interface Visitor {
        /** Returns whether it wants more. */
        boolean visit(EncodedTransaction transaction) throws IOException;
    }

    EncodedTransaction(int position, ByteBuffer payload) {
        this.position = position;
        this.frameBytes = FrameReader.frameBytes(payload);
        this.index = (int) Fields.getVarint(payload, "index");
        this.bytes = payload;
    }

    static EncodedTransaction read(FrameReader frames, int position) throws IOException {
        return new EncodedTransaction(position, frames.read(position, USUAL_FRAME_BYTES));
    }

    /** Checks the bytes that were read from that position of that block's file, in either format. */
    public static EncodedTransaction ofFrame(Hash block, int position, byte[] frame) throws DamagedFileException {
        return new EncodedTransaction(
                position, FrameReader.payload(ByteBuffer.wrap(frame), FrameReader.salt(block), position));
    }

    /** Its place in the block's list. */
    public int index() {
        return index;
    }

    public int position() {
        return position;
    }

    public int frameBytes() {
        return frameBytes;
    }

    /** A fresh view of what {@link Fields#getTransaction} reads. It must not be changed. */
    public ByteBuffer bytes() {
        return bytes.slice();
    }

    /** Where {@link #bytes} begin in the file. */
    public int bytesPosition() {
        return position + bytes.position();
    }

    public Hash hash() {
        return Fields.getHash(bytes());
    }

    /** See {@link Transaction#parties()}. */
    public List<Address> parties() {
        return Fields.getParties(bytes());
    }

    public Transaction decode() {
        return Fields.getTransaction(bytes());
    }
}
