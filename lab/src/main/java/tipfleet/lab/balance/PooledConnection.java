package tipfleet.lab.balance;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.Transport;

/** A kept-alive connection to a replica, which carries one exchange at a time. */
final class PooledConnection extends ByteToMessageDecoder {
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Target target;
    private final Owner owner;
    private final Channel channel;
    private @Nullable Exchange current;
    private long answeredMicros = NEVER;

    /** Begins to connect. Call {@link #send} before returning to the loop. */
    PooledConnection(Target target, Owner owner) {
        this.target = target;
        this.owner = owner;
        ChannelFuture connecting = Transport.client(
                        owner.loop(), created -> created.pipeline().addLast(this))
                .connect(target.address().socket());
        channel = connecting.channel();
        // With no descriptor to be had, the channel is a stand-in that never opens, and so never closes.
        ChannelFuture ended = connecting.cause() == null ? channel.closeFuture() : connecting;
        // Deferred, so that a connection which fails at once does not end its exchange inside the caller.
        ended.addListener(_ -> owner.loop().execute(this::closed));
    }

    void send(Exchange exchange) {
        current = exchange;
        if (channel.isActive()) {
            if (!isWarm(exchange.sentMicros)) {
                Transport.delayAcksAgain(channel);
            }
            write(exchange);
        }
    }

    /** Whether the last response has yet to be acknowledged, which a request does at no cost. */
    boolean isWarm(long nowMicros) {
        return nowMicros - answeredMicros < Transport.ACK_PATIENCE_NANOS / 1000;
    }

    /** Gives up on the exchange, if it is this connection's. Its response may yet come, so the connection goes too. */
    void abandon(Exchange exchange, long nowMicros) {
        if (exchange.equals(current)) {
            current = null;
            close();
            fail(exchange, Exchange.Failure.TIMED_OUT, nowMicros);
        }
    }

    void close() {
        if (channel.isRegistered()) {
            channel.close();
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
        long nowMicros = owner.nowMicros();
        target.heardMicros = nowMicros;
        Exchange exchange = current;
        Response response = Response.read(in);
        if (response == null) {
            return;
        }
        if (exchange == null || in.isReadable()) {
            throw new ProtocolException("a response that was not asked for");
        }
        current = null;
        answeredMicros = nowMicros;
        if (response.keepsAlive()) {
            target.release(this);
        } else {
            close();
        }
        try {
            exchange.end(response, nowMicros);
        } catch (RuntimeException | Error e) {
            owner.bugs().accept(e);
        }
    }

    /** A reset, or a malformed response: the exchange ends when the channel has closed. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }

    private void write(Exchange exchange) {
        ByteBuf request = channel.alloc().ioBuffer();
        exchange.writeRequest(request);
        channel.writeAndFlush(request, channel.voidPromise());
    }

    private void closed() {
        target.forget(this);
        Exchange exchange = current;
        current = null;
        if (exchange != null) {
            fail(exchange, Exchange.Failure.CONNECTION_FAILED, owner.nowMicros());
        }
    }

    private void fail(Exchange exchange, Exchange.Failure reason, long nowMicros) {
        // A server that is only slow to answer or to accept has sound connections, and new ones would add to its load.
        boolean broke = reason == Exchange.Failure.CONNECTION_FAILED && answeredMicros != NEVER;
        if (broke || target.heardMicros < exchange.sentMicros) {
            target.closeIdle();
        }
        exchange.end(reason, nowMicros);
    }
}
