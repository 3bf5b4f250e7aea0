package tipfleet.serving.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.balance.Response;
import tipfleet.serving.balance.Target;
import tipfleet.serving.http.Forwarder;

/**
 * A tip stream, passed on from one replica over a connection of its own. Once it has begun it ends with that connection,
 * and the client reconnects as it would to a replica.
 */
final class RelayedStream extends Errand {
    /** A replica decides within 0.7 s. */
    private static final long HEAD_MICROS = 800_000;

    /** A replica confirms the tip each second. */
    private static final long SILENCE_MILLIS = 2_500;

    private @Nullable Link link;

    RelayedStream(Forwarder.Call call, Forwarder.Recipient recipient, Upstream upstream, long nowMicros) {
        super(call, recipient, upstream, nowMicros);
    }

    @Override
    void advance(long nowMicros) {
        if (hasEnded()) {
            return;
        }
        if (link != null && nowMicros - link.openedMicros >= HEAD_MICROS) {
            upstream.balancer.doubt(link.target);
            hangUp();
        }
        if (link == null) {
            askOrRefuse(nowMicros);
        }
    }

    @Override
    void attempt(Target target, long nowMicros) {
        link = new Link(target, nowMicros);
    }

    @Override
    void cancel() {
        end();
        hangUp();
    }

    private void hangUp() {
        Link old = link;
        link = null;
        if (old != null && old.channel.isRegistered()) {
            old.channel.close();
        }
    }

    private final class Link extends ByteToMessageDecoder {
        final Target target;
        final long openedMicros;
        final Channel channel;

        Link(Target target, long nowMicros) {
            this.target = target;
            openedMicros = nowMicros;
            ChannelFuture connecting = Transport.client(
                            upstream.owner.loop(),
                            created -> created.pipeline()
                                    .addLast(new ReadTimeoutHandler(SILENCE_MILLIS, TimeUnit.MILLISECONDS), this))
                    .connect(target.address().socket());
            channel = connecting.channel();
            channel.closeFuture().addListener(_ -> upstream.owner.loop().execute(this::closed));
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            ByteBuf request = context.alloc().ioBuffer();
            writeCall(request, target);
            context.writeAndFlush(request, context.voidPromise());
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
            if (!equals(link)) {
                in.skipBytes(in.readableBytes());
            } else if (hasEnded()) {
                recipient.streamed(in.readSlice(in.readableBytes()));
            } else {
                begin(Response.readHead(in));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void begin(@Nullable Response head) {
            if (head != null && head.status() == 200) {
                end();
                recipient.streamBegan(head.endToEndHeaders());
            } else if (head != null) {
                tryElsewhere();
            }
        }

        private void closed() {
            if (equals(link) && hasEnded()) {
                link = null;
                recipient.streamEnded();
            } else if (equals(link)) {
                tryElsewhere();
            }
        }

        private void tryElsewhere() {
            upstream.balancer.doubt(target);
            hangUp();
            advance(upstream.owner.nowMicros());
        }
    }
}
