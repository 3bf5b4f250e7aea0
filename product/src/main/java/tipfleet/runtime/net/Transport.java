package tipfleet.runtime.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tipfleet.runtime.os.Libc;
import tipfleet.runtime.os.LowPriority;

/** The one place that names Netty's transport and socket options. */
public final class Transport {
    /** Bytes that are answered within this time need no acknowledgement of their own. Linux waits 40 ms, by a coarse clock. */
    public static final long ACK_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    static final ChannelOption<Integer> TCP_RTO_MIN_US = new IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45);

    private static final int SHORTEST_RETRANSMISSION_MICROS = 10_000;
    private static final int BACKLOG = 4096;
    private static final int TCP_ESTABLISHED = 1;

    /** What Netty needs for a peer's address. */
    private static final int ADDRESS_BYTES = 26;

    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private Transport() {}

    /** Holds the loop, so that a process without APIs never starts it. */
    private static final class Api {
        static final EventLoop LOOP = eventLoops("api", 1).next();
    }

    private static final class ArchiveReads {
        /** On a small cloud host, one loop carries about 5,000 reads a second and what follows from them. */
        static final EventLoopGroup LOOPS =
                eventLoops("archive-reads", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
    }

    private static final class Duplicate {
        static final MethodHandle DUP = Libc.function("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }

    /** The one loop of all of a process's {@link ApiServer}s and HTTP clients. It only moves bytes. */
    public static EventLoop apiLoop() {
        return Api.LOOP;
    }

    /** One of the loops on which a process reads the archive for queries: the calling thread's own, or else each in turn. */
    public static EventLoop archiveLoop() {
        for (EventExecutor loop : ArchiveReads.LOOPS) {
            if (loop.inEventLoop()) {
                return (EventLoop) loop;
            }
        }
        return ArchiveReads.LOOPS.next();
    }

    /** All of those. */
    public static EventLoopGroup archiveLoops() {
        return ArchiveReads.LOOPS;
    }

    public static EventLoopGroup eventLoops(String name, int threads) {
        return eventLoops(name, threads, DefaultEventExecutorChooserFactory.INSTANCE);
    }

    /** Loops that share out new channels as {@code chooser} says, and not in turn. */
    public static EventLoopGroup eventLoops(String name, int threads, EventExecutorChooserFactory chooser) {
        return eventLoops(Thread.ofPlatform().daemon().name(name + "-", 0).factory(), threads, chooser);
    }

    /** Loops that yield the core to other threads: see {@link LowPriority}. */
    public static EventLoopGroup lowPriorityLoops(String name, int threads, int nice) {
        return eventLoops(LowPriority.threads(name, nice), threads, DefaultEventExecutorChooserFactory.INSTANCE);
    }

    private static EventLoopGroup eventLoops(ThreadFactory factory, int threads, EventExecutorChooserFactory chooser) {
        return new MultiThreadIoEventLoopGroup(
                threads,
                new ThreadPerTaskExecutor(factory),
                chooser,
                loop -> new SocketTaps(EpollIoHandler.newFactory().newHandler(loop)));
    }

    /** Stops the loops without Netty's two-second quiet period. */
    public static void stop(EventLoopGroup loops) {
        loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(3, TimeUnit.SECONDS);
    }

    /** Listens, and returns the listening channel. Must not be called on one of the loops. */
    public static Channel bind(EventLoopGroup loops, InetSocketAddress address, Consumer<Channel> accepted) {
        ChannelFuture bound = server(loops, accepted)
                .channel(EpollServerSocketChannel.class)
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw cannotListen(address, bound.cause());
        }
        return bound.channel();
    }

    /** Like {@link #bind}, on an open listener's socket. That stays open, with its backlog, until both are closed. */
    public static Channel listenBeside(EventLoopGroup loops, Channel listener, Consumer<Channel> accepted) {
        ChannelFactory<ServerChannel> copy = () -> new EpollServerSocketChannel(duplicate(listener));
        return server(loops, accepted)
                .channelFactory(copy)
                .register()
                .syncUninterruptibly()
                .channel();
    }

    private static ServerBootstrap server(EventLoopGroup loops, Consumer<Channel> accepted) {
        return new ServerBootstrap()
                .group(loops)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                // Left alone, epoll accepts one connection for each turn, and a loop with thousands of links turns
                // slowly.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(256))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(initializer(accepted));
    }

    /** Another channel on a listener's socket. It accepts only while its auto-read is on, which it is not at first. */
    public static Channel secondListener(Channel listener, EventLoop loop, ChannelHandler accepted) {
        Channel second = new EpollServerSocketChannel(duplicate(listener));
        second.config().setAutoRead(false);
        second.pipeline().addLast(accepted);
        return loop.register(second).syncUninterruptibly().channel();
    }

    /**
     * Carries an idle connection on as a channel of another loop, where {@code setup} gets it. The first channel reads no more, and stays
     * open for as long, so that its owner can count it and close it. Call it on the first channel's loop.
     */
    public static void continueOn(EventLoop loop, Channel first, Consumer<Channel> setup) {
        first.config().setAutoRead(false);
        int copy = duplicate(first);
        if (copy < 0) {
            first.close();
            return;
        }
        Channel second = new EpollSocketChannel(copy);
        second.closeFuture().addListener(_ -> first.close());
        loop.register(second).addListener(registered -> {
            if (registered.isSuccess()) {
                first.closeFuture().addListener(_ -> second.close());
                // Afterwards, so that the handlers hear of no activation.
                loop.execute(() -> setup.accept(second));
            }
        });
    }

    private static int duplicate(Channel channel) {
        try {
            return (int) Duplicate.DUP.invokeExact(((UnixChannel) channel).fd().intValue());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call dup", e);
        }
    }

    /** How long ago the kernel last received bytes on a connection, to within a few milliseconds; zero if it is closed. */
    public static Duration sinceLastBytes(Channel connection) {
        return Duration.ofMillis(
                connection.isOpen()
                        ? ((EpollSocketChannel) connection).tcpInfo().lastDataRecv()
                        : 0);
    }

    /** Whether the peer has closed its side of a connection, or reset it. */
    public static boolean hasHungUp(Channel connection) {
        return ((EpollSocketChannel) connection).tcpInfo().state() != TCP_ESTABLISHED;
    }

    /**
     * Sends those bytes to the connections in a listener's queue and closes them, at a small part of the cost of channels. Call it on the listener's
     * loop. Returns how many there were.
     *
     * @param reply a direct buffer
     */
    public static int refuseWaiting(Channel listener, ByteBuffer reply, ByteBuffer scratch) {
        Socket socket = (Socket) ((UnixChannel) listener).fd();
        byte[] address = new byte[ADDRESS_BYTES];
        int refused = 0;
        try {
            for (int fd; refused < BACKLOG && (fd = socket.accept(address)) >= 0; refused++) {
                refuse(new FileDescriptor(fd), reply, scratch);
            }
        } catch (IOException _) {
            // The listener's next turn meets the same error, and reports it.
        }
        return refused;
    }

    /** The request is read first, since closing with unread bytes resets the connection, which may destroy the reply. */
    private static void refuse(FileDescriptor connection, ByteBuffer reply, ByteBuffer scratch) throws IOException {
        try {
            connection.read(scratch, 0, scratch.capacity());
            connection.write(reply, 0, reply.limit());
        } catch (IOException _) {
            // The client has gone.
        } finally {
            connection.close();
        }
    }

    /** Has the kernel take no more from a connection while it has this much that it has not begun to send. */
    public static void limitUnsent(Channel connection, int bytes) {
        if (connection.isOpen()) {
            connection.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) bytes);
        }
    }

    /**
     * Has the acknowledgement of the next bytes that arrive wait for whatever is sent in reply. Linux does so only until it has once waited in vain
     * for 40 ms, and then acknowledges at once, in a packet of its own. So call it after each pause of {@link #ACK_PATIENCE_NANOS}.
     */
    public static void delayAcksAgain(Channel connection) {
        try {
            connection.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
        } catch (ChannelException _) {
            // The connection has ended.
        }
    }

    /**
     * Has a lost packet sent again after 10 ms beyond the round trip, and not TCP's usual 200, for which everything behind it waits. Both
     * ends must ask for it, since it also shortens the delay of acknowledgements.
     */
    public static void retransmitSoon(Channel connection) {
        retransmitAfter(connection, 0);
    }

    /** The same with a longer wait, of up to 200 ms. */
    public static void retransmitAfter(Channel connection, long nanos) {
        try {
            connection.config().setOption(TCP_RTO_MIN_US, Math.max(SHORTEST_RETRANSMISSION_MICROS, (int)
                    (nanos / 1000)));
        } catch (ChannelException _) {
            // The connection has ended, or Linux is older than 6.15.
        }
    }

    /** Ends a connection for both sides without the help of its event loop, which sees the end later and closes it. */
    public static void breakConnection(Channel connection) {
        try {
            ((Socket) ((UnixChannel) connection).fd()).shutdown();
        } catch (IOException | NotYetConnectedException _) {
            // It has ended already. The second is Netty's ENOTCONN, as after a reset that the loop has not seen yet.
        }
    }

    /** A client whose channels are set up by {@code created} before they connect. */
    public static Bootstrap client(EventLoopGroup loops, Consumer<Channel> created) {
        return new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(initializer(created));
    }

    private static UncheckedIOException cannotListen(InetSocketAddress address, Throwable cause) {
        return new UncheckedIOException(
                "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause.getMessage(),
                new IOException(cause));
    }

    public static ChannelInitializer<Channel> initializer(Consumer<Channel> setup) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setup.accept(channel);
            }
        };
    }
}
