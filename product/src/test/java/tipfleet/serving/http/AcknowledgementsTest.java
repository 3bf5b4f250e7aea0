package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.rpc.JsonRpc;

@Timeout(120)
class AcknowledgementsTest implements Backend {
    private final EventLoopGroup loops = Transport.eventLoops("acknowledgements", 1);
    private final BlockingQueue<Recipient> arrived = new LinkedBlockingQueue<>();
    private final Semaphore responses = new Semaphore(0);

    /** Each request is held for longer than Linux delays an acknowledgement. A busy machine may be too slow to see the delay, so it tries again. */
    @Test
    void requestAfterASlowOneIsNotAcknowledgedInAPacketOfItsOwn() {
        try (var server = new QueryServer(
                Listening.on(new Endpoint("127.0.0.1", 0)),
                TestServer.PATIENT,
                new JsonRpc(),
                new QueryMetrics(new PrometheusRegistry()),
                _ -> this,
                List.of(),
                loops)) {
            var client = (EpollSocketChannel)
                    Transport.client(loops, channel -> channel.pipeline().addLast(new Reader()))
                            .connect("127.0.0.1", server.port())
                            .syncUninterruptibly()
                            .channel();

            TestServer.eventually().until(() -> {
                client.writeAndFlush(Unpooled.copiedBuffer(Wire.request("GET", "/v1/tip"), US_ASCII));
                Recipient recipient = arrived.take();
                boolean delayed = client.tcpInfo().unacked() > 0;
                Thread.sleep(60);
                loops.execute(() -> recipient.refused(Refusals.OVERLOADED));
                responses.acquire();
                return delayed;
            });
        } finally {
            Transport.stop(loops);
        }
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        arrived.add(recipient);
    }

    @Override
    public boolean ready() {
        return true;
    }

    private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf response) {
            responses.release();
        }
    }
}
