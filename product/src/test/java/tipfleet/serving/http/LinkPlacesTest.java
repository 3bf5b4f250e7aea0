package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.rpc.JsonRpc;

class LinkPlacesTest {
    private static final int LOOPS = 4;

    private record OfLoop(EventLoop loop) implements Backend {
        @Override
        public void answer(Call call, Recipient recipient) {
            throw new AssertionError("nothing is asked");
        }

        @Override
        public boolean ready() {
            return true;
        }
    }

    private record Taken(Channel channel, EventLoop backendsLoop) {}

    private final List<Taken> taken = new CopyOnWriteArrayList<>();
    private final List<Wire> wires = new ArrayList<>();
    private final EventLoopGroup loops = Transport.eventLoops("test-query", LOOPS);
    private final QueryMetrics metrics = new QueryMetrics(new PrometheusRegistry());
    private final QueryServer server = new QueryServer(
            Listening.on(new Endpoint("127.0.0.1", 0)),
            TestServer.PATIENT,
            new JsonRpc(),
            metrics,
            OfLoop::new,
            List.of(new Echo()),
            loops);

    @AfterEach
    void stop() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
        server.close();
        Transport.stop(loops);
    }

    @Test
    void linksThatOneLoopAcceptedEachGetALoopAndItsBackend() throws IOException {
        for (int i = 0; i < LOOPS; i++) {
            Wire link = linkOnTheSameLoop();
            assertThat(link.send("ping").bytes(4)).asString(US_ASCII).isEqualTo("ping");
        }

        assertThat(taken).extracting(Taken::backendsLoop).doesNotHaveDuplicates();
        assertThat(taken).allMatch(each -> each.channel().eventLoop().equals(each.backendsLoop()));
    }

    @Test
    void aClosedLinkLeavesItsLoopToTheNext() throws IOException {
        List<Wire> links = List.of(linkOnTheSameLoop(), linkOnTheSameLoop(), linkOnTheSameLoop(), linkOnTheSameLoop());

        links.get(2).close();
        TestServer.eventually().until(() -> !taken.get(2).channel().isRegistered());
        linkOnTheSameLoop();

        assertThat(taken.getLast().backendsLoop()).isEqualTo(taken.get(2).backendsLoop());
        TestServer.eventually().until(() -> metrics.connections.get() == LOOPS);
    }

    @Test
    void aRetiredPortHasClosedTheLinksThatMoved() throws IOException {
        linkOnTheSameLoop();
        linkOnTheSameLoop();

        server.retire(Refusals.OVERLOADED);

        assertThat(taken).hasSize(2).noneMatch(each -> each.channel().isOpen());
    }

    /** Loops accept in turn, so each of the others gets a health check. */
    private Wire linkOnTheSameLoop() throws IOException {
        for (int i = 1; i < LOOPS; i++) {
            try (Wire check = new Wire(server.port())) {
                assertThat(check.get("/health/live").status()).isEqualTo(200);
            }
        }
        Wire link = new Wire(server.port());
        wires.add(link);
        link.send(Wire.request("GET", "/link", "Connection: upgrade", "Upgrade: echo"));
        assertThat(link.bytes(2)).asString(US_ASCII).isEqualTo("ok");
        return link;
    }

    private final class Echo implements Upgrade {
        @Override
        public String protocol() {
            return "echo";
        }

        @Override
        public boolean isLink() {
            return true;
        }

        @Override
        public void take(Channel channel, HttpRequest request, Backend backend) {
            taken.add(new Taken(channel, ((OfLoop) backend).loop()));
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                    context.writeAndFlush(bytes);
                }
            });
            channel.writeAndFlush(Unpooled.copiedBuffer("ok", US_ASCII));
        }
    }
}
