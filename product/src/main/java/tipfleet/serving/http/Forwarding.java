package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;

/** A gateway's backend. It hands one event loop's requests to its {@link Forwarder}. */
final class Forwarding implements Backend {
    private final Forwarder forwarder;
    private final Responder responder;

    Forwarding(Forwarder forwarder, Responder responder) {
        this.forwarder = forwarder;
        this.responder = responder;
    }

    @Override
    public boolean ready() {
        return forwarder.ready();
    }

    @Override
    public void respond(Connection connection, Request request, Route.Gated route, ByteBuf out) {
        String method = route instanceof Route.Rpc ? "POST" : request.headOnly() ? "HEAD" : "GET";
        String target = Router.withoutAuthority(request.target());
        Forwarder.Call call =
                new Forwarder.Call(method, target, route instanceof Route.Stream, request.known(), request.body());
        new ForwardedRequest(connection, request, responder).begin(forwarder, call, out);
    }
}
