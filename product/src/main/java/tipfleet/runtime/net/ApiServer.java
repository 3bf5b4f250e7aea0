package tipfleet.runtime.net;

import static tipfleet.runtime.net.CredentialRole.COORDINATOR;
import static tipfleet.runtime.net.CredentialRole.FEED;
import static tipfleet.runtime.net.CredentialRole.OPERATOR;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Metrics;

/** Blocking HTTP, a virtual thread a connection, for every API but the queries. It is HTTPS if there are certificates. */
public final class ApiServer implements AutoCloseable {
    /** Nodes name their fleet in it. */
    static final String FLEET_HEADER = "Tipfleet-Fleet";

    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final String BEARER = "Bearer ";
    private static final int MAX_CONNECTIONS = 4096;

    /** On a port that takes callers without certificates. Each can make the node hold under a megabyte. */
    private static final int MAX_STRANGERS = 512;

    private static final Duration LAST_CALLS = Duration.ofSeconds(1);

    /** Answers a call, or throws {@link ApiException}. */
    public interface Handler {
        void handle(ApiCall call) throws IOException, InterruptedException;
    }

    /** With null for {@code callers}, anyone may call. */
    private record Route(
            String method, List<String> pattern, @Nullable Set<CredentialRole> callers, Handler handler) {
        boolean matches(List<String> path) {
            return path.size() == pattern.size()
                    && IntStream.range(0, path.size())
                            .allMatch(i ->
                                    pattern.get(i).equals("*") || pattern.get(i).equals(path.get(i)));
        }
    }

    private final Network network;
    private final ClientAuth clientAuth;
    private final Set<CredentialRole> usualCallers;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final ChannelGroup connections = new DefaultChannelGroup(Transport.apiLoop(), true);

    /** The connections that have shown no credentials yet, oldest first. */
    private final Set<Channel> strangers = Collections.synchronizedSet(new LinkedHashSet<>());

    private final CompletableFuture<Boolean> started = new CompletableFuture<>();
    /** A running call holds one permit. */
    private final Semaphore calls = new Semaphore(Integer.MAX_VALUE);

    private final Channel listener;
    private final Endpoint endpoint;

    private ApiServer(Network network, int port, ClientAuth clientAuth, Set<CredentialRole> usualCallers) {
        this.network = network;
        this.clientAuth = clientAuth;
        this.usualCallers = usualCallers;
        listener = Transport.bind(Transport.apiLoop(), network.listenAddress(port), this::accept);
        endpoint = network.advertised(((InetSocketAddress) listener.localAddress()).getPort());
    }

    /** Takes the port for operators and publishers. Add the routes, then {@link #start}. Port 0 picks a free one. */
    public static ApiServer bind(Network network, int port) {
        return new ApiServer(network, port, ClientAuth.OPTIONAL, Set.of(OPERATOR, COORDINATOR));
    }

    /** Like {@link #bind}, for other nodes: under TLS, a token is not enough. */
    public static ApiServer bindInternal(Network network, int port) {
        return new ApiServer(network, port, ClientAuth.REQUIRE, Set.of(COORDINATOR, FEED, REPLICA));
    }

    /**
     * Adds a route for operators and coordinators, or on an internal port for coordinators, feeds and replicas. A
     * {@code *} in the path matches any one segment.
     */
    public ApiServer route(String method, String path, Handler handler) {
        return route(method, path, usualCallers, handler);
    }

    /** Adds a route for those roles. */
    public ApiServer route(String method, String path, Set<CredentialRole> callers, Handler handler) {
        routes.add(new Route(method, ApiCall.split(path), callers, handler));
        return this;
    }

    /** Adds a GET route that needs no credentials. */
    public ApiServer publicRoute(String path, Handler handler) {
        routes.add(new Route("GET", ApiCall.split(path), null, handler));
        return this;
    }

    /** Adds {@code /health/live}, {@code /health/ready} and {@code /metrics}. */
    public ApiServer monitoring(BooleanSupplier ready, PrometheusRegistry metrics) {
        network.describeIn(metrics);
        return publicRoute("/health/live", call -> call.respondJson(200, Map.of("status", "live")))
                .publicRoute("/metrics", call -> call.respond(200, Metrics.CONTENT_TYPE, Metrics.text(metrics)))
                .publicRoute("/health/ready", call -> {
                    if (!ready.getAsBoolean()) {
                        throw new ApiException(503, "not_ready", "this node is not ready");
                    }
                    call.respondJson(200, Map.of("status", "ready"));
                });
    }

    /** Requests that came earlier have waited. */
    public ApiServer start() {
        started.complete(true);
        return this;
    }

