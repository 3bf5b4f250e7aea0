package tipfleet.serving.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.usage.Sender;

/**
 * Keeps only the headers that the decoder or the server reads. A limit in bytes alone would let 8 KB of tiny headers
 * grow into 200 KB of objects on every connection.
 */
final class RequestHeaders extends DefaultHttpHeaders {
    static final AsciiString LEDGER_AFTER = AsciiString.cached("ledger-after");
    static final AsciiString LAST_EVENT_ID = AsciiString.cached("last-event-id");
    static final HttpHeadersFactory FACTORY = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new RequestHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return new RequestHeaders();
        }
    };

    private static final int MAX_KEPT = 16;
    private static final Set<AsciiString> KEPT = Set.of(
            HttpHeaderNames.CONNECTION,
            HttpHeaderNames.CONTENT_LENGTH,
            HttpHeaderNames.EXPECT,
            HttpHeaderNames.IF_NONE_MATCH,
            HttpHeaderNames.TRANSFER_ENCODING,
            HttpHeaderNames.UPGRADE,
            HttpHeaderNames.SEC_WEBSOCKET_KEY,
            HttpHeaderNames.SEC_WEBSOCKET_VERSION,
            LEDGER_AFTER,
            LAST_EVENT_ID);

    private static final AsciiString[] READ = Stream.of(
                    List.of(HttpHeaderNames.HOST, HttpHeaderNames.ACCEPT, HttpHeaderNames.ACCEPT_ENCODING),
                    Sender.HEADERS,
                    KEPT)
            .flatMap(Collection::stream)
            .toArray(AsciiString[]::new);

    private int hosts;
    private boolean acceptsEvents;
    private @Nullable String acceptEncoding;
    private Sender sender = Sender.UNSAID;

    /** The protocol that the request asks to change to, in lower case, or else nothing. */
    static String upgradeOf(HttpRequest request) {
        return request.headers().get(HttpHeaderNames.UPGRADE, "").toLowerCase(Locale.ROOT);
    }

    /** The header that those bytes name, or null if the server does not read it. */
    static @Nullable AsciiString readName(byte[] bytes, int start, int end) {
        for (AsciiString name : READ) {
            if (name.length() == end - start
                    && name.contentEqualsIgnoreCase(new AsciiString(bytes, start, end - start, false))) {
                return name;
            }
        }
        return null;
    }

    static boolean namesEvents(String accept) {
        return accept.contains("text/event-stream");
    }

    /** Null if there is no such header, or if it is malformed. */
    static @Nullable LedgerToken ledgerAfterOf(HttpRequest request) {
        return LedgerToken.parse(String.join(",", request.headers().getAll(LEDGER_AFTER)));
    }

    /** How many Host headers there were. */
    int hosts() {
        return hosts;
    }

    boolean acceptsEvents() {
        return acceptsEvents;
    }

    /** The last such header. */
    @Nullable
    String acceptEncoding() {
        return acceptEncoding;
    }

    Sender sender() {
        return sender;
    }

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
        // Checked even when dropped: "Transfer-Encoding : chunked" must not mean one thing here and another to a proxy.
        DefaultHttpHeadersFactory.headersFactory().getNameValidator().validateName(name);
        if (HttpHeaderNames.HOST.contentEqualsIgnoreCase(name)) {
            hosts++;
            return this;
        }
        if (HttpHeaderNames.ACCEPT.contentEqualsIgnoreCase(name)) {
            acceptsEvents |= namesEvents(value.toString());
            return this;
        }
        if (HttpHeaderNames.ACCEPT_ENCODING.contentEqualsIgnoreCase(name)) {
            acceptEncoding = value.toString();
            return this;
        }
        AsciiString lowerCase = AsciiString.of(name).toLowerCase();
        if (Sender.HEADERS.contains(lowerCase)) {
            sender = sender.with(lowerCase, value.toString());
            return this;
        }
        if (!KEPT.contains(lowerCase)) {
            return this;
        }
        if (size() == MAX_KEPT) {
            throw new TooLongHttpHeaderException();
        }
        return super.add(name, value);
    }
}
