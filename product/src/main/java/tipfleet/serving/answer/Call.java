package tipfleet.serving.answer;

import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.Route;

/**
 * A valid request that needs a tip.
 *
 * @param target the path and the query as the client sent them, in ISO 8859-1
 * @param position where a response of several {@link tipfleet.serving.api.Turn}s stands, and otherwise empty
 * @param body empty except for JSON-RPC
 */
public record Call(Route.Gated route, String target, String position, Bytes body) {
    public static Call rpc(byte[] body) {
        return new Call(new Route.Rpc(), "/rpc", "", Bytes.wrap(body));
    }

    public boolean isRpc() {
        return route instanceof Route.Rpc;
    }
}
