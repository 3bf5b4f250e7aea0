package tipfleet.serving.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Network;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.http.Upgrade;

/** Lets the fleet's gateways open links on a replica's query port. */
public final class LinkUpgrade implements Upgrade {
    private static final String SWITCHING =
            "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: " + LinkFrames.PROTOCOL + "\r\n\r\n";

    /** Large answers that wait for their gateways, over all links. It has room for three of the largest. */
    private static final long MAX_QUEUED_BYTES = 128 << 20;

    /** Answers from the block that a gateway names. It is called on the link's event loop. */
    public interface Answers {
        void answerAt(EventLoop loop, long epoch, Hash block, Call call, Recipient recipient);
    }

    final String replicaId;
    final Answers answers;
    final QueryMetrics metrics;
    final ByteBudget largeAnswers = new ByteBudget(MAX_QUEUED_BYTES);
    final PacketRate packets = new PacketRate(Runtime.getRuntime().availableProcessors(), System.nanoTime());
    private final Network network;

    public LinkUpgrade(String replicaId, Network network, Answers answers, QueryMetrics metrics) {
        this.replicaId = replicaId;
        this.network = network;
        this.answers = answers;
        this.metrics = metrics;
    }

    @Override
    public String protocol() {
        return LinkFrames.PROTOCOL;
    }

    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        channel.write(Unpooled.copiedBuffer(SWITCHING, US_ASCII));
        network.acceptUpgraded(channel, LinkFrames.PROTOCOL, proved -> GatewayLink.install(proved, this, backend));
    }

    /** The gateway's half of the upgrade. What it throws becomes the reason in the gateway's log. */
    static final class Asking extends ByteToMessageDecoder {
        private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] ([0-9]{3})");

        private final Endpoint replica;

        Asking(Endpoint replica) {
            this.replica = replica;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            String request = "GET /link HTTP/1.1\r\nHost: %s\r\nConnection: upgrade\r\nUpgrade: %s\r\n\r\n"
                    .formatted(replica, LinkFrames.PROTOCOL);
            context.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
            context.fireChannelActive();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            String got = in.toString(in.readerIndex(), Math.min(in.readableBytes(), SWITCHING.length()), US_ASCII);
            if (got.equals(SWITCHING)) {
                in.skipBytes(SWITCHING.length());
                context.pipeline().remove(this);
            } else if (!SWITCHING.startsWith(got)) {
                in.skipBytes(in.readableBytes());
                Matcher status = STATUS_LINE.matcher(got);
                throw new DecoderException("it is not a replica of this release: it answered "
                        + (status.lookingAt() ? "with HTTP status " + status.group(1) : "in another protocol"));
            }
        }
    }
}
