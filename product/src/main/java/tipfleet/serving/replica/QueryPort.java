package tipfleet.serving.replica;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Function;
import java.util.stream.Stream;
import tipfleet.runtime.net.Network;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.executor.SnapshotSource;
import tipfleet.serving.http.Listening;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.link.LinkUpgrade;
import tipfleet.serving.peer.SearchUpgrade;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.websocket.WebSocketUpgrade;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** Puts a replica's query port together: HTTP for clients and links for gateways, both answered from its snapshots, and links for other replicas' searches. */
public final class QueryPort {
    private QueryPort() {}

    /** Listens, or throws {@link SetupException}. */
    public static QueryServer start(
            String replicaId,
            Listening listening,
            QueryLimits limits,
            Network network,
            SnapshotSource source,
            Function<Search, Findings> history,
            EventLoopGroup loops,
            Upgrade... more) {
        LinkUpgrade links = new LinkUpgrade(
                replicaId,
                network,
                (loop, epoch, block, call, recipient) -> source.backendOf(loop).answerAt(epoch, block, call, recipient),
                new DiskSearches(history, source.diskReaders),
                source.metrics);
        return new QueryServer(
                listening,
                limits.besideOpenFiles(),
                source.rpc,
                source.metrics,
                source::backendOf,
                Stream.concat(
                                Stream.of(
                                        links,
                                        new SearchUpgrade(network, history, source.diskReaders),
                                        new WebSocketUpgrade()),
                                Stream.of(more))
                        .toList(),
                loops);
    }

    public static SnapshotSource source(
            TipGate gate, PrometheusRegistry registry, QueryLimits limits, boolean serveLost) {
        return new SnapshotSource(gate, new JsonRpc(), new QueryMetrics(registry), limits.queueDelay(), serveLost);
    }
}
