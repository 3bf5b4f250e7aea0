package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import tipfleet.serving.answer.Backend;

/** Another protocol on the query port, which a client asks for with the {@code Upgrade} header. */
public interface Upgrade {
    /** What the port tells an upgraded channel, as Netty user events. The port closes the channel when it stops. */
    enum Event {
        /** There may be a new tip. It also comes every second. */
        WAKE,
        /** The server will stop soon. It may come more than once. */
        DRAINING
    }

    /** The header's value, in lower case. */
    String protocol();

    /** Whether its channels finish their work and close by themselves after {@link Event#DRAINING}. A stop waits for those. */
    default boolean endsWhenDrained() {
        return false;
    }

    /** Whether each of its channels carries many clients' calls. The port then moves it to the loop that has the fewest such. */
    default boolean isLink() {
        return false;
    }

    /**
     * Takes over a channel, on its event loop. The pipeline is empty and nothing has been sent, not even the 101. The
     * channel still counts towards the limit on connections, but its time-outs and memory are the taker's to bound.
     *
     * @param request has only the headers that {@link RequestHeaders} keeps
     */
    void take(Channel channel, HttpRequest request, Backend backend);
}
