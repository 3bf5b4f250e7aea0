package tipfleet.serving.link;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Network;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** A replica's real port and links, with a test behind them. */
public final class ScriptedPort {
    private ScriptedPort() {}

    /** Listens on a free port. A search that misses the page cache moves to a virtual thread. */
    public static QueryServer start(
            String name,
            Network network,
            LinkUpgrade.Answers answers,
            Function<Search, Findings> disk,
            BooleanSupplier ready,
            BooleanSupplier lacksShare,
            Consumer<Channel> opened,
            EventLoopGroup loops) {
        var metrics = new QueryMetrics(new PrometheusRegistry());
        var searches =
                new DiskSearches(disk, Workers.threads(1, Thread.ofVirtual().factory()));
        var upgrade = new LinkUpgrade(name, network, answers, searches, metrics);
        Upgrade noting = new Upgrade() {
            @Override
            public String protocol() {
                return upgrade.protocol();
            }

            @Override
            public void take(Channel channel, HttpRequest request, Backend backend) {
                opened.accept(channel);
                upgrade.take(channel, request, backend);
            }
        };
        Backend backend = new Backend() {
            @Override
            public void answer(Call call, Recipient recipient) {
                throw new AssertionError("a gateway asks over its link");
            }

            @Override
            public boolean ready() {
                return ready.getAsBoolean();
            }

            @Override
            public boolean lacksShare() {
                return lacksShare.getAsBoolean();
            }
        };
        return new QueryServer(
                Listening.on(new Endpoint("127.0.0.1", 0)),
                TestServer.PATIENT,
                new JsonRpc(),
                metrics,
                _ -> backend,
                List.of(noting),
                loops);
    }
}