    /** How other nodes reach it. */
    public Endpoint endpoint() {
        return endpoint;
    }

    /** Stops listening, and gives running calls a second to finish. */
    @Override
    public void close() {
        started.complete(false);
        listener.close().awaitUninterruptibly();
        try {
            if (calls.tryAcquire(Integer.MAX_VALUE, LAST_CALLS.toNanos(), TimeUnit.NANOSECONDS)) {
                calls.release(Integer.MAX_VALUE);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        connections.close().awaitUninterruptibly(LAST_CALLS.toMillis());
    }

    private void accept(Channel channel) {
        makeRoom();
        if (connections.size() >= MAX_CONNECTIONS) {
            channel.close();
            return;
        }
        connections.add(channel);
        strangers.add(channel);
        channel.closeFuture().addListener(_ -> strangers.remove(channel));
        network.credentials().channels().accept(channel, clientAuth);
        ServedConnection connection = new ServedConnection(channel);
        Thread.startVirtualThread(() -> serve(channel, connection));
    }

    /** Closes the oldest stranger if there are too many, so that no number of them keeps out a caller with credentials. */
    private void makeRoom() {
        int mostStrangers = clientAuth == ClientAuth.REQUIRE ? MAX_CONNECTIONS : MAX_STRANGERS;
        synchronized (strangers) {
            while (!strangers.isEmpty()
                    && (strangers.size() >= mostStrangers || connections.size() >= MAX_CONNECTIONS)) {
                Channel oldest = strangers.iterator().next();
                strangers.remove(oldest);
                if (TlsChannels.peer(oldest) == null) {
                    connections.remove(oldest);
                    oldest.close();
                }
            }
        }
    }

    private void serve(Channel channel, ServedConnection connection) {
        try (connection) {
            for (boolean more = started.join(); more; ) {
                ApiCall call = new ApiCall(connection, connection.nextRequest());
                if (strangers.contains(channel) && roleOf(call) != null) {
                    strangers.remove(channel);
                    connection.trust();
                }
                calls.acquireUninterruptibly();
                try {
                    answer(call);
                } finally {
                    calls.release();
                }
                connection.discardBody();
                more = call.allowsAnother();
            }
        } catch (IOException e) {
            LOG.debug("a connection ended: {}", e.toString());
        }
    }

    private void answer(ApiCall call) throws IOException {
        try {
            call.requireWellFormed();
            find(call).handle(call);
        } catch (ApiException e) {
            call.fail(e);
        } catch (InterruptedException e) {
            call.fail(new ApiException(503, "stopping", "this node is stopping"));
        } catch (RuntimeException e) {
            LOG.error("a request failed", e);
            call.fail(new ApiException(500, "internal", "the request failed; see this node's log"));
        }
    }

    private Handler find(ApiCall call) {
        List<String> path = call.segments();
        List<Route> onPath =
                routes.stream().filter(route -> route.matches(path)).toList();
        if (onPath.isEmpty()) {
            throw new ApiException(404, "unknown_route", "this node has no such route");
        }
        for (Route route : onPath) {
            if (route.method().equals(call.method().equals("HEAD") ? "GET" : call.method())) {
                if (route.callers() != null) {
                    authorize(call, route.callers());
                }
                requireSameFleet(call);
                return route.handler();
            }
        }
        String allowed = String.join(", ", onPath.stream().map(Route::method).toList());
        call.setHeader("Allow", allowed);
        throw new ApiException(405, "method_not_allowed", "this route takes " + allowed);
    }

    private void authorize(ApiCall call, Set<CredentialRole> callers) {
        CredentialRole role = roleOf(call);
        if (role == null) {
            call.setHeader("WWW-Authenticate", "Bearer");
            throw new ApiException(401, "unauthorized", "send a bearer token of this cluster");
        }
        if (!role.isAmong(callers)) {
            throw new ApiException(
                    403,
                    "forbidden",
                    "these are credentials for the role %s, and this route is for %s"
                            .formatted(role, callers.stream().sorted().toList()));
        }
    }

    private @Nullable CredentialRole roleOf(ApiCall call) {
        Principal certified = call.peer();
        if (certified != null) {
            return certified.role();
        }
        String header = call.header("Authorization");
        return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? network.credentials()
                        .roleOfToken(header.substring(BEARER.length()).strip())
                : null;
    }

    private void requireSameFleet(ApiCall call) {
        String theirs = call.header(FLEET_HEADER);
        FleetId ours = network.fleet().id();
        if (theirs != null && (ours == null || !theirs.equals(ours.toString()))) {
            throw new ApiException(421, "another_fleet", "this node is not in the caller's fleet");
        }
    }
}
