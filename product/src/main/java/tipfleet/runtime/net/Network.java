package tipfleet.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.LogLimiter;
import tipfleet.runtime.os.Metrics;
import tipfleet.runtime.os.SetupException;

/** A node's place on the network. Everything that it listens to or dials is authenticated here. It holds no sockets. */
public final class Network {
    private static final Logger LOG = LoggerFactory.getLogger(Network.class);
    private static final LogLimiter FORBIDDEN = new LogLimiter(Duration.ofSeconds(30));

    private final Credentials credentials;
    private final FleetIdentity fleet = new FleetIdentity();
    private final PeerLevels levels;
    private volatile int fleetsLevel = FeatureLevel.BASE;
    private final Consumer<String> tooOld;
    private final InetAddress address;
    private final String advertisedHost;
    private final @Nullable String zone;

    /**
     * @param host the address to listen on
     * @param advertisedHost the name or address by which other nodes reach this one
     */
    public Network(Credentials credentials, String host, String advertisedHost, @Nullable String zone) {
        this(credentials, host, advertisedHost, zone, FeatureLevel.SUPPORTED, Lifecycle::stopForGood);
    }

    public Network(Credentials credentials, String host, String advertisedHost) {
        this(credentials, host, advertisedHost, null);
    }

    /** @param tooOld is given the reason if the fleet is beyond the supported feature level */
    Network(
            Credentials credentials,
            String host,
            String advertisedHost,
            @Nullable String zone,
            int supportedLevel,
            Consumer<String> tooOld) {
        this.zone = zone;
        this.levels = new PeerLevels(supportedLevel);
        this.tooOld = tooOld;
        this.credentials = credentials;
        this.advertisedHost = advertisedHost;
        try {
            address = InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            throw new UncheckedIOException("the host " + host + " does not resolve", e);
        }
        if (!address.isLoopbackAddress() && !credentials.hasCertificates()) {
            throw new SetupException("listening on " + host + ", beyond loopback, needs certificates: make them with"
                    + " `tipfleet init`, and give this host's folder as --credentials");
        }
    }

