package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A9;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.JsonRpc;

/** A request that may have sent a transaction is never told to retry. */
class SentTransactionsTest implements Backend {
    private static final String SEND = Wire.post("/rpc", "eth_sendRawTransaction");
    private static final int LARGE_BYTES = 20 << 20;

    private final EventLoopGroup loops = Transport.eventLoops("test", 1);
    private final QueryServer server = new QueryServer(
            Listening.on(new Endpoint("127.0.0.1", 0)),
            TestServer.limits(9, 1 << 20, Duration.ofSeconds(60)),
            new JsonRpc(),
            new QueryMetrics(new PrometheusRegistry()),
            _ -> this,
            List.of(),
            loops);

    private volatile long delayMillis;

    @AfterEach
    void stop() {
        server.close();
        Transport.stop(loops);
    }

    @Test
    void notWhenLargeAnswersHaveNoRoom() throws IOException {
        try (Wire hoarder = new Wire(server.port()).send(Wire.request("GET", "/v1/tip"));
                Wire sender = new Wire(server.port())) {
            assertThat(hoarder.readHead().status()).isEqualTo(200);

            Wire.Response response = sender.send(SEND).read();

            assertThat(response.status()).isEqualTo(200);
            assertThat(response.body().length()).isEqualTo(LARGE_BYTES);
        }
    }

    @Test
    void notWhenItsClientHasClosedItsSideAndTheNodeIsSlow() throws IOException {
        delayMillis = 1800;
        try (Wire sender = new Wire(server.port()).send(SEND)) {
            sender.socket.shutdownOutput();

            assertThat(sender.read().status()).isEqualTo(200);
        }
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        TipName tip = call.isRpc() ? null : new TipName(1, BlockName.of(A9.header()));
        Answer answer = new Answer(Status.OK, ByteBuffer.allocate(LARGE_BYTES));
        loops.schedule(() -> recipient.answered(tip, answer), delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public boolean maySend(byte[] body) {
        return body.length > 0;
    }
}
