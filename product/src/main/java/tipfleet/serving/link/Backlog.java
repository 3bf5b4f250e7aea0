package tipfleet.serving.link;

import java.util.ArrayDeque;

/**
 * How far a replica is behind on one link: the age of the oldest packet of calls that it is not known to have reached. A
 * replica takes calls in order, so any word about a call, or the reply to a later ping, shows that it has reached that
 * call's packet. A call that is slow by its nature therefore does not count for long.
 */
final class Backlog {
    private record Packet(int firstId, long sentNanos) {}

    private final ArrayDeque<Packet> packets = new ArrayDeque<>();

    void sent(int firstId, long nowNanos) {
        packets.add(new Packet(firstId, nowNanos));
    }

    void reached(int id) {
        while (!packets.isEmpty() && id - packets.element().firstId() >= 0) {
            packets.remove();
        }
    }

    long nanos(long nowNanos) {
        return packets.isEmpty() ? 0 : nowNanos - packets.element().sentNanos();
    }

    void clear() {
        packets.clear();
    }
}
