package tipfleet.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tipfleet.node.SetupException;

/** One replica as one client thread sees it, with that thread's connections to it. */
final class Target {
    private static final int MAX_CONNECTIONS = 1024;
    private static final long DESCRIPTORS =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class).getMaxFileDescriptorCount();
    private static final int HTTP_PORT = 80;

    private final String url;
    private final InetSocketAddress address;
    private final byte[] requestEnding;
    /** Beyond this, requests wait in the client, as they would in a balancer. Their wait counts all the same. */
    private final int maxOutstanding;

    private final Function<Target, Connection> connector;
    private final Set<Connection> open = new LinkedHashSet<>();
    private final Deque<Connection> idle = new ArrayDeque<>();

    boolean inRotation;
    boolean probing;
    long heardMicros;
    long probedMicros;

    /** It keeps to its share of three quarters of the process's descriptors, among that many {@code targets} in all. */
    Target(URI url, int targets, Function<Target, Connection> connector) {
        // One more connection may be carrying a health check.
        maxOutstanding = Math.clamp(DESCRIPTORS / 4 * 3 / targets - 1, 1, MAX_CONNECTIONS);
        this.url = url.toString();
        this.connector = connector;
        address = new InetSocketAddress(url.getHost(), url.getPort() < 0 ? HTTP_PORT : url.getPort());
        if (address.isUnresolved()) {
            throw new SetupException("the host of " + url + " is unknown");
        }
        requestEnding = (" HTTP/1.1\r\nHost: " + url.getRawAuthority() + "\r\n\r\n").getBytes(US_ASCII);
    }

    String url() {
        return url;
    }

    InetSocketAddress address() {
        return address;
    }

    byte[] requestEnding() {
        return requestEnding;
    }

    int outstanding() {
        return open.size() - idle.size();
    }

    boolean hasRoom() {
        return outstanding() < maxOutstanding;
    }

    void send(Exchange exchange) {
        Connection connection = idle.pollFirst();
        if (connection == null) {
            connection = connector.apply(this);
            open.add(connection);
        }
        connection.send(exchange);
    }

    void abandon(Exchange exchange, long nowMicros) {
        List.copyOf(open).forEach(connection -> connection.abandon(exchange, nowMicros));
    }

    void release(Connection connection) {
        idle.addFirst(connection);
    }

    void forget(Connection connection) {
        open.remove(connection);
        idle.remove(connection);
    }
}
