package tipfleet.lab.balance;

import static io.netty.channel.epoll.EpollIoOps.EPOLLIN;
import static io.netty.channel.epoll.EpollIoOps.EPOLLOUT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.Transport;

/**
 * A kept-alive connection to a replica, which carries one exchange at a time. It is a bare socket on the loop: a channel and its
 * pipeline are a dozen objects, and among hundreds of connections each is a wait for memory.
 */
final class PooledConnection implements EpollIoHandle {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_QUICKACK = 12;

    private enum State {
        CONNECTING,
        OPEN,
        CLOSED
    }

    private final Target target;
    private final Owner owner;
    private final Packets packets;
    private State state = State.CONNECTING;
    private @Nullable Socket socket;
    private @Nullable IoRegistration registration;
    private @Nullable Exchange current;

    /** The end of a request that the socket had no room for. While there is one, the loop watches for room and for nothing else. */
    private @Nullable ByteBuf unsent;

    /** The beginning of a response that came in several packets. */
    private @Nullable ByteBuf unread;

    private long answeredMicros = NEVER;

    PooledConnection(Target target, Owner owner, Packets packets) {
        this.target = target;
        this.owner = owner;
        this.packets = packets;
    }

    /** The first call connects. */
    void send(Exchange exchange) {
        current = exchange;
        try {
            if (state == State.CONNECTING) {
                unsent = Unpooled.copiedBuffer(packets.requestOf(exchange));
                connect(target.address().socket());
            } else if (state == State.OPEN) {
                write(exchange);
            }
        } catch (IOException | ChannelException _) {
            close();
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

    @Override
    public FileDescriptor fd() {
        return socket();
    }

    @Override
    public void handle(IoRegistration watch, IoEvent event) {
        try {
            if (state == State.CONNECTING && socket().finishConnect()) {
                state = State.OPEN;
            }
            if (state != State.OPEN) {
                return;
            }
            if (unsent == null) {
                read();
                return;
            }
            packets.send(socket(), unsent);
            if (!unsent.isReadable()) {
                unsent = null;
                watch.submit(EPOLLIN);
            }
        } catch (IOException _) {
            close();
        } catch (RuntimeException | Error e) {
            owner.bugs().accept(e);
        }
    }

    @Override
    public void close() {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        target.forget(this);
        if (registration != null) {
            registration.cancel();
        }
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException _) {
            // The descriptor is free all the same.
        }
        // Deferred, so that a connection which fails at once does not end its exchange inside the caller.
        if (current != null && !owner.loop().isShuttingDown()) {
            owner.loop().execute(this::failCurrent);
        }
    }

    private Socket socket() {
        return Objects.requireNonNull(socket);
    }

    private void connect(InetSocketAddress address) throws IOException {
        socket = LinuxSocket.newSocketStream(address.getAddress() instanceof Inet6Address);
        socket.setTcpNoDelay(true);
        socket.connect(address);
        // On the loop's own thread, this is done when it returns.
        Future<IoRegistration> registered = ((IoEventLoop) owner.loop()).register(this);
        if (!registered.isSuccess()) {
            throw new IOException(registered.cause());
        }
        registration = registered.getNow();
        registration.submit(EPOLLOUT);
        owner.loop().schedule(this::closeUnlessConnected, CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void closeUnlessConnected() {
        if (state == State.CONNECTING) {
            close();
        }
    }

    private void write(Exchange exchange) throws IOException {
        if (!isWarm(exchange.sentMicros)) {
            // See Transport.delayAcksAgain.
            socket().setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
        }
        ByteBuf request = packets.requestOf(exchange);
        packets.send(socket(), request);
        if (request.isReadable()) {
            unsent = Unpooled.copiedBuffer(request);
            Objects.requireNonNull(registration).submit(EPOLLOUT);
        }
    }

    private void read() throws IOException {
        ByteBuf in = packets.receive(socket());
        if (!in.isReadable()) {
            return;
        }
        long nowMicros = owner.nowMicros();
        target.heardMicros = nowMicros;
        if (unread != null) {
            in = unread.writeBytes(in);
        }
        Response response = Response.read(in);
        if (response == null) {
            unread = unread == null ? Unpooled.buffer(2 * in.readableBytes()).writeBytes(in) : unread;
            return;
        }
        Exchange exchange = current;
        if (exchange == null || in.isReadable()) {
            throw new ProtocolException("a response that was not asked for");
        }
        current = null;
        unread = null;
        answeredMicros = nowMicros;
        if (response.keepsAlive()) {
            target.release(this);
        } else {
            close();
        }
        exchange.end(response, nowMicros);
    }

    private void failCurrent() {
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
