package tipfleet.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tipfleet.ledger.Hash;

/**
 * Reads a block file's frames: {@code length, payload, checksum}.
 *
 * <p>Every read copies a frame to the heap and checks the copy, so no later change to the file can reach an answer. The
 * checksum is bound to the block and the position, so good bytes in the wrong place fail it too.
 */
final class Frames {
    static final int OVERHEAD = 2 * Integer.BYTES;

    private final ByteSource source;
    private final long fileBytes;
    private final long salt;

    Frames(ByteSource source, Hash block, long fileBytes) {
        this.source = source;
        this.fileBytes = fileBytes;
        this.salt = Key.fingerprint(block);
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
        long frameBytes = Integer.toUnsignedLong(bytes.getInt(0)) + OVERHEAD;
        if (frameBytes > bytes.limit()) {
            bytes = span(position, frameBytes);
        }
        return bytes.limit(Integer.BYTES + verify(bytes, position)).position(Integer.BYTES);
    }

    /** Unchecked bytes that hold several frames, to be taken with {@link #next}. */
    ByteBuffer span(int position, long length) throws IOException {
        if (position < 0 || length < 0 || position + length > fileBytes) {
            throw damaged(position);
        }
        byte[] bytes = new byte[(int) length];
        source.read(position, bytes);
        return ByteBuffer.wrap(bytes);
    }

    /** The payload of the next frame in a span that was read from {@code spanPosition}. */
    ByteBuffer next(ByteBuffer span, int spanPosition) throws DamagedFileException {
        int start = span.position();
        int length = verify(span, spanPosition + start);
        span.position(start + OVERHEAD + length);
        return span.slice(start + Integer.BYTES, length);
    }

    /** Checks the frame at the buffer's position, and returns the length of its payload. */
    private int verify(ByteBuffer bytes, int position) throws DamagedFileException {
        int start = bytes.position();
        int length = bytes.remaining() < OVERHEAD ? -1 : bytes.getInt(start);
        if (length < 0
                || length > bytes.remaining() - OVERHEAD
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
