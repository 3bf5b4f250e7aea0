package tipfleet.serving.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.balance.ReplicaAddress;

/** Answers every query with its own name, or misbehaves on demand. */
final class ScriptedReplica implements AutoCloseable {
    /** All but the last two pass their health checks. */
    enum Mood {
        ANSWERING,
        REFUSING,
        HANGING_UP,
        BABBLING,
        /** Keeps each query until {@link #answerKept}. */
        WORKING,
        /** As behind a lossy link: it keeps each query, and its health checks are slow, but it is never long silent. */
        LOSSY,
        UNREADY,
        PAUSED
    }

    final String name;
    final AtomicInteger queries = new AtomicInteger();
    final AtomicInteger healthChecks = new AtomicInteger();
    final List<Channel> streams = new CopyOnWriteArrayList<>();
    volatile Mood mood = Mood.ANSWERING;

    /** Connections that have carried a request, and that the other side has not closed. */
    final Set<Channel> connections = ConcurrentHashMap.newKeySet();

    private final List<Channel> kept = new CopyOnWriteArrayList<>();
    private final EventLoopGroup loop = Transport.eventLoops("scripted-replica", 1);
    private final Channel listener;

    ScriptedReplica(String name) {
        this.name = name;
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        listener = Transport.bind(
                loop,
                address,
                channel -> channel.pipeline()
                        .addLast(new HttpRequestDecoder(), new SimpleChannelInboundHandler<HttpRequest>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
                                serve(channel, request.uri());
                            }

                            @Override
                            public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
                                context.close();
                            }
                        }));
    }

    ReplicaAddress address() {
        int port = ((InetSocketAddress) listener.localAddress()).getPort();
        return ReplicaAddress.resolve(URI.create("http://127.0.0.1:" + port));
    }

    boolean isKeepingAQuery() {
        return kept.stream().anyMatch(Channel::isOpen);
    }

    void answerKept() {
        List<Channel> due = List.copyOf(kept);
        kept.clear();
        due.forEach(channel -> respond(channel, 200));
    }

    @Override
    public void close() {
        Transport.stop(loop);
    }

    private void serve(Channel channel, String target) {
        boolean healthCheck = target.equals("/health/ready");
        (healthCheck ? healthChecks : queries).incrementAndGet();
        if (connections.add(channel)) {
            channel.closeFuture().addListener(_ -> connections.remove(channel));
        }
        Mood now = mood;
        if (healthCheck && now == Mood.LOSSY) {
            channel.eventLoop().schedule(() -> respond(channel, 200), 115, TimeUnit.MILLISECONDS);
            return;
        }
        switch (healthCheck && now != Mood.UNREADY && now != Mood.PAUSED ? Mood.ANSWERING : now) {
            case ANSWERING -> answer(channel, target);
            case REFUSING, UNREADY -> respond(channel, target.equals("/rpc") ? 429 : 503);
            case HANGING_UP -> channel.close();
            case BABBLING -> write(channel, "SSH-2.0\r\n\r\n");
            case WORKING, LOSSY -> kept.add(channel);
            case PAUSED -> {}
        }
    }

    private void answer(Channel channel, String target) {
        if (target.equals("/v1/stream")) {
            streams.add(channel);
            write(channel, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nevent: tip\ndata: " + name + "\n\n");
        } else {
            respond(channel, 200);
        }
    }

    private void respond(Channel channel, int status) {
        write(channel, "HTTP/1.1 " + status + " X\r\nContent-Length: " + name.length() + "\r\n\r\n" + name);
    }

    private static void write(Channel channel, String text) {
        channel.writeAndFlush(Unpooled.copiedBuffer(text, UTF_8));
    }
}
