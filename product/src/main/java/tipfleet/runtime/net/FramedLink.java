package tipfleet.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.os.Lifecycle;

/** A link after its handshake: frames of a 4-byte length and what a {@link Codec} writes. An empty frame says only "still here". */
final class FramedLink<I, O> extends SimpleChannelInboundHandler<ByteBuf> implements Link<O> {
    // TCP backs off for minutes during a partition. Dialling afresh makes the link work as soon as it heals.
    private static final double SILENT_PINGS = 3.5;

    private final Channel channel;
    private final Codec<I> in;
    private final Codec<O> out;
    private final LinkHandler<I, O> handler;
    private volatile long heardNanos = System.nanoTime();

    private FramedLink(Channel channel, Codec<I> in, Codec<O> out, LinkHandler<I, O> handler) {
        this.channel = channel;
        this.in = in;
        this.out = out;
        this.handler = handler;
    }

    static <I, O> void install(
            Channel channel, Codec<I> in, Codec<O> out, Service<?, ?> service, LinkHandler<I, O> handler) {
        EventLoop wanted = handler.ownLoop();
        if (wanted != null && !wanted.inEventLoop()) {
            move(channel, wanted, () -> install(channel, in, out, service, handler));
            return;
        }
        int maxBytes = service.maxMessageBytes();
        long pingMillis = service.pingInterval().toMillis();
        FramedLink<I, O> link = new FramedLink<>(channel, in, out, handler);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxBytes, 2 * maxBytes));
        channel.pipeline()
                .addLast(
                        new FlushConsolidationHandler(256, true),
                        new IdleStateHandler((long) (SILENT_PINGS * pingMillis), pingMillis, 0, TimeUnit.MILLISECONDS),
                        new LengthFieldBasedFrameDecoder(maxBytes, 0, Integer.BYTES, 0, Integer.BYTES),
                        link);
        Lifecycle.orCrash(() -> handler.opened(link)).run();
    }

    /** What has been read behind the handshake is held until the link is set up. A channel that closes meanwhile is never set up. */
    private static void move(Channel channel, EventLoop loop, Runnable setup) {
        ByteToMessageDecoder holder = new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf held, List<Object> out) {}
        };
        channel.pipeline().addLast(holder);
        EventLoop first = channel.eventLoop();
        // Behind the events that the first loop has yet to fire.
        channel.deregister()
                .addListener(_ -> first.execute(() -> loop.register(channel).addListener(registered -> {
                    if (registered.isSuccess() && channel.isActive()) {
                        setup.run();
                        channel.pipeline().remove(holder);
                    }
                })));
    }

    @Override
    public void send(O message) {
        if (channel.isWritable()) {
            write(out.encode(message));
        } else {
            channel.close();
        }
    }

    @Override
    public long silentNanos() {
        return System.nanoTime() - heardNanos;
    }

    @Override
    public void close() {
        channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        heardNanos = System.nanoTime();
        if (frame.isReadable()) {
            I message = in.decode(ByteBufUtil.getBytes(frame));
            Lifecycle.orCrash(() -> handler.received(this, message)).run();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        Lifecycle.orCrash(() -> handler.closed(this)).run();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.WRITER_IDLE) {
                write(new byte[0]);
            } else {
                context.close();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ChannelFailures.logAndClose(context, cause);
    }

    @Override
    public String toString() {
        return String.valueOf(channel.remoteAddress());
    }

    private void write(byte[] body) {
        channel.writeAndFlush(channel.alloc()
                .ioBuffer(Integer.BYTES + body.length)
                .writeInt(body.length)
                .writeBytes(body));
    }
}
