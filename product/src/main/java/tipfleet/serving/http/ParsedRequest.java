package tipfleet.serving.http;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;
import tipfleet.serving.usage.Sender;

/**
 * An HTTP request that has arrived in full.
 *
 * @param target the path and the query
 * @param headOnly whether the answer's body is left out
 * @param last whether the connection ends after the answer
 * @param takesChunks whether the client speaks HTTP/1.1
 * @param known what the client says it has already: If-None-Match
 * @param wantsEvents whether it accepts an event stream, as a browser's EventSource says
 * @param after the block that the client has had an answer from, at any fleet: Ledger-After
 * @param sender whom it says it is from, which only {@link TrustedProxies} may
 */
record ParsedRequest(
        Route route,
        String target,
        boolean headOnly,
        boolean last,
        boolean takesChunks,
        @Nullable String known,
        boolean wantsEvents,
        @Nullable String acceptEncoding,
        @Nullable LedgerToken after,
        Sender sender,
        Bytes body) {
    /** The objects of a request with a short target and no body. */
    private static final int BASE_WEIGHT_BYTES = 128;

    /** The objects of a JSON-RPC call that has been parsed. */
    private static final int CALL_WEIGHT_BYTES = 384;

    ParsedRequest {
        // JSON-RPC at the root goes on as /rpc, which is the only path that a replica of release 0.8.0 knows for it.
        boolean atRoot = route instanceof Route.Rpc && target.startsWith("/") && !target.startsWith("/rpc");
        target = atRoot ? "/rpc" + target.substring(1) : target;
        body = route instanceof Route.Translated translated ? translated.calls() : body;
        // A stream keeps its request, and its route has the accounts in less than half of the room.
        target = route instanceof Route.Stream stream && stream.accounts() != null ? "/v1/stream" : target;
    }

    /** Something that the server puts in a connection's queue by itself. */
    static ParsedRequest internal(Route route, boolean last) {
        return new ParsedRequest(route, "", false, last, false, null, false, null, null, Sender.UNSAID, Bytes.EMPTY);
    }

    /** Roughly the memory that it takes while it waits. */
    int weightBytes() {
        int callBytes = route instanceof Route.Rpc rpc && rpc.call() != null ? CALL_WEIGHT_BYTES : 0;
        return BASE_WEIGHT_BYTES
                + callBytes
                + target.length()
                + length(known)
                + length(acceptEncoding)
                + sender.weightBytes()
                + body.length();
    }

    /** Whether it asks to be answered even from a dead branch, as a publisher must before it can bring the fleet back. */
    boolean takesLostLedger() {
        return target.startsWith("/rpc?") && List.of(target.split("[?&]", -1)).contains("lost=serve");
    }

    boolean acceptsGzip() {
        return !headOnly && acceptEncoding != null && Gzip.isAccepted(acceptEncoding);
    }

    private static int length(@Nullable String header) {
        return header == null ? 0 : header.length();
    }
}
