package tipfleet.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.net.Transport;
import tipfleet.record.RecordClock;
import tipfleet.record.Reply;

/** A kept-alive connection to a replica, which carries one exchange at a time. */
final class Connection extends ByteToMessageDecoder {
    private final Target target;
    private final Consumer<Throwable> bugs;
    private final Response response;
    private final Channel channel;
    private @Nullable Exchange current;

    /** Begins to connect. Call {@link #send} before returning to the loop. */
    Connection(Target target, EventLoop loop, Response response, Consumer<Throwable> bugs) {
        this.target = target;
        this.bugs = bugs;
        this.response = response;
        ChannelFuture connecting = Transport.client(
                        loop, created -> created.pipeline().addLast(this))
                .connect(target.address());
        channel = connecting.channel();
        // With no descriptor to be had, the channel is a stand-in that never opens, and so never closes.
        ChannelFuture ended = connecting.cause() == null ? channel.closeFuture() : connecting;
        // Deferred, so that a connection which fails at once does not end its exchange inside the caller.
        ended.addListener(_ -> loop.execute(this::closed));
    }

    void send(Exchange exchange) {
        current = exchange;
        if (channel.isActive()) {
            write(exchange);
        }
    }

    /** Gives up on the exchange, if it is this connection's. Its response may yet come, so the connection goes too. */
    void abandon(Exchange exchange, long nowMicros) {
        if (exchange.equals(current)) {
            current = null;
            if (channel.isRegistered()) {
                channel.close();
            }
            exchange.end(Reply.None.TIMED_OUT, nowMicros);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (current != null) {
            write(current);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
        long nowMicros = RecordClock.nowMicros();
        if (!response.readFrom(in)) {
            return;
        }
        Exchange exchange = current;
        if (exchange == null || in.isReadable()) {
            throw new ProtocolException("a response that was not asked for");
        }
        current = null;
        if (response.keepsAlive()) {
            target.release(this);
        } else {
            channel.close();
        }
        try {
            exchange.end(response, nowMicros);
        } catch (RuntimeException | Error e) {
            bugs.accept(e);
        }
    }

    /** A reset, or a malformed response: the exchange ends when the channel has closed. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    private void write(Exchange exchange) {
        byte[] ending = target.requestEnding();
        ByteBuf request = channel.alloc().ioBuffer("GET ".length() + exchange.path.length() + ending.length);
        request.writeCharSequence("GET ", StandardCharsets.US_ASCII);
        request.writeBytes(exchange.path.getBytes(StandardCharsets.US_ASCII));
        channel.writeAndFlush(request.writeBytes(ending), channel.voidPromise());
    }

    private void closed() {
        target.forget(this);
        Exchange exchange = current;
        current = null;
        if (exchange != null) {
            exchange.end(Reply.None.CONNECTION_FAILED, RecordClock.nowMicros());
        }
    }
}
