package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.answer.Call;
import tipfleet.serving.api.Route;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.usage.Sender;

/**
 * Parses the requests that nearly every client sends, from one packet. It never rejects one: whatever is not wholly here and
 * exactly of this form is left to Netty, which gives the same result for those that are.
 *
 * <pre>
 * ("GET" | "POST") SP "/" VCHAR* SP "HTTP/1.1" CRLF
 * ((ALPHA | DIGIT | "-")+ ":" (SP | VCHAR)* CRLF)*
 * CRLF body
 * </pre>
 *
 * Of the headers that the server reads, it takes one Host, one Content-Length, Accept, Accept-Encoding, those of a {@link Sender}, one Ledger-After, and "Connection: keep-alive".
 */
final class OrdinaryRequests {
    /** No request in such a packet can reach a limit on its line or headers. */
    static final int MAX_PACKET_BYTES = Math.min(RequestDecoder.MAX_LINE_BYTES, RequestDecoder.MAX_HEADER_BYTES);

    /** Stands for any query whose refusal has REST's form. No target is routed to it. */
    static final Route.Gated UNREAD = new Route.HasPassed(new BlockName(0, new Hash(0, 0, 0, 0)));

    private static final int MAX_LENGTH_DIGITS = 4;
    private static final String END_OF_LINE = "\r\n";

    private final byte[] packet;
    private final int maxBodyBytes;
    private int at;

    OrdinaryRequests(byte[] packet, int maxBodyBytes) {
        this.packet = packet;
        this.maxBodyBytes = maxBodyBytes;
    }

    /** Where the request that {@link #next} has just given ends. */
    int position() {
        return at;
    }

    /** The next request, or null if it is not an ordinary one. Do not call it again after that. */
    @Nullable
    ParsedRequest next() {
        return next(_ -> false);
    }

    /** If its sender is one {@code toRefuse}, a REST query that ends the packet gets {@link #UNREAD} for its route. Its parameters are most of what it costs. */
    @Nullable
    ParsedRequest next(Predicate<Sender> toRefuse) {
        HttpMethod method = skip("GET /") ? HttpMethod.GET : skip("POST /") ? HttpMethod.POST : null;
        if (method == null) {
            return null;
        }
        int targetStart = at - 1;
        String target = text(targetStart, skipFrom('!'));
        if (!skip(" HTTP/1.1\r\n")) {
            return null;
        }
        int hosts = 0;
        int length = -1;
        boolean wantsEvents = false;
        String encoding = null;
        Sender sender = Sender.UNSAID;
        LedgerToken after = null;
        while (!skip(END_OF_LINE)) {
            int nameStart = at;
            int nameEnd = skipName();
            if (nameEnd == nameStart || !skip(":")) {
                return null;
            }
            int start = at;
            int end = skipFrom(' ');
            if (!skip(END_OF_LINE)) {
                return null;
            }
            AsciiString name = RequestHeaders.readName(packet, nameStart, nameEnd);
            if (HttpHeaderNames.HOST.equals(name)) {
                hosts++;
            } else if (HttpHeaderNames.ACCEPT.equals(name)) {
                wantsEvents |= RequestHeaders.namesEvents(text(start, end));
            } else if (HttpHeaderNames.ACCEPT_ENCODING.equals(name)) {
                encoding = text(start, end);
            } else if (name != null && Sender.HEADERS.contains(name)) {
                sender = sender.with(name, text(start, end));
            } else if (HttpHeaderNames.CONTENT_LENGTH.equals(name) && length < 0 && isLength(text(start, end))) {
                length = Integer.parseInt(text(start, end));
            } else if (RequestHeaders.LEDGER_AFTER.equals(name) && after == null) {
                after = LedgerToken.parse(text(start, end));
                if (after == null) {
                    return null;
                }
            } else if (name != null
                    && !(HttpHeaderNames.CONNECTION.equals(name)
                            && text(start, end).equalsIgnoreCase("keep-alive"))) {
                return null;
            }
        }
        if (hosts != 1 || sender.quota() < 0 || length > Math.min(maxBodyBytes, packet.length - at)) {
            return null;
        }
        Bytes body = length > 0 ? Bytes.wrap(Arrays.copyOfRange(packet, at, at + length)) : Bytes.EMPTY;
        at += body.length();
        boolean isQuery =
                method.equals(HttpMethod.GET) && target.startsWith("/v1/") && !target.startsWith("/v1/stream");
        Route route = isQuery && targetStart == "GET ".length() && at == packet.length && toRefuse.test(sender)
                ? UNREAD
                : Call.routeOf(method, target, body);
        return route instanceof Route.Stream
                ? null
                : new ParsedRequest(
                        route, target, false, false, true, null, wantsEvents, encoding, after, sender, body);
    }

    private boolean skip(String expected) {
        if (packet.length - at < expected.length()) {
            return false;
        }
        for (int i = 0; i < expected.length(); i++) {
            if (packet[at + i] != expected.charAt(i)) {
                return false;
            }
        }
        at += expected.length();
        return true;
    }

    /** Goes past the printable ASCII characters from that one up, and returns where they end. */
    private int skipFrom(char lowest) {
        int end = at;
        while (end < packet.length && packet[end] >= lowest && packet[end] <= '~') {
            end++;
        }
        at = end;
        return end;
    }

    private int skipName() {
        int end = at;
        while (end < packet.length
                && (packet[end] == '-' || (packet[end] > 0 && Character.isLetterOrDigit(packet[end])))) {
            end++;
        }
        at = end;
        return end;
    }

    /** Without the spaces around it. */
    private String text(int start, int end) {
        int first = start < end && packet[start] == ' ' ? start + 1 : start;
        return new String(packet, first, end - first, ISO_8859_1).trim();
    }

    private static boolean isLength(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (!Character.isDigit(value.charAt(i))) {
                return false;
            }
        }
        return !value.isEmpty() && value.length() <= MAX_LENGTH_DIGITS;
    }
}
