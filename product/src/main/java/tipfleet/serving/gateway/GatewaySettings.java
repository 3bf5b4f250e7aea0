package tipfleet.serving.gateway;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.TrustedProxies;

/**
 * How a gateway listens.
 *
 * @param port 0 for any that is free
 * @param threads those that serve clients. With more than one, the first hub has a thread of its own besides
 * @param drainTime how long it goes on answering, unready, when it is stopped
 * @param serveLost whether clients are answered while the ledger is lost
 */
public record GatewaySettings(
        String host,
        int port,
        int threads,
        int connections,
        Duration idleTimeout,
        Duration drainTime,
        boolean serveLost,
        TrustedProxies proxies) {
    public static final int DEFAULT_CONNECTIONS = 20_000;

    private static final int MAX_PORT = 65_535;
    private static final int MAX_THREADS = 1024;
    private static final int MAX_CONNECTIONS = 1_000_000;

    public GatewaySettings {
        require("--port", port, 0, MAX_PORT);
        require("--threads", threads, 1, MAX_THREADS);
        require("--max-connections", connections, 1, MAX_CONNECTIONS);
    }

    /** Threads that are each nearly idle spend their time on waking up. journal/gateway-cores.md has the figures. */
    public static int defaultThreads(int cores) {
        return Math.min(cores, Math.max(cores / 3, 2));
    }

    /**
     * Amazon's balancer has been seen to send requests 25 s after a stop. No cloud's balancer can reach a loopback address, and a proxy on the same
     * host notices within a second.
     */
    public static Duration defaultDrainTime(String host) {
        InetAddress address = new InetSocketAddress(host, 0).getAddress();
        return Duration.ofSeconds(address != null && address.isLoopbackAddress() ? 1 : 30);
    }

    Endpoint endpoint() {
        return new Endpoint(host, port);
    }

    QueryLimits limits() {
        QueryLimits replicas = QueryLimits.DEFAULT;
        return new QueryLimits(
                connections,
                replicas.bodyBytes(),
                replicas.bufferedBytes(),
                idleTimeout,
                replicas.stallTimeout(),
                replicas.queueDelay(),
                proxies);
    }

    private static void require(String option, int value, int least, int most) {
        if (value < least || value > most) {
            throw new SetupException(option + " must be from " + least + " to " + most);
        }
    }
}
