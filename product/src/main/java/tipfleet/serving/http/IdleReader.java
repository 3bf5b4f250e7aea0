package tipfleet.serving.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import java.util.function.Predicate;
import tipfleet.runtime.net.SocketTaps;
import tipfleet.serving.usage.Sender;

/** Takes the ordinary requests of a connection that has nothing under way, past Netty. The rest of a packet enters the pipeline. */
record IdleReader(ClientConnection connection, Dispatcher dispatcher, RequestDecoder decoder, ChannelPipeline pipeline)
        implements SocketTaps.Reader, Predicate<Sender> {
    @Override
    public boolean takesNextPacket() {
        return connection.isIdle() && !decoder.midRequest();
    }

    /** Whether that sender's request will be refused whatever it asks. */
    @Override
    public boolean test(Sender sender) {
        return connection.isShed(sender);
    }

    @Override
    public void take(byte[] packet) {
        try {
            var requests = new OrdinaryRequests(packet, dispatcher.port.limits.bodyBytes());
            long arrivedNanos = connection.arrivalNanos();
            int taken = 0;
            for (ParsedRequest request; (request = requests.next(this)) != null; taken = requests.position()) {
                connection.received(request, arrivedNanos);
            }
            if (taken == packet.length) {
                dispatcher.giveTurn(connection);
            } else {
                pipeline.fireChannelRead(Unpooled.copiedBuffer(packet, taken, packet.length - taken))
                        .fireChannelReadComplete();
            }
        } catch (RuntimeException | Error e) {
            pipeline.fireExceptionCaught(e);
        }
    }
}