    public static Network loopback(Credentials credentials) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        return new Network(credentials, host, host);
    }

    public Credentials credentials() {
        return credentials;
    }

    /** Null if the operator has given none. It is only a hint, so a wrong one costs time and never an answer. */
    public @Nullable String zone() {
        return zone;
    }

    public FleetIdentity fleet() {
        return fleet;
    }

    /** The feature level that this node last heard of. A restore can take it back. */
    public int fleetsLevel() {
        return fleetsLevel;
    }

    public PeerLevels levels() {
        return levels;
    }

    /**
     * The fleet is at this feature level. Older releases then get no link, and cannot open this node's folder. If this release is one of
     * them, the process ends. It never blocks.
     */
    public void fleetReached(int level) {
        fleetsLevel = level;
        if (level > levels.supported()) {
            tooOld.accept(
                    "the fleet is at feature level %d, and this release supports only level %d. Install the fleet's release"
                            .formatted(level, levels.supported()));
        } else if (levels.require(level)) {
            LOG.info("the fleet is at feature level {}", level);
            Thread.startVirtualThread(() -> fleet.labelFolders(level));
        }
    }

    /** The same place, for links in the name of a fleet that this process has not joined. */
    public Network asMemberOf(FleetId other) {
        Network member = new Network(credentials, address.getHostAddress(), advertisedHost, zone);
        member.fleet.assume(other);
        return member;
    }

    /** Opens a node's {@link DataDirectory}, and ties this process to the fleet that it names, now or later. */
    public DataDirectory openData(Path directory, String owner) throws IOException {
        DataDirectory data = DataDirectory.open(directory, credentials.cluster(), owner);
        try {
            fleet.bind(data);
            credentials.remember(new RevocationFile(data.resolve(CredentialFiles.REVOKED)));
            return data;
        } catch (IOException | RuntimeException e) {
            data.close();
            throw e;
        }
    }

    public InetSocketAddress listenAddress(int port) {
        return new InetSocketAddress(address, port);
    }

    /** How other nodes reach one of this node's ports. */
    public Endpoint advertised(int port) {
        return new Endpoint(advertisedHost, port);
    }

    /** Registers what every node says of itself: its version, and when its certificate ends. */
    public void describeIn(PrometheusRegistry metrics) {
        Metrics.version(metrics);
        if (credentials.hasCertificates()) {
            Metrics.gauge(
                    metrics,
                    "tipfleet_certificate_expiry_timestamp_seconds",
                    "When this node's certificate, or its authority's, stops being valid.",
                    () -> credentials.expiry().orElseThrow().getEpochSecond());
        }
    }

    /** A client of other nodes' HTTP APIs. */
    public ApiClient apiClient() {
        return new ApiClient(credentials, fleet::id, sourceAddress());
    }

    /** Offers services on one port, under mutual TLS if there are certificates. Port 0 picks a free one. */
    public Listener listen(EventLoopGroup loops, int port, List<Service.Offer<?, ?>> offers) {
        Map<String, Consumer<Channel>> services = new HashMap<>();
        offers.forEach(offer -> services.put(offer.service().name(), accepting(offer)));
        return bind(loops, port, channel -> {
            Transport.retransmitSoon(channel);
            credentials.channels().accept(channel, ClientAuth.REQUIRE);
            channel.pipeline().addLast(Handshake.listening(this, services));
        });
    }

    /** Keeps a link to a service until the result is closed. */
    public <U, D> Dialer dial(EventLoopGroup loops, Endpoint to, Service<U, D> service, LinkHandler<D, U> handler) {
        requireRole(service.diallers());
        Consumer<Channel> setup = service.diallingEnd(handler);
        return keepConnected(loops, to, channel -> {
            Transport.retransmitSoon(channel);
            credentials.channels().connect(channel, to, peer -> peer.role().isAmong(Set.of(service.listener())));
            channel.pipeline().addLast(Handshake.dialling(this, service.name(), setup));
        });
    }

    /**
     * Listens without TLS, for public bytes that the receiver verifies by digest. Once the far end has proved the
     * secret, {@code setup} adds its handlers to the channel, which is already active.
     */
    public Listener listenInTheClear(EventLoopGroup loops, int port, String service, Consumer<Channel> setup) {
        Map<String, Consumer<Channel>> services = Map.of(service, setup);
        return bind(loops, port, channel -> channel.pipeline().addLast(Handshake.listening(this, services)));
    }

    /** The other end of {@link #listenInTheClear}. {@code setup} runs for each new connection. */
    public Dialer dialInTheClear(EventLoopGroup loops, Endpoint to, String service, Consumer<Channel> setup) {
        return keepConnected(
                loops, to, channel -> channel.pipeline().addLast(Handshake.dialling(this, service, setup)));
    }

    /** Like {@link #listenInTheClear}, for one open connection that began in another protocol. */
    public void acceptUpgraded(Channel channel, String service, Consumer<Channel> setup) {
        Transport.retransmitSoon(channel);
        channel.pipeline()
                .addLast(Handshake.listening(this, Map.of(service, setup)))
                .fireChannelActive();
    }

    /** The other end of {@link #acceptUpgraded}. Each connection's {@code upgrade} handler speaks first. */
    public Dialer dialUpgraded(
            EventLoop loop, Endpoint to, Supplier<ChannelHandler> upgrade, String service, Consumer<Channel> setup) {
        return keepConnected(loop, to, channel -> {
            Transport.retransmitSoon(channel);
            channel.pipeline().addLast(upgrade.get(), Handshake.dialling(this, service, setup));
        });
    }

    private <U, D> Consumer<Channel> accepting(Service.Offer<U, D> offer) {
        Service<U, D> service = offer.service();
        requireRole(Set.of(service.listener()));
        return channel -> {
            Principal peer = TlsChannels.peer(channel);
            if (peer == null ? !credentials.hasCertificates() : peer.role().isAmong(service.diallers())) {
                service.listeningEnd(offer.handler()).accept(channel);
                return;
            }
            if (FORBIDDEN.allows()) {
                LOG.warn("{} at {} has no role that may use {}", peer, channel.remoteAddress(), service.name());
            }
            channel.close();
        };
    }

    private void requireRole(Set<CredentialRole> roles) {
        if (!credentials.role().isAmong(roles)) {
            throw new SetupException("--credentials are for the role %s, and this command needs those of %s"
                    .formatted(credentials.role(), roles.stream().sorted().toList()));
        }
    }

    private Listener bind(EventLoopGroup loops, int port, Consumer<Channel> accepted) {
        ChannelGroup channels = new DefaultChannelGroup(loops.next(), true);
        Channel listening = Transport.bind(loops, listenAddress(port), accepted.andThen(channels::add));
        channels.add(listening);
        return new Listener(advertised(((InetSocketAddress) listening.localAddress()).getPort()), channels);
    }

    private Dialer keepConnected(EventLoopGroup loops, Endpoint to, Consumer<Channel> created) {
        EventLoop loop = loops.next();
        Bootstrap bootstrap = Transport.client(loop, created);
        InetAddress source = sourceAddress();
        if (source != null) {
            bootstrap.localAddress(source, 0);
        }
        Dialer dialer = new Dialer(bootstrap, loop, to);
        dialer.dial();
        return dialer;
    }

    /** A node with a loopback address of its own dials from it, so that a firewall can tell local nodes apart. */
    private @Nullable InetAddress sourceAddress() {
        return address.isLoopbackAddress() && !address.equals(InetAddress.getLoopbackAddress()) ? address : null;
    }
}
