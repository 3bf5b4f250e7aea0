package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.SetupException;

/**
 * The first frame of a block file: its header, and the positions of its parts.
 *
 * <pre>
 * layout | position groups | transactions | ethereum | account order | accounts, history and transaction tables
 * </pre>
 *
 * The position groups come at a fixed place, so a transaction can be read without reading this frame.
 *
 * @param accountOrder for each entry of the account table, its place in the published list
 */
record Layout(BlockHeader header, int ethereum, int accountOrder, int accounts, int history, int transactions) {
    static final int FRAME_BYTES = Frames.OVERHEAD + 7 * Integer.BYTES + Fields.HEADER_BYTES;

    /** A group is a frame with the positions of this many transactions. One more position marks the end of the last. */
    static final int GROUP_POSITIONS = 64;

    static final int GROUP_BYTES = Frames.OVERHEAD + GROUP_POSITIONS * Integer.BYTES;

    /** "TFBF". */
    private static final int MAGIC = 0x54464246;

    private static final int VERSION = 1;

    static int groupPosition(int group) {
        return FRAME_BYTES + group * GROUP_BYTES;
    }

    static Layout read(ByteBuffer in) throws DamagedFileException {
        if (in.getInt() != MAGIC) {
            throw new DamagedFileException("it is not a block file");
        }
        int version = in.getInt();
        if (version != VERSION) {
            // Its checksum is good, so this is not damage, and the file must not be dropped.
            throw new SetupException(
                    "a block file has format " + version + ", and this release reads format " + VERSION);
        }
        return new Layout(Fields.getHeader(in), in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }

    void write(ByteBuffer out) {
        Fields.putHeader(out.putInt(MAGIC).putInt(VERSION), header);
        out.putInt(ethereum)
                .putInt(accountOrder)
                .putInt(accounts)
                .putInt(history)
                .putInt(transactions);
    }
}
