package tipfleet.serving.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import tipfleet.runtime.net.SocketTaps;

/** Takes the ordinary requests of a connection that has nothing under way, past Netty. The rest of a packet enters the pipeline. */
record IdleReader(ClientConnection connection, Dispatcher dispatcher, RequestDecoder decoder, ChannelPipeline pipeline)
        implements SocketTaps.Reader {
    @Override
    public boolean takesNextPacket() {
        return connection.isIdle() && !decoder.midRequest();
    }

    @Override
    public void take(byte[] packet) {
        try {
            var requests = new OrdinaryRequests(packet, dispatcher.port.limits.bodyBytes());
            long arrivedNanos = connection.arrivalNanos();
            boolean toRefuse = dispatcher.backlog.isTooOld(arrivedNanos, System.nanoTime());
            int taken = 0;
            for (ParsedRequest request; (request = requests.next(toRefuse)) != null; taken = requests.position()) {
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
