package tipfleet.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.lab.model.PlainLedger;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.Transport;

/** Serves a {@link PlainLedger} over HTTP, or misbehaves on demand. */
final class FakeReplica implements AutoCloseable {
    enum Mood {
        HONEST,
        REFUSING,
        /** Refuses every transaction as old history, and answers the rest. */
        LACKING_HISTORY,
        /** Answers every transaction after a second, and the rest at once. */
        SLOW_HISTORY,
        /** Takes connections and requests, and never responds, like a paused process. */
        SILENT,
        /** Passes its health check, and closes the connection on any query. */
        HANGING_UP,
        /** Passes its health check, and refuses any query. */
        OVERLOADED,
        /** Fails its health check, and answers any query. */
        UNREADY,
        /** Reports failed payments as successes. */
        LYING
    }

    private final PlainLedger ledger;
    private final EventLoopGroup loop = Transport.eventLoops("fake-replica", 1);
    private final Channel listener;
    final AtomicInteger answers = new AtomicInteger();
    final AtomicInteger lies = new AtomicInteger();
    volatile Mood mood = Mood.HONEST;
    volatile int tip;

    FakeReplica(PlainLedger ledger, int tip) {
        this.ledger = ledger;
        this.tip = tip;
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        listener = Transport.bind(
                loop,
                address,
                channel -> channel.pipeline()
                        .addLast(new HttpServerCodec(), new SimpleChannelInboundHandler<HttpRequest>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
                                serve(channel, request.uri());
                            }
                        }));
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    }

    @Override
    public void close() {
        Transport.stop(loop);
    }

    private void serve(Channel channel, String path) {
        Mood now = mood;
        if (now == Mood.SILENT) {
            return;
        }
        boolean shed = now == Mood.OVERLOADED && !path.equals("/health/ready");
        if (now == Mood.REFUSING || shed || (now == Mood.LACKING_HISTORY && path.startsWith("/v1/transactions"))) {
            String code = shed ? "overloaded" : now == Mood.REFUSING ? "no_tip" : "history_unavailable";
            var refusal =
                    response(503, "{\"error\":{\"code\":\"" + code + "\",\"message\":\"later\",\"retryable\":true}}");
            refusal.headers().set("Retry-After", 1);
            channel.writeAndFlush(refusal);
        } else if (path.equals("/health/ready")) {
            channel.writeAndFlush(response(now == Mood.UNREADY ? 503 : 200, "{}"));
        } else if (now == Mood.HANGING_UP) {
            channel.close();
        } else if (now == Mood.SLOW_HISTORY && path.startsWith("/v1/transactions")) {
            FullHttpResponse answer = answer(path, false);
            channel.eventLoop().schedule(() -> channel.writeAndFlush(answer), 1, TimeUnit.SECONDS);
        } else {
            channel.writeAndFlush(answer(path, now == Mood.LYING));
        }
    }

    private FullHttpResponse answer(String path, boolean lying) {
        int sequence = tip;
        Block block = ledger.block(sequence);
        PlainLedger.Answer answer = ledger.answer(path, block);
        String body = answer.body().toString();
        String told = lying ? body.replace("failed", "success") : body;
        lies.addAndGet(told.equals(body) ? 0 : 1);
        var response = response(answer.status(), told);
        response.headers().set("Ledger-Block", block.height() + ":" + block.hash());
        response.headers().set("Ledger-Epoch", sequence);
        answers.incrementAndGet();
        return response;
    }

    private static FullHttpResponse response(int status, String body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.copiedBuffer(body, UTF_8));
        response.headers().set("Content-Length", response.content().readableBytes());
        return response;
    }
}
