package tipfleet.storage.relay;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/**
 * Uneven machines and the ordered connections between them, in simulated time. Node 0 is the feed.
 *
 * <p>The figures are those measured on one-core test machines: round trips of 1.3 to 4 ms, 33 to 200 MB/s on one link,
 * and about 118 MB/s in all for the slowest machine.
 */
final class SimulatedNetwork {
    static final long MILLIS = 1_000_000;

    private record Event(long atNanos, long sequence, Runnable action) {}

    private static final class Connection {
        long sentNanos;
        long arrivedNanos;
    }

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::sequence));
    private final Map<Long, Connection> connections = new HashMap<>();
    private final double[] linkMbps;
    private final double[] totalMbps;
    private final long[] latencyNanos;
    private final long[] uplinkFreeNanos;
    private final long[] downlinkFreeNanos;
    private final long[] stopsNanos;
    final long[] sentBytes;
    long offersSent;
    private long nowNanos;
    private long sequence;

    SimulatedNetwork(int nodes, long extraRoundTripNanos, RandomGenerator random) {
        linkMbps = random.doubles(nodes, 33, 200).toArray();
        linkMbps[0] = 120;
        totalMbps = Arrays.stream(linkMbps).map(link -> Math.max(118, link)).toArray();
        latencyNanos = random.longs(nodes, 1_300_000, 4_000_000)
                .map(roundTrip -> (roundTrip + extraRoundTripNanos) / 4)
                .toArray();
        uplinkFreeNanos = new long[nodes];
        downlinkFreeNanos = new long[nodes];
        sentBytes = new long[nodes];
        stopsNanos = new long[nodes];
        Arrays.fill(stopsNanos, Long.MAX_VALUE);
    }

    long nowNanos() {
        return nowNanos;
    }

    /** From then on the node does nothing, and its connections stay open. */
    void stop(int node, long atNanos) {
        stopsNanos[node] = atNanos;
    }

    boolean isRunning(int node) {
        return nowNanos < stopsNanos[node];
    }

    void limit(int node, double megabytesPerSecond) {
        linkMbps[node] = megabytesPerSecond;
        totalMbps[node] = megabytesPerSecond;
    }

    void after(long delayNanos, int node, Runnable action) {
        at(nowNanos + delayNanos, () -> {
            if (isRunning(node)) {
                action.run();
            }
        });
    }

    /** A small message that travels against the flow of chunks, and so waits behind none. */
    void tell(int from, int to, Runnable arrival) {
        after(latencyNanos[from] + latencyNanos[to], to, arrival);
    }

    /** Bytes that queue at the sender's uplink, on the connection and at the receiver's downlink. */
    void send(int from, int to, int bytes, Runnable arrival) {
        Connection connection = connections.computeIfAbsent(from * 1_000_003L + to, _ -> new Connection());
        sentBytes[from] += bytes;
        offersSent += bytes == 0 ? 1 : 0;
        long onLink = Math.max(nowNanos, connection.sentNanos) + nanos(bytes, Math.min(linkMbps[from], linkMbps[to]));
        uplinkFreeNanos[from] = Math.max(nowNanos, uplinkFreeNanos[from]) + nanos(bytes, totalMbps[from]);
        connection.sentNanos = bytes == 0 ? onLink : Math.max(onLink, uplinkFreeNanos[from]);
        long sentNanos = connection.sentNanos;
        at(sentNanos + latencyNanos[from] + latencyNanos[to], () -> {
            if (sentNanos >= stopsNanos[from]) {
                return;
            }
            if (bytes > 0) {
                downlinkFreeNanos[to] = Math.max(nowNanos, downlinkFreeNanos[to] + nanos(bytes, totalMbps[to]));
                connection.arrivedNanos = downlinkFreeNanos[to];
            }
            after(Math.max(0, connection.arrivedNanos - nowNanos), to, arrival);
        });
    }

    /** Runs the next event, unless there is none before the deadline. */
    boolean step(long deadlineNanos) {
        Event event = events.poll();
        if (event == null || event.atNanos > deadlineNanos) {
            return false;
        }
        nowNanos = event.atNanos;
        event.action.run();
        return true;
    }

    private void at(long atNanos, Runnable action) {
        events.add(new Event(atNanos, sequence++, action));
    }

    private static long nanos(int bytes, double megabytesPerSecond) {
        return (long) (bytes * 1000L / megabytesPerSecond);
    }
}
