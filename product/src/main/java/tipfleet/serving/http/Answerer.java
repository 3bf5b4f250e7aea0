package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import tipfleet.serving.api.Route;

/** Responds to requests that need a tip. */
interface Answerer {
    /** Writes the response now, or else calls {@link Connection#defer} or {@link Connection#suspend}. */
    void respond(Connection connection, Request request, Route.Gated route, ByteBuf out);
}
