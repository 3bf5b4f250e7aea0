package tipfleet.cli;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.LoadLinks;
import tipfleet.runtime.control.MovedSeatSearch;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.RosterLinks;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Reloading;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.background.Priorities;
import tipfleet.serving.control.MergedPolls;
import tipfleet.serving.gateway.Gateway;
import tipfleet.serving.gateway.GatewayArchive;
import tipfleet.serving.gateway.GatewaySettings;
import tipfleet.serving.gateway.ListWatch;
import tipfleet.serving.gateway.TipProofs;
import tipfleet.serving.http.TrustedProxies;
import tipfleet.serving.upstream.Upstream;
import tipfleet.serving.upstream.UpstreamMethods;
import tipfleet.serving.usage.ClientQuotas;
import tipfleet.serving.usage.QuotaFile;
import tipfleet.serving.usage.SlowLog;
import tipfleet.serving.websocket.WebSocketUpgrade;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.ObjectStore;

@Command(
        name = "gateway",
        description = {
            "Run a load balancer, which hides refusing, dead and stalling replicas.",
            "It keeps no state, so run as many as the traffic needs. It learns the replicas from the coordinator, unless --urls or --urls-file names them.",
            "With --archive it fetches old history for its replicas, which then carry far more queries. It only reads there, so give it keys that can do no more."
        })
