package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.awaitility.core.ConditionFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.ListSnapshot;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.executor.SnapshotSource;
import tipfleet.serving.replica.QueryPort;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.storage.search.Findings;

/** A real query server on a free port, at tip A9 of the {@link Sample}. Closing it checks that no pin leaked. */
public final class TestServer implements AutoCloseable {
    /** The defaults, except that a busy test machine is never taken for an overloaded one. */
    public static final QueryLimits PATIENT =
            limits(QueryLimits.DEFAULT.connections(), 64 << 20, Duration.ofSeconds(60));

    /** What every test server and gateway is in. */
    public static final Network NETWORK = Network.loopback(Credentials.generate());

    public final ManualGate gate = new ManualGate();
    public final ListSnapshot snapshot = gate.moveTo(A7, A8, A9);
    public final QueryServer server;
    public final SnapshotSource source;

    final EventLoopGroup loops = Transport.eventLoops("test-query", 1);
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final List<Wire> wires = new ArrayList<>();

    public TestServer() {
        this(PATIENT, new JsonRpc());
    }

    public TestServer(QueryLimits limits, RpcHandler rpc) {
        this(limits, rpc, false);
    }

    public TestServer(QueryLimits limits, RpcHandler rpc, boolean serveLost) {
        this(Listening.on(new Endpoint("127.0.0.1", 0)), limits, rpc, serveLost);
    }

    TestServer(Listening listening) {
        this(listening, PATIENT, new JsonRpc(), false);
    }

    private TestServer(Listening listening, QueryLimits limits, RpcHandler rpc, boolean serveLost) {
        source = new SnapshotSource(gate, rpc, new QueryMetrics(registry), limits.queueDelay(), serveLost);
        server = QueryPort.start("test", listening, limits, NETWORK, source, search -> Findings.none(search), loops);
    }

    public static QueryLimits limits(int connections, long bufferedBytes, Duration timeouts) {
        return new QueryLimits(
                connections,
                QueryLimits.DEFAULT.bodyBytes(),
                bufferedBytes,
                timeouts,
                timeouts,
                Duration.ofSeconds(60));
    }

    public static ConditionFactory eventually() {
        return await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(30));
    }

    /** Gives the call straight to the backend. The result fails if it is answered. */
    public CompletableFuture<Refused> refusalOf(Call call) {
        var refusal = new CompletableFuture<Refused>();
        loops.execute(() -> source.backendOf(loops.next()).answer(call, new Recipient() {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void answered(TipName tip, Answer answer) {
                refusal.completeExceptionally(new AssertionError("it was answered"));
            }

            @Override
            public void refused(Refused refused) {
                refusal.complete(refused);
            }
        }));
        return refusal;
    }

    public Wire connect() throws IOException {
        return connect("127.0.0.1");
    }

    public Wire connect(String from) throws IOException {
        wires.add(new Wire(server.port(), from));
        return wires.getLast();
    }

    public Wire.Response get(String target, String... headers) throws IOException {
        try (Wire wire = new Wire(server.port())) {
            return wire.get(target, headers);
        }
    }

    public String metrics() {
        return new String(Metrics.text(registry), UTF_8);
    }

    @Override
    public void close() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
        server.close();
        eventually().until(gate::pins, pins -> pins == 0);
        Transport.stop(loops);
    }
}
