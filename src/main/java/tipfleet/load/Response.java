package tipfleet.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * The response that a client thread is judging; the next one overwrites it. It reads only responses that state their
 * length, as every answer of a replica does. Netty's decoder makes objects of all their headers, which took a sixth of
 * the client's time.
 */
final class Response {
    private static final int MAX_HEAD_BYTES = 2048;
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final String VERSION = "HTTP/1.1 ";
    private static final String END_OF_HEAD = "\r\n\r\n";

    private final byte[] body = new byte[MAX_BODY_BYTES];
    private String head = "";
    private int status;
    private int length;

    /** Takes a whole response from the buffer and returns true, or takes nothing. */
    boolean readFrom(ByteBuf in) throws ProtocolException {
        int seen = Math.min(in.readableBytes(), MAX_HEAD_BYTES);
        in.getBytes(in.readerIndex(), body, 0, seen);
        String text = new String(body, 0, seen, ISO_8859_1);
        int end = text.indexOf(END_OF_HEAD);
        if (end < 0 && seen < MAX_HEAD_BYTES) {
            return false;
        }
        if (end < VERSION.length() + 3 || !text.startsWith(VERSION)) {
            throw new ProtocolException("not the head of an HTTP/1.1 response");
        }
        head = text.substring(0, end + END_OF_HEAD.length());
        status = number(head.substring(VERSION.length(), VERSION.length() + 3));
        length = number(header("Content-Length"));
        if (in.readableBytes() < head.length() + length) {
            return false;
        }
        in.skipBytes(head.length()).readBytes(body, 0, length);
        return true;
    }

    int status() {
        return status;
    }

    /** Valid up to {@link #length}. */
    byte[] body() {
        return body;
    }

    int length() {
        return length;
    }

    boolean keepsAlive() {
        return !"close".equalsIgnoreCase(header("Connection"));
    }

    @Nullable
    String header(String name) {
        for (int line = head.indexOf('\n') + 1;
                line + name.length() < head.length();
                line = head.indexOf('\n', line) + 1) {
            int colon = line + name.length();
            if (head.charAt(colon) == ':' && head.regionMatches(true, line, name, 0, name.length())) {
                return head.substring(colon + 1, head.indexOf('\r', colon)).strip();
            }
        }
        return null;
    }

    private static int number(@Nullable String text) throws ProtocolException {
        try {
            int number = Integer.parseInt(text);
            if (number >= 0 && number <= MAX_BODY_BYTES) {
                return number;
            }
        } catch (NumberFormatException e) {
            // Reported below.
        }
        throw new ProtocolException("a response's status or length is missing, malformed or too large");
    }
}
