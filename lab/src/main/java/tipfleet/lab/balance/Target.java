package tipfleet.lab.balance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One replica as one event loop sees it, with that loop's connections to it. */
public final class Target {
    /** There an acknowledgement costs less than the waits for memory, at both ends, of taking turns among many connections. */
    private static final int MOST_WARM_ON_LOOPBACK = 4;

    private final ReplicaAddress address;
    private final String url;
    private final byte[] versionAndHost;
    private final Owner owner;
    private final Packets packets;
    private final int mostWarm;
    private final Set<PooledConnection> open = new LinkedHashSet<>();

    /** The idle connections that can still acknowledge their last response in a request, oldest first. */
    private final Deque<PooledConnection> warm = new ArrayDeque<>();

    /** The other idle ones, in the same order. */
    private final Deque<PooledConnection> cold = new ArrayDeque<>();

    boolean inRotation;
    boolean probing;
    boolean suspect;
    long heardMicros = Long.MIN_VALUE / 2;
    long probedMicros = Long.MIN_VALUE / 2;

    Target(ReplicaAddress address, Owner owner, Packets packets) {
        this.address = address;
        this.owner = owner;
        this.packets = packets;
        mostWarm = address.socket().getAddress().isLoopbackAddress() ? MOST_WARM_ON_LOOPBACK : Integer.MAX_VALUE;
        url = address.url().toString();
        versionAndHost = (" HTTP/1.1\r\nHost: " + address.url().getRawAuthority() + "\r\n").getBytes(ISO_8859_1);
    }

    public String url() {
        return url;
    }

    /** Whether it has passed its last health check, and has not failed since. */
    public boolean isInRotation() {
        return inRotation;
    }

    public ReplicaAddress address() {
        return address;
    }

    /** Writes the request line and the Host header. */
    public void writeRequestStart(ByteBuf out, String method, String path) {
        out.writeBytes(method.getBytes(ISO_8859_1)).writeByte(' ');
        out.writeBytes(path.getBytes(ISO_8859_1)).writeBytes(versionAndHost);
    }

    int outstanding() {
        return open.size() - warm.size() - cold.size();
    }

    void send(Exchange exchange) {
        PooledConnection connection = takeIdle(exchange.sentMicros);
        if (connection == null) {
            connection = new PooledConnection(this, owner, packets);
            open.add(connection);
        }
        connection.send(exchange);
    }

    void abandon(Exchange exchange, long nowMicros) {
        List.copyOf(open).forEach(connection -> connection.abandon(exchange, nowMicros));
    }

    /** A machine that has lost power closes nothing, and each dead connection would fail one more exchange. */
    void closeIdle() {
        cold.addAll(warm);
        warm.clear();
        for (PooledConnection connection = cold.poll(); connection != null; connection = cold.poll()) {
            open.remove(connection);
            connection.close();
        }
    }

    void release(PooledConnection connection) {
        warm.add(connection);
        if (warm.size() > mostWarm) {
            cold.add(warm.remove());
        }
    }

    void forget(PooledConnection connection) {
        open.remove(connection);
        warm.remove(connection);
        cold.remove(connection);
    }

    /** Warm connections take turns, so that as few as possible turn cold. */
    private @Nullable PooledConnection takeIdle(long nowMicros) {
        while (!warm.isEmpty() && !warm.element().isWarm(nowMicros)) {
            cold.add(warm.remove());
        }
        return warm.isEmpty() ? cold.pollLast() : warm.remove();
    }
}
