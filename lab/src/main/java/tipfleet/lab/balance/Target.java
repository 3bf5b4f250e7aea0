package tipfleet.lab.balance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One replica as one event loop sees it, with that loop's connections to it. */
public final class Target {
    private final ReplicaAddress address;
    private final String url;
    private final byte[] versionAndHost;
    private final Owner owner;
    private final Set<PooledConnection> open = new LinkedHashSet<>();
    private final Deque<PooledConnection> idle = new ArrayDeque<>();
    private boolean retired;
    private long pastOverdueMicros;

    boolean inRotation;
    boolean doubted;
    boolean probing;
    boolean probeOverdue;
    long heardMicros = Long.MIN_VALUE / 2;
    long probedMicros = Long.MIN_VALUE / 2;

    Target(ReplicaAddress address, Owner owner) {
        this.address = address;
        this.owner = owner;
        url = address.url().toString();
        versionAndHost = (" HTTP/1.1\r\nHost: " + address.url().getRawAuthority() + "\r\n").getBytes(ISO_8859_1);
    }

    public String url() {
        return url;
    }

    public ReplicaAddress address() {
        return address;
    }

    /** When the last bytes came from it, on any connection. */
    public long heardMicros() {
        return heardMicros;
    }

    /** The time that its slow health checks have taken, in all, with the one that is out. */
    public long overdueMicros(long nowMicros) {
        return pastOverdueMicros + (probeOverdue ? nowMicros - probedMicros : 0);
    }

    /** See {@link Balancer#doubt}. */
    public boolean isDoubted() {
        return doubted;
    }

    /** Writes the request line and the Host header. */
    public void writeRequestStart(ByteBuf out, String method, String path) {
        out.writeCharSequence(method, ISO_8859_1);
        out.writeByte(' ').writeBytes(path.getBytes(ISO_8859_1)).writeBytes(versionAndHost);
    }

    void probeEnded(long nowMicros) {
        pastOverdueMicros = overdueMicros(nowMicros);
        probing = false;
        probeOverdue = false;
    }

    int outstanding() {
        return open.size() - idle.size();
    }

    void send(Exchange exchange) {
        PooledConnection connection = idle.pollFirst();
        if (connection == null) {
            connection = new PooledConnection(this, owner);
            open.add(connection);
        }
        connection.send(exchange);
    }

    void abandon(Exchange exchange, long nowMicros) {
        List.copyOf(open).forEach(connection -> connection.abandon(exchange, nowMicros));
    }

    /** Closes each connection as soon as it is idle. */
    void retire() {
        retired = true;
        closeIdle();
    }

    /** A machine that has lost power closes nothing, and each dead connection would fail one more exchange. */
    void closeIdle() {
        for (PooledConnection connection = idle.poll(); connection != null; connection = idle.poll()) {
            open.remove(connection);
            connection.close();
        }
    }

    boolean isRetired() {
        return retired;
    }

    void release(PooledConnection connection) {
        idle.addFirst(connection);
    }

    void forget(PooledConnection connection) {
        open.remove(connection);
        idle.remove(connection);
    }
}
