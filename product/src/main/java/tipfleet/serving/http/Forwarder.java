package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;

/**
 * Stands behind a query port that has no snapshots, and has replicas answer whatever needs a tip. Each event loop has
 * its own, which is called on that loop and replies on it, perhaps before {@link #forward} returns.
 */
public interface Forwarder {
    /** Whether some replica is thought to be ready. */
    boolean ready();

    /** Returns what to run if the client leaves first. The recipient is then not called again. */
    Runnable forward(Call call, Recipient recipient);

    /**
     * A request that the port has validated. Its text is ISO 8859-1, with no line ends.
     *
     * @param target the path and the query
     * @param stream whether it asks for the tip stream
     * @param known If-None-Match, or Last-Event-ID on the stream
     */
    record Call(
            String method,
            String target,
            boolean stream,
            @Nullable String known,
            Bytes body) {}

    /**
     * Gets one {@link #answered}, one {@link #refused}, or one whole stream. A {@code headers} text is a replica's
     * header lines, each with its CRLF, less any Connection header. A buffer is valid only during the call.
     */
    interface Recipient {
        /** The status is one that a replica's port sends, and no refusal. */
        void answered(int status, String headers, ByteBuf body);

        /** No replica would answer in time. */
        void refused();

        void streamBegan(String headers);

        void streamed(ByteBuf bytes);

        void streamEnded();
    }
}
