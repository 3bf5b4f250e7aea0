package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.SetupException;

/**
 * The first frame of a block file: its header, and the positions of its parts.
 *
 * <pre>
 * layout | positions | transactions | ethereum | account order | indexes | events, from format 3
 * </pre>
 *
 * The {@link PositionList} of the transactions comes at a fixed place, and frames and transactions describe themselves,
 * so a transaction of either format can be read without reading this frame.
 *
 * @param accountOrder for each state in the account table, its place in the published list
 * @param history the history table in format 1, and the busy accounts' lists in format 2
 */
record Layout(
        int version, BlockHeader header, int ethereum, int accountOrder, int accounts, int history, int transactions) {
    static final int FRAME_BYTES = FrameReader.OVERHEAD + 7 * Integer.BYTES + Fields.HEADER_BYTES;

    /** "TFBF". */
    private static final int MAGIC = 0x54464246;

    private static final int NEWEST_VERSION = 3;

    static Layout read(ByteBuffer in) throws DamagedFileException {
        if (in.getInt() != MAGIC) {
            throw new DamagedFileException("it is not a block file");
        }
        int version = in.getInt();
        if (version < 1 || version > NEWEST_VERSION) {
            // Its checksum is good, so this is not damage, and the file must not be dropped.
            throw new SetupException(
                    "a block file has format " + version + ", and this release reads formats up to " + NEWEST_VERSION);
        }
        return new Layout(
                version, Fields.getHeader(in), in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }

    void write(ByteBuffer out) {
        Fields.putHeader(out.putInt(MAGIC).putInt(version), header);
        out.putInt(ethereum)
                .putInt(accountOrder)
                .putInt(accounts)
                .putInt(history)
                .putInt(transactions);
    }
}
