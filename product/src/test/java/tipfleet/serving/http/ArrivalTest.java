package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.rpc.JsonRpc;

class ArrivalTest implements Backend {
    private static final Duration STALL = Duration.ofMillis(300);

    private final Map<String, Duration> waits = new ConcurrentHashMap<>();

    @Test
    void theDeadlineOfAFirstRequestCountsTheTimeUntilItsConnectionWasAccepted() throws Exception {
        EventLoopGroup loop = Transport.eventLoops("stalled", 1);
        try (QueryServer server = new QueryServer(
                        Listening.on(new Endpoint("127.0.0.1", 0)),
                        TestServer.PATIENT,
                        new JsonRpc(),
                        new QueryMetrics(new PrometheusRegistry()),
                        _ -> this,
                        List.of(),
                        loop);
                Wire old = new Wire(server.port())) {
            old.get("/v1/tip");

            // The old connection's request makes a round just before the new one is read, so the loop seems to keep up.
            try (Wire fresh = loop.submit(() -> {
                        old.send(Wire.request("GET", "/v1/tip"));
                        Wire wire = new Wire(server.port()).send(Wire.request("GET", "/v1/blocks/1"));
                        Thread.sleep(STALL);
                        return wire;
                    })
                    .get()) {
                fresh.read();
            }

            assertThat(waits.get("/v1/blocks/1")).isGreaterThan(STALL.dividedBy(2));
        } finally {
            Transport.stop(loop);
        }
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        waits.put(
                call.target(),
                Duration.ofNanos(System.nanoTime() - call.deadline().arrivedNanos()));
        recipient.refused(Refusals.OVERLOADED);
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public void release() {}
}
