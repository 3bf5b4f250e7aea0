package tipfleet.runtime.net;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Metrics;

/** Blocking HTTP, a virtual thread a request, for every API but the queries. It is HTTPS if there are certificates. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    /** Nodes name their fleet in it. */
    static final String FLEET_HEADER = "Tipfleet-Fleet";

    private static final String BEARER = "Bearer ";
    private static final long MAX_DISCARDED_BYTES = 1L << 30;

    static {
        // The JDK's server takes its limits only from system properties.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", "120");
        System.setProperty("sun.net.httpserver.maxRspTime", "120");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
        System.setProperty("jdk.httpserver.maxConnections", "2048");
    }

    /** Answers a call, or throws {@link ApiException}. */
    public interface Handler {
        void handle(ApiCall call) throws IOException, InterruptedException;
    }

    private record Route(String method, List<String> pattern, boolean needsToken, Handler handler) {
        boolean matches(List<String> path) {
            return path.size() == pattern.size()
                    && IntStream.range(0, path.size())
                            .allMatch(i ->
                                    pattern.get(i).equals("*") || pattern.get(i).equals(path.get(i)));
        }
    }

    private final Network network;
    private final HttpServer server;
    private final List<Route> routes = new CopyOnWriteArrayList<>();

    private ApiServer(Network network, int port, boolean nodesOnly) {
        this.network = network;
        InetSocketAddress address = network.listenAddress(port);
        SSLContext tls = network.credentials().tls();
        try {
            server = tls == null ? HttpServer.create(address, 1024) : https(address, tls, nodesOnly);
        } catch (IOException e) {
            throw Transport.cannotListen(address, e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::serve);
    }

    /** Takes the port for operators and publishers. Add the routes, then {@link #start}. Port 0 picks a free one. */
    public static ApiServer bind(Network network, int port) {
        return new ApiServer(network, port, false);
    }

    /** Like {@link #bind}, for other nodes: under TLS, callers need a certificate as well as the token. */
    public static ApiServer bindInternal(Network network, int port) {
        return new ApiServer(network, port, true);
    }

    /** Adds a route that needs the bearer token. A {@code *} in the path matches any one segment. */
    public ApiServer route(String method, String path, Handler handler) {
        routes.add(new Route(method, split(path), true, handler));
        return this;
    }

    /** Adds a GET route that needs no token. */
    public ApiServer publicRoute(String path, Handler handler) {
        routes.add(new Route("GET", split(path), false, handler));
        return this;
    }

    /** Adds {@code /health/live}, {@code /health/ready} and {@code /metrics}. */
    public ApiServer monitoring(BooleanSupplier ready, PrometheusRegistry metrics) {
        return publicRoute("/health/live", call -> call.respondJson(200, Map.of("status", "live")))
                .publicRoute("/metrics", call -> call.respond(200, Metrics.CONTENT_TYPE, Metrics.text(metrics)))
                .publicRoute("/health/ready", call -> {
                    if (!ready.getAsBoolean()) {
                        throw new ApiException(503, "not_ready", "this node is not ready");
                    }
                    call.respondJson(200, Map.of("status", "ready"));
                });
    }

    public ApiServer start() {
        server.start();
        return this;
    }

    /** How other nodes reach it. */
    public Endpoint endpoint() {
        return network.advertised(server.getAddress().getPort());
    }

    /** Stops listening, and gives running calls a second to finish. */
    @Override
    public void close() {
        server.stop(1);
    }

    static List<String> split(String path) {
        return List.of(path.replaceFirst("^/", "").split("/", -1));
    }

    private static HttpServer https(InetSocketAddress address, SSLContext tls, boolean nodesOnly) throws IOException {
        HttpsServer server = HttpsServer.create(address, 1024);
        server.setHttpsConfigurator(new HttpsConfigurator(tls) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = tls.getDefaultSSLParameters();
                parameters.setNeedClientAuth(nodesOnly);
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            ApiCall call = new ApiCall(exchange);
            try {
                find(exchange.getRequestMethod(), call).handle(call);
            } catch (ApiException e) {
                fail(call, e);
            } catch (InterruptedException e) {
                fail(call, new ApiException(503, "stopping", "this node is stopping"));
            } catch (RuntimeException e) {
                LOG.error("a request failed", e);
                fail(call, new ApiException(500, "internal", "the request failed; see this node's log"));
            }
        }
    }

    private Handler find(String method, ApiCall call) {
        List<String> path = call.segments();
        List<Route> onPath =
                routes.stream().filter(route -> route.matches(path)).toList();
        if (onPath.isEmpty()) {
            throw new ApiException(404, "unknown_route", "this node has no such route");
        }
        for (Route route : onPath) {
            if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
                if (route.needsToken() && !hasToken(call)) {
                    call.setHeader("WWW-Authenticate", "Bearer");
                    throw new ApiException(401, "unauthorized", "send the cluster's secret as a bearer token");
                }
                requireSameFleet(call);
                return route.handler();
            }
        }
        String allowed = String.join(", ", onPath.stream().map(Route::method).toList());
        call.setHeader("Allow", allowed);
        throw new ApiException(405, "method_not_allowed", "this route takes " + allowed);
    }

    private void requireSameFleet(ApiCall call) {
        String theirs = call.header(FLEET_HEADER);
        FleetId ours = network.fleet().id();
        if (theirs != null && (ours == null || !theirs.equals(ours.toString()))) {
            throw new ApiException(421, "another_fleet", "this node is not in the caller's fleet");
        }
    }

    private boolean hasToken(ApiCall call) {
        String header = call.header("Authorization");
        return header != null
                && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                && network.credentials()
                        .isSecret(header.substring(BEARER.length()).strip());
    }

    private static void fail(ApiCall call, ApiException error) throws IOException {
        if (error.retryable()) {
            call.setHeader("Retry-After", "1");
        }
        call.respondJson(error.status(), error.body());
        // Closing on a client that is still sending resets the connection, and it would never see the error.
        InputStream unread = call.body();
        byte[] scratch = new byte[1 << 16];
        long discarded = 0;
        for (int n = 0; n >= 0 && discarded < MAX_DISCARDED_BYTES; n = unread.read(scratch)) {
            discarded += n;
        }
    }
}
