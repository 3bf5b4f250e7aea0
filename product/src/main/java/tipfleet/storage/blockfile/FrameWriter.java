package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Hash;

/** Builds, in memory, the frames that a {@link FrameReader} reads. */
final class FrameWriter {
    private final ByteBuffer out;
    private final long salt;
    private int start;

    FrameWriter(ByteBuffer out, Hash block) {
        this.out = out;
        this.salt = FrameReader.salt(block);
    }

    long salt() {
        return salt;
    }

    /** Where the next frame will start. */
    int position() {
        return out.position();
    }

    /** Starts a frame with a long length, and returns the buffer to put its payload in. */
    ByteBuffer begin() {
        start = out.position();
        return out.putInt(0);
    }

    /** The same for a payload of a known size, with a short length if that can hold it. */
    ByteBuffer begin(int payloadBytes) {
        if (payloadBytes >= FrameReader.SHORT) {
            return begin();
        }
        start = out.position();
        return out.putShort((short) (FrameReader.SHORT + payloadBytes));
    }

    /** Ends the frame, and returns its position. */
    int end() {
        int length = out.position() - start;
        if (out.get(start) >= 0) {
            out.putInt(start, length - Integer.BYTES);
        }
        out.putInt(FrameReader.checksum(out.array(), out.arrayOffset() + start, length, salt, start));
        return start;
    }
}
