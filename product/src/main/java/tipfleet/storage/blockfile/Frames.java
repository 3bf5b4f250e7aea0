package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tipfleet.protocol.ledger.Hash;

/**
 * Reads a block file's frames: {@code length, payload, checksum}.
 *
 * <p>Every read copies a frame to the heap and checks the copy, so no later change to the file can reach an answer. The
 * checksum is bound to the block and the position, so good bytes in the wrong place fail it too.
 */
final class Frames {
    static final int OVERHEAD = 2 * Integer.BYTES;

    private static final int SPAN_BYTES = 64 * 1024;

    private final ByteSource source;
    private final long fileBytes;
    private final long salt;

    Frames(ByteSource source, Hash block, long fileBytes) {
        this.source = source;
        this.fileBytes = fileBytes;
        this.salt = Key.fingerprint(block);
    }

    @FunctionalInterface
    interface Visitor {
        /** Returns whether it wants more. */
        boolean visit(ByteBuffer payload) throws IOException;
    }

    /** The checksum of the frame that starts at {@code start} in the array and at {@code position} in the file. */
    static int checksum(byte[] bytes, int start, int payloadBytes, long salt, int position) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, Integer.BYTES + payloadBytes);
        return (int) (crc.getValue() ^ Mix.fold(salt, position));
    }

    /** The payload of one frame. It takes a second read if the frame is larger than expected. */
    ByteBuffer read(int position, int expectedBytes) throws IOException {
        ByteBuffer bytes = span(position, (int) Math.clamp(fileBytes - position, OVERHEAD, expectedBytes));
        if (!startsWithWholeFrame(bytes)) {
            bytes = span(position, claimedBytes(bytes));
        }
        return bytes.limit(Integer.BYTES + verify(bytes, position)).position(Integer.BYTES);
    }

    /** Visits the frames that fill a range, a bounded span at a time, for as long as the visitor wants more. */
    void scan(int from, int to, Visitor visitor) throws IOException {
        for (int position = from; position < to; ) {
            ByteBuffer span = span(position, Math.min(SPAN_BYTES, to - position));
            if (!startsWithWholeFrame(span)) {
                span = span(position, claimedBytes(span));
            }
            do {
                int start = span.position();
                int length = verify(span, position);
                if (!visitor.visit(span.slice(start + Integer.BYTES, length))) {
                    return;
                }
                span.position(start + OVERHEAD + length);
                position += OVERHEAD + length;
            } while (startsWithWholeFrame(span));
        }
    }

    /** Unchecked bytes. */
    private ByteBuffer span(int position, long length) throws IOException {
        if (position < 0 || length < OVERHEAD || position + length > fileBytes) {
            throw damaged(position);
        }
        byte[] bytes = new byte[(int) length];
        source.read(position, bytes);
        return ByteBuffer.wrap(bytes);
    }

    private static boolean startsWithWholeFrame(ByteBuffer bytes) {
        return bytes.remaining() >= OVERHEAD && claimedBytes(bytes) <= bytes.remaining();
    }

    /** The size of the frame at the buffer's position, if its length is undamaged. */
    private static long claimedBytes(ByteBuffer bytes) {
        return Integer.toUnsignedLong(bytes.getInt(bytes.position())) + OVERHEAD;
    }

    /** Checks the frame at the buffer's position, and returns the length of its payload. */
    private int verify(ByteBuffer bytes, int position) throws DamagedFileException {
        int start = bytes.position();
        int length = bytes.getInt(start);
        if (!startsWithWholeFrame(bytes)
                || bytes.getInt(start + Integer.BYTES + length)
                        != checksum(bytes.array(), bytes.arrayOffset() + start, length, salt, position)) {
            throw damaged(position);
        }
        return length;
    }

    private DamagedFileException damaged(int position) {
        return new DamagedFileException("the frame at byte " + position + " fails its checksum");
    }
}
