package tipfleet.serving.http;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Route;

/**
 * Compresses one response's body, whole or a part at a time. Each part is deflated by itself, so between parts it holds
 * only a checksum, where the JDK's stream would hold 256 KiB of native memory for as long as a client chooses.
 */
final class Gzip {
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final Pattern ACCEPTED =
            Pattern.compile("(?i)(^|,)\\s*gzip\\s*(;\\s*q\\s*=\\s*(1|0\\.0*[1-9])[.0-9]*\\s*)?(,|$)");

    private final CRC32 crc = new CRC32();
    private long plainBytes;

    /** Null for an answer that goes as it is. Compressing a small one costs many times what making it did. */
    static @Nullable Gzip forAnswer(ParsedRequest request, Outgoing answer) {
        boolean large = answer.bytes().remaining() > Recipient.PIECE_BYTES;
        return large && !(request.route() instanceof Route.Stream) && request.acceptsGzip() ? new Gzip() : null;
    }

    /** Whether an Accept-Encoding header names gzip, with a weight above zero. */
    static boolean isAccepted(String header) {
        return ACCEPTED.matcher(header).find();
    }

    /** The bytes for the next part. Only one thread at a time may call it. */
    ByteBuffer next(ByteBuffer part, boolean last, int level) {
        var out = new ByteArrayOutputStream(part.remaining() / 4);
        if (plainBytes == 0) {
            out.writeBytes(HEADER);
        }
        plainBytes += part.remaining();
        crc.update(part.duplicate());
        try (Deflater deflater = new Deflater(level, true)) {
            deflater.setInput(part.duplicate());
            if (last) {
                deflater.finish();
            }
            byte[] chunk = new byte[32 << 10];
            int count;
            do {
                count = deflater.deflate(chunk, 0, chunk.length, Deflater.SYNC_FLUSH);
                out.write(chunk, 0, count);
            } while (last ? !deflater.finished() : count == chunk.length);
        }
        if (last) {
            ByteBuffer trailer = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            out.writeBytes(trailer.putInt((int) crc.getValue())
                    .putInt((int) plainBytes)
                    .array());
        }
        return ByteBuffer.wrap(out.toByteArray());
    }
}
