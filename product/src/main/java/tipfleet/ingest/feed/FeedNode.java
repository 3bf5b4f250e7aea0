package tipfleet.ingest.feed;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Metrics;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.relay.BlockFiles;
import tipfleet.storage.relay.Relay;

/** Wires the feed's parts together. */
public final class FeedNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedNode.class);

    private final Resources resources = new Resources();
    private final PrometheusRegistry metrics = new PrometheusRegistry();

    private FeedNode() {}

    public static FeedNode start(FeedSettings settings, Network network) throws IOException {
        FeedNode node = new FeedNode();
        try {
            node.open(settings, network);
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    @Override
    public void close() {
        resources.close();
    }

    private void open(FeedSettings settings, Network network) throws IOException {
        DataDirectory data = resources.add(network.openData(settings.data(), "feed"));
        Spool spool = new Spool(data.resolve("blocks"), System::nanoTime);
        MemoryFile memory = resources.add(new MemoryFile(data));
        int relayPort = Ports.relay(settings.port());
        Registrar registrar = new Registrar(
                new Peer(settings.id(), network.advertised(settings.port()), network.advertised(relayPort)), memory);
        Relay relay = resources.add(
                Relay.start(network, relayPort, eventLoop("relay").next(), new Files(memory, spool), metrics));
        memory.onStored(relay::release);
        resources.add(CoordinatorLinks.ofFeed(
                network, eventLoop("links"), settings.coordinators(), registrar::received, registrar::closed));
        Intake intake = new Intake(registrar, memory, resources.add(new History(network.apiClient())), spool, relay);
        sweepEverySecond(registrar, spool);
        describe(data, registrar, spool);

        ApiServer api = resources.add(ApiServer.bind(network, settings.port()));
        api.route(
                        "POST",
                        "/v1/blocks",
                        new PublishRoute(new BodyBudget(settings.maxRequestBytes()), intake, registrar, metrics))
                .route(
                        "GET",
                        "/v1/ledger",
                        call -> call.respondJson(
                                200, ChainViews.ledger(registrar.awaitChain(), block -> spool.has(block.digest()))))
                .monitoring(() -> registrar.current() != null, metrics)
                .start();
        LOG.info("{} takes blocks on {}", settings.id(), api.endpoint());
    }

    private EventLoopGroup eventLoop(String name) {
        EventLoopGroup loop = Transport.eventLoops(name, 1);
        resources.add(() -> Transport.stop(loop));
        return loop;
    }

    private void sweepEverySecond(Registrar registrar, Spool spool) {
        ScheduledExecutorService sweeper = resources.add(Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("sweeper").daemon().factory()));
        Runnable sweep = () -> Optional.ofNullable(registrar.current()).ifPresent(spool::sweep);
        sweeper.scheduleWithFixedDelay(Lifecycle.orCrash(sweep), 1, 1, TimeUnit.SECONDS);
    }

    private void describe(DataDirectory data, Registrar registrar, Spool spool) {
        Metrics.diskFree(metrics, data);
        Metrics.gauge(metrics, "tipfleet_feed_files", "Block files on the feed's disk.", spool::size);
        Metrics.gauge(
                metrics,
                "tipfleet_feed_backlog_blocks",
                "Blocks on the head's branch that the tip has not reached; NaN while the coordinator is away.",
                () -> Optional.ofNullable(registrar.current())
                        .map(chain -> (double) ChainViews.backlog(chain).size())
                        .orElse(Double.NaN));
    }

    /** The spool, as the relay sees it. */
    private record Files(MemoryFile memory, Spool spool) implements BlockFiles {
        @Override
        public Optional<Path> find(Hash block) {
            return digest(block).filter(spool::has).map(spool::path);
        }

        @Override
        public void damaged(Hash block) {
            digest(block).ifPresent(spool::check);
        }

        private Optional<Hash> digest(Hash block) {
            return memory.remembered(block).map(BlockInfo::digest);
        }
    }
}
