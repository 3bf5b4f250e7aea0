package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Hash;

/** Builds a block file's {@link Frames} in memory. */
final class FrameWriter {
    private final ByteBuffer out;
    private final long salt;
    private int start;

    FrameWriter(ByteBuffer out, Hash block) {
        this.out = out;
        this.salt = Key.fingerprint(block);
    }

    /** Where the next frame will start. */
    int position() {
        return out.position();
    }

    /** Starts a frame, and returns the buffer to put its payload in. */
    ByteBuffer begin() {
        start = out.position();
        return out.putInt(0);
    }

    /** Ends the frame, and returns its position. */
    int end() {
        int length = out.position() - start - Integer.BYTES;
        out.putInt(start, length).putInt(Frames.checksum(out.array(), out.arrayOffset() + start, length, salt, start));
        return start;
    }
}
