package tipfleet.serving.http;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;

/**
 * An HTTP request that has arrived in full.
 *
 * @param target the path and the query
 * @param headOnly whether the answer's body is left out
 * @param last whether the connection ends after the answer
 * @param known what the client says it has already: If-None-Match, or Last-Event-ID on the stream
 * @param wantsEvents whether it accepts an event stream, as a browser's EventSource says
 */
record ParsedRequest(
        Route route,
        String target,
        boolean headOnly,
        boolean last,
        @Nullable String known,
        boolean wantsEvents,
        Bytes body) {
    /** The objects of a request with a short target and no body. */
    private static final int BASE_WEIGHT_BYTES = 128;

    /** An open stream's turn to be brought up to date. */
    static final ParsedRequest STREAM_TURN =
            new ParsedRequest(new Route.Stream(), "/v1/stream", false, true, null, true, Bytes.EMPTY);

    /** Something that the server puts in a connection's queue by itself. */
    static ParsedRequest internal(Route route, boolean last) {
        return new ParsedRequest(route, "", false, last, null, false, Bytes.EMPTY);
    }

    /** Roughly the memory that it takes while it waits. */
    int weightBytes() {
        return BASE_WEIGHT_BYTES + target.length() + (known == null ? 0 : known.length()) + body.length();
    }
}
