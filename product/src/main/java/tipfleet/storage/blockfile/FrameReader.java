package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ReadMeter;

/**
 * Reads a block file's frames: {@code length, payload, checksum}. The length has two bytes if its top bit is set, and
 * four if not.
 *
 * <p>Every read copies a frame to the heap and checks the copy, so no later change to the file can reach an answer. The
 * checksum is bound to the block and the position, so good bytes in the wrong place fail it too.
 */
final class FrameReader {
    /** The length and checksum of a frame with a long length. */
    static final int OVERHEAD = 2 * Integer.BYTES;

    /** Marks a short length, and is one more than the largest. */
    static final int SHORT = 0x8000;

    private static final int SMALLEST_FRAME = Short.BYTES + Integer.BYTES;
    private static final int SPAN_BYTES = 64 * 1024;

    private final ByteSource source;
    private final long fileBytes;
    private final long salt;

    FrameReader(ByteSource source, Hash block, long fileBytes) {
        this.source = source;
        this.fileBytes = fileBytes;
        this.salt = salt(block);
    }

    @FunctionalInterface
    interface Visitor {
        /** Returns whether it wants more. */
        boolean visit(int position, ByteBuffer payload) throws IOException;
    }

    static long salt(Hash block) {
        return Key.fingerprint(block);
    }

    /** The checksum of a frame's length and payload, which start at {@code start} here and {@code position} there. */
    static int checksum(byte[] bytes, int start, int length, long salt, int position) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) (crc.getValue() ^ Murmur.fold(salt, position));
    }

    /**
     * Checks the frame that starts at index 0 of the buffer, and narrows the buffer to its payload.
     *
     * @param position the frame's place in the file
     */
    static ByteBuffer payload(ByteBuffer frame, long salt, int position) throws DamagedFileException {
        if (!startsWithWholeFrame(frame)) {
            throw damaged(position);
        }
        int end = (int) claimedBytes(frame) - Integer.BYTES;
        if (frame.getInt(end) != checksum(frame.array(), frame.arrayOffset(), end, salt, position)) {
            throw damaged(position);
        }
        return frame.limit(end).position(frame.get(0) < 0 ? Short.BYTES : Integer.BYTES);
    }

    /** The size of the whole frame around a payload that this class gave. */
    static int frameBytes(ByteBuffer payload) {
        return payload.limit() + Integer.BYTES;
    }

    long salt() {
        return salt;
    }

    /** The payload of one frame. It takes a second read if the frame is larger than expected. */
    ByteBuffer read(int position, int expectedBytes) throws IOException {
        return payload(atLeastOneFrame(position, expectedBytes), salt, position);
    }

    /** Visits the frames that fill a range, a bounded span at a time, for as long as the visitor wants more. */
    void scan(int from, int to, Visitor visitor) throws IOException {
        for (int position = from; position < to; ) {
            ByteBuffer span = atLeastOneFrame(position, Math.min(SPAN_BYTES, to - position));
            do {
                ByteBuffer payload = payload(span.slice(), salt, position);
                int frameBytes = frameBytes(payload);
                if (!visitor.visit(position, payload)) {
                    return;
                }
                span.position(span.position() + frameBytes);
                position += frameBytes;
            } while (startsWithWholeFrame(span));
        }
    }

    /** Like {@link #scan}, but reads into the caller's buffer, and shows each payload between its position and limit. */
    @SuppressWarnings("ByteBufferBackingArray") // Its buffers are whole arrays.
    void scanInPlace(int from, int to, ByteBuffer buffer, Visitor visitor) throws IOException {
        for (int position = from; position < to; ) {
            ByteBuffer span = buffer.clear();
            boolean fits = position >= 0 && fileBytes - position >= buffer.capacity();
            if (fits) {
                source.read(position, buffer.array());
            }
            if (!fits || !startsWithWholeFrame(span)) {
                span = atLeastOneFrame(position, Math.min(buffer.capacity(), to - position));
            }
            do {
                int start = span.position();
                int end = startsWithWholeFrame(span) ? start + (int) claimedBytes(span) - Integer.BYTES : -1;
                if (end < 0 || span.getInt(end) != checksum(span.array(), start, end - start, salt, position)) {
                    throw damaged(position);
                }
                span.position(start + (span.get(start) < 0 ? Short.BYTES : Integer.BYTES))
                        .limit(end);
                if (!visitor.visit(position, span)) {
                    return;
                }
                span.clear().position(end + Integer.BYTES);
                position += span.position() - start;
            } while (position < to && startsWithWholeFrame(span));
        }
    }

    private ByteBuffer atLeastOneFrame(int position, int expectedBytes) throws IOException {
        ByteBuffer bytes = span(position, Math.max(SMALLEST_FRAME, Math.min(fileBytes - position, expectedBytes)));
        return startsWithWholeFrame(bytes) ? bytes : span(position, claimedBytes(bytes));
    }

    /** Unchecked bytes. */
    private ByteBuffer span(int position, long length) throws IOException {
        if (position < 0 || position + length > fileBytes) {
            throw damaged(position);
        }
        ReadMeter.charge(length);
        byte[] bytes = new byte[(int) length];
        source.read(position, bytes);
        return ByteBuffer.wrap(bytes);
    }

    private static boolean startsWithWholeFrame(ByteBuffer bytes) {
        return bytes.remaining() >= SMALLEST_FRAME && claimedBytes(bytes) <= bytes.remaining();
    }

    /** The size of the frame at the buffer's position, if its length is undamaged. */
    private static long claimedBytes(ByteBuffer bytes) {
        int first = bytes.getInt(bytes.position());
        return first < 0 ? (first >>> Short.SIZE) - SHORT + SMALLEST_FRAME : (long) first + OVERHEAD;
    }

    private static DamagedFileException damaged(int position) {
        return new DamagedFileException("the frame at byte " + position + " fails its checksum");
    }
}
