package tipfleet.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.storage.blockjson.StateMarks;

/** In a file of binary blocks, the frame that comes before each block that has {@link StateMarks}. */
public final class MarksFrame {
    /** "TFPS". */
    static final int MAGIC = 0x54465053;

    private static final int VERSION = 2;
    private static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 2;

    /** It lacks the last byte, since release 0.8.0 wrote no frame before a plain block. */
    private static final int FIRST_VERSION = 1;

    private MarksFrame() {}

    /** With its length; nothing for a block without marks. */
    public static byte[] of(StateMarks marks) {
        return marks.equals(StateMarks.NONE)
                ? new byte[0]
                : ByteBuffer.allocate(Integer.BYTES + BYTES)
                        .putInt(BYTES)
                        .putInt(MAGIC)
                        .putInt(VERSION)
                        .putLong(marks.part())
                        .putLong(marks.stateFrom())
                        .put((byte) (marks.assumed() ? 1 : 0))
                        .put((byte) (marks.begins() ? 1 : 0))
                        .array();
    }

    static boolean isOne(byte[] frame) {
        return frame.length >= Integer.BYTES && ByteBuffer.wrap(frame).getInt() == MAGIC;
    }

    static StateMarks parse(byte[] frame) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(frame).position(Integer.BYTES);
        int version = frame.length == BYTES - 1 ? FIRST_VERSION : VERSION;
        if (frame.length < BYTES - 1 || frame.length > BYTES || fields.getInt() != version) {
            throw new IOException("its marks are damaged, or of a newer release");
        }
        long part = fields.getLong();
        long stateFrom = fields.getLong();
        if (part < 0 || stateFrom < 0) {
            throw new IOException("its marks have a negative number");
        }
        boolean assumed = fields.get() != 0;
        boolean begins = version == FIRST_VERSION ? part == 0 : fields.get() != 0;
        return new StateMarks(begins, stateFrom, part, assumed, true);
    }
}
