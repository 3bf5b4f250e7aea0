package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.testing.KnownIssue;

/** A port with more connections than it can go round in 2 s. Sleeps stand for the time that a cold or starved core takes. */
class FloodTest implements Backend {
    private static final int CROWD = 300;
    private static final Duration SLOW = Duration.ofMillis(10);

    private final EventLoopGroup loop = Transport.eventLoops("starved", 1);
    private final QueryServer server = new QueryServer(
            Listening.on(new Endpoint("127.0.0.1", 0)),
            TestServer.PATIENT,
            new JsonRpc(),
            new QueryMetrics(new PrometheusRegistry()),
            _ -> this,
            List.of(),
            loop);
    private final List<Wire> crowd = new ArrayList<>();
    private final AtomicInteger chancesForImports = new AtomicInteger();
    private final AtomicInteger calls = new AtomicInteger();
    private volatile boolean refusalsAreSlow;

    @BeforeEach
    void connect() throws IOException {
        while (crowd.size() < CROWD) {
            crowd.add(new Wire(server.port()));
            crowd.getLast().get("/health/live");
        }
    }

    @AfterEach
    void stop() throws IOException {
        for (Wire wire : crowd) {
            wire.close();
        }
        server.close();
        Transport.stop(loop);
    }

    @Test
    void queriesThatHaveLainUnreadForLongAreRefusedAtNoFurtherCost() throws Exception {
        sendAll(Wire.request("GET", "/v1/blocks/1"));

        int refusedUnread = 0;
        for (Wire wire : crowd) {
            var response = wire.read();
            assertThat(response.status()).isEqualTo(503);
            refusedUnread += response.at("/error/code").equals("overloaded") ? 1 : 0;
        }

        assertThat(calls.get() * SLOW.toMillis()).as("the time spent on calls").isLessThan(1700);
        assertThat(refusedUnread).isEqualTo(CROWD - calls.get());
        assertThat(crowd.getFirst().get("/v1/blocks/x").status()).isEqualTo(400);
        assertThat(chancesForImports).hasValue(refusedUnread);
    }

    @Test
    void jsonRpcIsShedTooAndItsRefusalNamesTheCall() throws Exception {
        sendAll(Wire.post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":\"mine\",\"method\":\"eth_blockNumber\"}"));

        for (Wire wire : crowd) {
            var response = wire.read();
            assertThat(response.status()).isEqualTo(429);
            assertThat(response.at("/id")).isEqualTo("mine");
        }
        assertThat(calls.get() * SLOW.toMillis()).as("the time spent on calls").isLessThan(1700);
    }

    /** On a core that is slow enough, any refusal costs as much as a call does here. */
    @Test
    void everyRefusalComesWithinTwoSecondsHoweverSlowTheCore() throws Exception {
        refusalsAreSlow = true;
        long beganNanos = System.nanoTime();
        sendAll(Wire.post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}"));

        for (Wire wire : crowd) {
            assertThat(wire.read().status()).isEqualTo(429);
        }

        Duration took = Duration.ofNanos(System.nanoTime() - beganNanos);
        KnownIssue.shows(() -> assertThat(took).isLessThan(Duration.ofSeconds(2)));
    }

    /** On the loop, so that it reads none of them meanwhile. */
    private void sendAll(String request) throws Exception {
        loop.submit(() -> {
                    for (Wire wire : crowd) {
                        wire.send(request);
                    }
                    return null;
                })
                .get();
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        calls.incrementAndGet();
        work();
        recipient.refused(Refusals.NOT_READY);
    }

    @Override
    public void refusedUnread() {
        chancesForImports.incrementAndGet();
        if (refusalsAreSlow) {
            work();
        }
    }

    private static void work() {
        for (long end = System.nanoTime() + SLOW.toNanos(); System.nanoTime() < end; ) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }

    @Override
    public boolean ready() {
        return true;
    }
}
