package tipfleet.runtime.os;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed frames of a small file: {@code length, CRC of the payload, CRC of those eight bytes, payload}.
 *
 * <p>Where each sync appends exactly one frame, a crash can tear only the last. A sound frame after a bad one then
 * proves that synced bytes were damaged.
 */
public final class ChecksummedFrames {
    private static final int HEADER_BYTES = 12;

    /** The payloads before the first bad frame, and whether a sound frame follows that one. */
    public record Scan(List<byte[]> payloads, boolean damaged) {}

    private ChecksummedFrames() {}

    public static byte[] frame(byte[]... payloads) {
        int size =
                Arrays.stream(payloads).mapToInt(p -> HEADER_BYTES + p.length).sum();
        ByteBuffer out = ByteBuffer.allocate(size);
        for (byte[] payload : payloads) {
            int start = out.position();
            out.putInt(payload.length).putInt(crc(payload, 0, payload.length));
            out.putInt(crc(out.array(), start, 8)).put(payload);
        }
        return out.array();
    }

    public static Scan scan(byte[] file) {
        List<byte[]> payloads = new ArrayList<>();
        int offset = 0;
        for (byte[] payload = payloadAt(file, 0); payload != null; payload = payloadAt(file, offset)) {
            payloads.add(payload);
            offset += HEADER_BYTES + payload.length;
        }
        for (int later = offset + 1; later < file.length; later++) {
            if (payloadAt(file, later) != null) {
                return new Scan(payloads, true);
            }
        }
        return new Scan(payloads, false);
    }

    private static byte @Nullable [] payloadAt(byte[] file, int offset) {
        int start = offset + HEADER_BYTES;
        ByteBuffer in = ByteBuffer.wrap(file);
        if (start > file.length || in.getInt(offset + 8) != crc(file, offset, 8)) {
            return null;
        }
        int length = in.getInt(offset);
        if (length <= 0 || length > file.length - start || in.getInt(offset + 4) != crc(file, start, length)) {
            return null;
        }
        return Arrays.copyOfRange(file, start, start + length);
    }

    private static int crc(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
