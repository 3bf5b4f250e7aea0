package tipfleet.serving.http;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;

/**
 * A request that has arrived in full.
 *
 * @param target as the client sent it
 * @param headOnly whether the answer's body is left out
 * @param last whether the connection ends after the answer
 * @param known what the client says it has already: If-None-Match, or Last-Event-ID on the stream
 * @param weightBytes roughly the memory that it takes while it waits
 */
record Request(
        Route route,
        String target,
        boolean headOnly,
        boolean last,
        @Nullable String known,
        Bytes body,
        int weightBytes) {
    /** The objects of a request with a short target and no body. */
    static final int BASE_WEIGHT_BYTES = 128;

    /** Something that the server puts in a connection's queue by itself. */
    static Request internal(Route route, boolean last) {
        return new Request(route, "", false, last, null, Bytes.EMPTY, BASE_WEIGHT_BYTES);
    }

    Request asLast() {
        return new Request(route, target, headOnly, true, known, body, weightBytes);
    }
}
