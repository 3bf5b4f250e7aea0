package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Sample;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.usage.Client;

/** The calls that a port makes by itself for one request. */
class InnerCallsTest implements Backend {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final TipName TIP = new TipName(1, BlockName.of(Sample.A9.header()));

    private final List<Call> calls = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @CsvSource({"/v1/tip,2", "/v2/api?chainid=1&module=proxy&action=eth_blockNumber,3"})
    void allHaveTheRequestsDeadlineAndTheClientThatItsProxyNames(String target, int count) throws IOException {
        EventLoopGroup loops = Transport.eventLoops("test", 1);
        try (QueryServer server = new QueryServer(
                        Listening.on(new Endpoint("127.0.0.1", 0)),
                        new QueryLimits(
                                10, 1000, 1 << 20, MINUTE, MINUTE, MINUTE, TrustedProxies.parse(List.of("127.0.0.1"))),
                        new JsonRpc(),
                        new QueryMetrics(new PrometheusRegistry()),
                        _ -> this,
                        List.of(),
                        loops);
                Wire proxy = new Wire(server.port())) {
            assertThat(proxy.get(target, "Ledger-After: " + TIP.block(), "X-Forwarded-For: wallet")
                            .status())
                    .isEqualTo(200);
        } finally {
            Transport.stop(loops);
        }

        assertThat(calls)
                .hasSize(count)
                .extracting(Call::deadline)
                .containsOnly(calls.getFirst().deadline());
        assertThat(calls)
                .extracting(Call::client)
                .containsOnly(Client.named("wallet").share());
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        calls.add(call);
        recipient.answered(TIP, new Answer(Status.OK, StandardCharsets.UTF_8.encode("{\"result\":\"0x1\"}")));
    }

    @Override
    public boolean ready() {
        return true;
    }
}
