package tipfleet.lab.balance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's response, whose head is kept as text. It reads only those that state their length, as every answer of a
 * replica does. Netty's decoder makes objects of all their headers, which took a sixth of a client's time.
 */
public final class Response {
    private static final int USUAL_HEAD_BYTES = 448;
    private static final int MAX_HEAD_BYTES = 2048;

    /** A page has up to 32 MiB of data, in hex. */
    private static final int MAX_BODY_BYTES = 65 << 20;

    private static final String VERSION = "HTTP/1.1 ";
    private static final String END_OF_HEAD = "\r\n\r\n";
    private static final String CONNECTION = "Connection";

    /** It may go on beyond {@link #headLength}. */
    private final String head;

    private final int headLength;
    private final int status;
    private ByteBuf body = Unpooled.EMPTY_BUFFER;

    private Response(String head, int headLength) throws ProtocolException {
        this.head = head;
        this.headLength = headLength;
        status = number(head.substring(VERSION.length(), VERSION.length() + 3));
    }

    /** Takes a whole response from the buffer, which then backs its body, or takes nothing and returns null. */
    public static @Nullable Response read(ByteBuf in) throws ProtocolException {
        int start = in.readerIndex();
        Response response = readHead(in);
        if (response == null || response.status == 204 || response.status == 304) {
            return response;
        }
        int length = number(response.header("Content-Length"));
        if (in.readableBytes() < length) {
            in.readerIndex(start);
            return null;
        }
        response.body = in.readSlice(length);
        return response;
    }

    /** Takes a whole head from the buffer, or takes nothing and returns null. */
    private static @Nullable Response readHead(ByteBuf in) throws ProtocolException {
        String text = beginning(in, USUAL_HEAD_BYTES);
        int end = text.indexOf(END_OF_HEAD);
        if (end < 0) {
            text = beginning(in, MAX_HEAD_BYTES);
            end = text.indexOf(END_OF_HEAD);
        }
        if (end < 0 && text.length() < MAX_HEAD_BYTES) {
            return null;
        }
        if (end < VERSION.length() + 3 || !text.startsWith(VERSION)) {
            throw new ProtocolException("not the head of an HTTP/1.1 response");
        }
        in.skipBytes(end + END_OF_HEAD.length());
        return new Response(text, end + "\r\n".length());
    }

    private static String beginning(ByteBuf in, int mostBytes) {
        return in.toString(in.readerIndex(), Math.min(in.readableBytes(), mostBytes), ISO_8859_1);
    }

    public int status() {
        return status;
    }

    public ByteBuf body() {
        return body;
    }

    public @Nullable String header(String name) {
        for (int line = head.indexOf('\n') + 1;
                line + name.length() < headLength;
                line = head.indexOf('\n', line) + 1) {
            int colon = line + name.length();
            if (head.charAt(colon) == ':' && head.regionMatches(true, line, name, 0, name.length())) {
                return head.substring(colon + 1, head.indexOf('\r', colon)).strip();
            }
        }
        return null;
    }

    boolean keepsAlive() {
        return !"close".equalsIgnoreCase(header(CONNECTION));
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
