package tipfleet.serving.query;

import io.netty.buffer.ByteBuf;

/** Responds to requests that need a tip. */
interface Answerer {
    /** Writes the response now, or else calls {@link Connection#defer} or {@link Connection#suspend}. */
    void respond(Connection connection, Request request, Route.Gated route, ByteBuf out);
}
