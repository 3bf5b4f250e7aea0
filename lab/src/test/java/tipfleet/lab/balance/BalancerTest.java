package tipfleet.lab.balance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tipfleet.runtime.net.Transport;

/** The server answers with the name of the connection, but never to a health check or to {@code /hang}. */
@Timeout(60)
class BalancerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final String LARGE = "0123456".repeat(100_000);

    private final EventLoopGroup loops = Transport.eventLoops("balancer", 1);
    private final EventLoop loop = loops.next();
    private final AtomicLong micros = new AtomicLong();
    private final Channel listener = Transport.bind(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel -> channel.pipeline().addLast(new Server()));
    private final Balancer balancer = new Balancer(
            new Owner(loop, micros::get, _ -> {}),
            List.of(ReplicaAddress.resolve(
                    URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort()))),
            1,
            100,
            TIMEOUT,
            TIMEOUT,
            new SplittableRandom(1));

    @AfterEach
    void stop() {
        Transport.stop(loops);
    }

    @Test
    void warmConnectionsTakeTurnsAndColdOnesAreLeftAlone() {
        Set<String> opened = openThree();

        assertThat(usedByThreeInARow()).hasSize(3).isEqualTo(opened);
        micros.addAndGet(1_000_000);
        assertThat(usedByThreeInARow()).hasSize(1).isSubsetOf(opened);
    }

    @Test
    void timeoutAtAServerThatAnswersOthersClosesNoOtherConnection() {
        CompletableFuture<String> hung = onLoop("/hang");
        Set<String> opened = openThree();

        loop.execute(() -> balancer.sweep(micros.addAndGet(TIMEOUT.toNanos() / 1000)));

        assertThat(hung.join()).isEqualTo("TIMED_OUT");
        assertThat(usedByThreeInARow()).isSubsetOf(opened);
    }

    @Test
    void onLoopbackOnlyFourConnectionsTakeTurnsAfterABurst() {
        assertThat(open(20)).hasSize(20);

        assertThat(Stream.generate(() -> onLoop("/").join()).limit(20).distinct())
                .hasSize(4);
    }

    @Test
    void requestThatOverfillsTheSocketArrivesWholeOnANewConnectionAndOnAUsedOne() {
        String path = "/length?" + "x".repeat(20 << 20);
        String length = Integer.toString(("GET " + path + " HTTP/1.1\r\nHost: "
                        + balancer.targets().getFirst().address().url().getAuthority() + "\r\n\r\n")
                .length());

        assertThat(onLoop(path).join()).isEqualTo(length);
        assertThat(onLoop(path).join()).isEqualTo(length);
    }

    @Test
    void responsesOfManyPacketsArriveWholeSideBySide() {
        var bodies = loop.submit(() -> List.of(send("/large"), send("/large")))
                .syncUninterruptibly()
                .getNow();

        assertThat(bodies).allMatch(body -> body.join().equals(LARGE));
    }

    @Test
    void connectionThatIsClosedOrRefusedFailsItsExchange() {
        assertThat(onLoop("/close").join()).isEqualTo("CONNECTION_FAILED");

        listener.close().syncUninterruptibly();
        assertThat(onLoop("/").join()).isEqualTo("CONNECTION_FAILED");
    }

    private Set<String> openThree() {
        return open(3);
    }

    private Set<String> open(int count) {
        return loop
                .submit(() -> Stream.generate(() -> send("/")).limit(count).toList())
                .syncUninterruptibly()
                .getNow()
                .stream()
                .map(CompletableFuture::join)
                .collect(Collectors.toSet());
    }

    private Set<String> usedByThreeInARow() {
        return Stream.generate(() -> onLoop("/").join()).limit(3).collect(Collectors.toSet());
    }

    private CompletableFuture<String> onLoop(String path) {
        return loop.submit(() -> send(path)).syncUninterruptibly().getNow();
    }

    private CompletableFuture<String> send(String path) {
        var outcome = new CompletableFuture<String>();
        balancer.send(new Exchange(balancer.targets().getFirst(), path, micros.get()) {
            @Override
            protected void responded(Response response, long nowMicros) {
                outcome.complete(response.body().toString(US_ASCII));
            }

            @Override
            protected void unanswered(Failure reason, long nowMicros) {
                outcome.complete(reason.name());
            }
        });
        return outcome;
    }

    private static final class Server extends SimpleChannelInboundHandler<ByteBuf> {
        private final StringBuilder received = new StringBuilder();

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
            received.append(packet.toString(US_ASCII));
            if (received.indexOf("\r\n\r\n", received.length() - 4) < 0) {
                return;
            }
            String request = received.toString();
            received.setLength(0);
            if (request.startsWith("GET / ")) {
                answer(context, context.channel().remoteAddress().toString());
            } else if (request.startsWith("GET /length")) {
                answer(context, Integer.toString(request.length()));
            } else if (request.startsWith("GET /large")) {
                answer(context, LARGE);
            } else if (request.startsWith("GET /close")) {
                context.close();
            }
        }

        private static void answer(ChannelHandlerContext context, String body) {
            context.writeAndFlush(Unpooled.copiedBuffer(
                    "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body, US_ASCII));
        }
    }
}
