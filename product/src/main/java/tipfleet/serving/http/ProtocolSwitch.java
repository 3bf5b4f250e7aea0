package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.net.Transport;

/** Asks a replica's query port to switch from HTTP to another protocol. What it throws becomes the reason in the log. */
public class ProtocolSwitch extends ByteToMessageDecoder {
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] ([0-9]{3})");

    private final Endpoint replica;
    private final String protocol;

    public ProtocolSwitch(Endpoint replica, String protocol) {
        this.replica = replica;
        this.protocol = protocol;
    }

    /** The replica's half. It writes the answer, and does not flush it. */
    public static void accept(Channel channel, String protocol) {
        channel.write(Unpooled.copiedBuffer(switching(protocol), US_ASCII));
    }

    /** The same, for a channel that goes on as a service's link on that loop. */
    public static <U, D> void acceptOn(EventLoop loop, Channel channel, Network network, Service.Offer<U, D> offer) {
        Service<U, D> service = offer.service();
        Transport.continueOn(loop, channel, moved -> {
            accept(moved, service.name());
            network.acceptUpgraded(moved, service.name(), service.listeningEnd(offer.handler()));
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        String request = "GET /link HTTP/1.1\r\nHost: %s\r\nConnection: upgrade\r\nUpgrade: %s\r\n\r\n"
                .formatted(replica, protocol);
        context.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        String expected = switching(protocol);
        String got = in.toString(in.readerIndex(), Math.min(in.readableBytes(), expected.length()), US_ASCII);
        if (got.equals(expected)) {
            in.skipBytes(expected.length());
            context.pipeline().remove(this);
        } else if (!expected.startsWith(got)) {
            in.skipBytes(in.readableBytes());
            Matcher status = STATUS_LINE.matcher(got);
            throw new DecoderException("it is not a replica of this release: it answered "
                    + (status.lookingAt() ? "with HTTP status " + status.group(1) : "in another protocol"));
        }
    }

    private static String switching(String protocol) {
        return "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: " + protocol + "\r\n\r\n";
    }
}
