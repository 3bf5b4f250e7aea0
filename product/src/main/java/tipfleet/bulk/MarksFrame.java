package tipfleet.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.storage.blockjson.StateMarks;

/** In a file of binary blocks, the frame that comes before each block that has {@link StateMarks}. */
public final class MarksFrame {
    /** "TFPS". */
    static final int MAGIC = 0x54465053;

    private static final int VERSION = 1;
    private static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 1;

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
                        .array();
    }

    static boolean isOne(byte[] frame) {
        return frame.length >= Integer.BYTES && ByteBuffer.wrap(frame).getInt() == MAGIC;
    }

    static StateMarks parse(byte[] frame) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(frame).position(Integer.BYTES);
        if (frame.length != BYTES || fields.getInt() != VERSION) {
            throw new IOException("its marks are damaged, or of a newer release");
        }
        long part = fields.getLong();
        long stateFrom = fields.getLong();
        if (part < 0 || stateFrom < 0) {
            throw new IOException("its marks have a negative number");
        }
        return new StateMarks(part == 0, stateFrom, part, fields.get() != 0);
    }
}
