package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Thins out MicroRaft's heartbeats. It sends one on every tick, and ticks are short so that silence is noticed soon; but
 * pulses already show that the leader lives, so an unchanged one is needed only in case the last was lost.
 */
final class HeartbeatFilter {
    private static final long REPEAT_NANOS = MILLISECONDS.toNanos(200);

    private record Sent(PeerMessage.Append append, long atNanos) {}

    private final Map<String, Sent> last = new HashMap<>();

    boolean isRepeat(String peer, PeerMessage.Raft outgoing, long nowNanos) {
        if (!(outgoing instanceof PeerMessage.Append append)
                || !append.entries().isEmpty()) {
            return false;
        }
        Sent before = last.get(peer);
        if (before != null && before.append().equals(append) && nowNanos - before.atNanos() < REPEAT_NANOS) {
            return true;
        }
        last.put(peer, new Sent(append, nowNanos));
        return false;
    }
}