final class GatewayCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayCommand.class);
    private static final long RELOAD_SECONDS = 1;

    @Mixin
    private ReplicaListOptions replicas;

    @Option(
            names = "--coordinators",
            paramLabel = "NODES",
            description = "The coordinator nodes, as replicas are given them. --dir sets this and --credentials.")
    private @Nullable String coordinators;

    @Option(names = "--credentials", paramLabel = "DIR", description = "This host's folder from `tipfleet init`.")
    private @Nullable Path credentials;

    @Option(names = "--host", defaultValue = "127.0.0.1", description = "The address to listen on.")
    private String host;

    @Option(names = "--port", defaultValue = "8080", description = "The port to listen on.")
    private int port;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads that serve clients. Default: a third of the cores, but at least 2.")
    private @Nullable Integer threads;

    @Option(
            names = "--max-connections",
            defaultValue = "" + GatewaySettings.DEFAULT_CONNECTIONS,
            paramLabel = "N",
            description = "Clients' connections; further ones are refused.")
    private int connections;

    @Mixin
    private ArchiveOptions archive;

    @Mixin
    private ZoneOption zone;

    @Mixin
    private IdleTimeoutOption idle;

    @Option(
            names = "--drain-time",
            paramLabel = "TIME",
            description =
                    "How long to keep answering after SIGTERM, unready, so that whatever is in front can move away. Default: 30s, or 1s on a loopback address.")
    private @Nullable Duration drainTime;

    @Option(
            names = "--quotas",
            paramLabel = "FILE",
            description =
                    "Lines with a client's name and the cost that it may spend here each second, such as `alice 100`. The name * is for each other client. It is read each second.")
    private @Nullable Path quotaFile;

    @Option(
            names = "--slow-log",
            paramLabel = "TIME",
            description = "Log what each request that takes this long waited for, such as 250ms.")
    private @Nullable Duration slow;

    @Option(
            names = "--upstream",
            paramLabel = "URL",
            description =
                    "An Ethereum node for the JSON-RPC calls that replicas cannot answer, such as eth_call and sending.")
    private @Nullable URI upstream;

    @Option(
            names = "--upstream-methods",
            paramLabel = "METHOD",
            split = ",",
            description =
                    "More JSON-RPC methods to pass to that node, such as eth_simulateV1. Any client may call them.")
    private List<String> upstreamMethods = List.of();

    // It gives each client behind a proxy a fair share of its own. It is off because a client that reaches the port
    // directly could name itself anew at will. Give it whenever a proxy is in front: see journal/explorer-indexes.md.
    @Option(
            names = "--trusted-proxy",
            paramLabel = "SUBNET",
            split = ",",
            description =
                    "Proxies whose X-Forwarded-For names the client, such as 10.0.0.0/24. None by default, since anyone can send that header.")
    private List<String> trustedProxies = new ArrayList<>();

    @Mixin
    private ServeLostOption serveLost;

    @Override
    public Integer call() throws Exception {
        Priorities.lowerCompiler();
        int loops = threads == null
                ? GatewaySettings.defaultThreads(Runtime.getRuntime().availableProcessors())
                : threads;
        var settings = new GatewaySettings(
                host,
                port,
                loops,
                connections,
                idle.timeout(),
                drainTime != null ? drainTime : GatewaySettings.defaultDrainTime(host),
                serveLost.isChosen(),
                SetupException.validated(() -> TrustedProxies.parse(trustedProxies)));
        UpstreamMethods methods = SetupException.validated(this::methodsForNode);
        Path file = quotaFile;
        var quotaSetting = file == null ? null : new Reloading<>("quotas", () -> QuotaFile.read(file));
        var list = replicas.hasUrls() ? ListWatch.of(replicas::read) : null;
        if (list == null && replicas.share().count() > 1) {
            LOG.warn("--share divides only a list of URLs; the coordinator deals this gateway its share");
        }
        Seats seats = seats();
        Network network = network();
        String ownHost = NodeOptions.isWildcard(host)
                ? Files.readString(Path.of("/proc/sys/kernel/hostname")).strip()
                : host;
        ObjectStore store = archive.given().map(ArchiveLocation::open).orElse(null);
        if (store == null) {
            LOG.info("this gateway has no --archive, so its replicas fetch old history by themselves");
        }
        Lifecycle.run(() -> {
            Resources open = new Resources();
            EventLoopGroup group = Transport.eventLoops("gateway", loops);
            open.add(() -> Transport.stop(group));
            EventLoop hub = (loops == 1 ? group : Transport.eventLoops("hub", 1)).next();
            open.add(() -> Transport.stop(hub.parent()));
            TipPolls polls = open.add(TipPolls.start(network, hub, seats));
            open.add(new MovedSeatSearch(network, group.next(), seats));
            Upstream node = upstream == null ? null : open.add(new Upstream(upstream, methods));
            ClientQuotas quotas = new ClientQuotas();
            if (quotaSetting != null) {
                open.add(follow(quotaSetting, quotas::set));
            }
            var extensions = new Gateway.Extensions(
                    (loop, fleet) -> node == null ? fleet : node.inFrontOf(fleet, loop),
                    List.of(new WebSocketUpgrade()),
                    quotas,
                    slow == null ? null : new SlowLog(slow, line -> LOG.info("slow request {}", line)));
            GatewayArchive history = store == null ? null : open.add(new GatewayArchive(store, network.fleet()::id));
            AtomicBoolean rewinding = new AtomicBoolean();
            Gateway gateway = open.add(new Gateway(
                    settings,
                    network,
                    TipProofs.of(polls, rewinding::get),
                    extensions,
                    history,
                    group,
                    hub,
                    System::nanoTime));
            if (list != null) {
                open.add(follow(list, gateway::setReplicas));
            }
            open.add(new LoadLinks(
                    network,
                    group.next(),
                    seats,
                    gateway::takesShare,
                    gateway::requests,
                    gateway::isStarved,
                    gateway::stalls,
                    () -> gateway.report(ownHost, network.zone()),
                    gateway::setStretch));
            MergedPolls merged = open.add(new MergedPolls(
                    network, polls, Role.GATEWAY, UUID.randomUUID().toString()));
            open.add(RosterLinks.start(
                    network,
                    group.next(),
                    seats,
                    roster -> {
                        gateway.setRoster(roster);
                        merged.rosterChanged(roster);
                    },
                    rewinding::set));
            LOG.info("listening at http://{}:{}", host, gateway.port());
            return open;
        });
        return 0;
    }

    /** Gives the setting to its taker now, and whenever it changes. */
    private static <T> AutoCloseable follow(Reloading<T> setting, Consumer<T> taker) {
        taker.accept(setting.current());
        ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("settings").daemon().factory());
        Runnable poll = Lifecycle.orCrash(() -> setting.poll().ifPresent(taker));
        watcher.scheduleWithFixedDelay(poll, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
        return watcher::shutdownNow;
    }

    private Seats seats() {
        String given = coordinators;
        if (given != null) {
            return SetupException.validated(() -> Seats.parse(given));
        }
        return FleetFile.read(localFleet()).seats();
    }

    /** A gateway only dials other nodes. One with a loopback address of its own dials from that. */
    private Network network() {
        Credentials loaded = Credentials.load(credentials != null ? credentials : FleetFile.credentials(localFleet()));
        String source = host.startsWith("127.")
                ? host
                : InetAddress.getLoopbackAddress().getHostAddress();
        return new Network(loaded, source, source, zone.name());
    }

    private Path localFleet() {
        Path fleet = replicas.fleet();
        if (fleet == null) {
            throw new SetupException("a gateway proves each answer's tip by asking the coordinator: give it"
                    + " --coordinators and --credentials, as a replica has them, or --dir for a fleet that `up` runs");
        }
        return fleet;
    }

    private UpstreamMethods methodsForNode() {
        if (upstream == null && !upstreamMethods.isEmpty()) {
            throw new IllegalArgumentException("--upstream-methods needs --upstream");
        }
        return new UpstreamMethods(upstreamMethods);
    }
}
