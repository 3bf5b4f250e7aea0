package tipfleet.serving.link;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** What one connection shows a gateway of how promptly its replica replies. Pure. */
final class LinkTimes {
    /** A link whose last ping took longer is slow or lossy, though it is idle. It is pinged again until it is not. */
    private static final long SLOW_PING_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Longer than two reads of the archive. Pings during those would take more packets than the call does. */
    private static final long ELSEWHERE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private record Packet(int firstId, long sentNanos) {}

    /**
     * The packets of calls that the replica is not known to have read. It reads them in order, so any word about a call, or the
     * reply to a later ping, clears that call's packet. A call that is slow by its nature therefore does not count for long.
     */
    private final ArrayDeque<Packet> unread = new ArrayDeque<>();

    /** Since when the replica has owed a reply and sent nothing at all. */
    private long waitingNanos = NOT_WAITING;

    private long heardNanos;
    private boolean pinging;
    private int pingedId;
    private long pingedNanos;
    private long roundTripNanos;
    private long slowPingNanos;

    /** When the first and the last of a row of slow pings were answered. */
    private long firstSlowNanos;

    private long lastSlowNanos;

    /** How long the replica may keep a reply, to share a packet. A ping within that time would only undo the saving. */
    private long gatheringNanos;

    void setGathering(long nanos) {
        gatheringNanos = nanos;
    }

    /** The shortest that a ping has taken, or 0 if none has been timed. */
    long roundTripNanos() {
        return roundTripNanos;
    }

    /** What the last ping took if it was slow, and otherwise 0. */
    long slowPingNanos() {
        return slowPingNanos;
    }

    /** Beyond the round trip. */
    long silenceNanos(long nowNanos) {
        return waitingNanos == NOT_WAITING ? 0 : Math.max(0, nowNanos - waitingNanos - roundTripNanos);
    }

    /** The least that a new call would wait to be read, as far as is known. */
    long delayNanos(long nowNanos) {
        return Math.max(owedNanos(nowNanos), slowPingNanos);
    }

    private long owedNanos(long nowNanos) {
        long backlogNanos = unread.isEmpty() ? 0 : nowNanos - unread.element().sentNanos();
        return Math.max(silenceNanos(nowNanos), backlogNanos);
    }

    boolean isQuiet(long nowNanos, boolean waitsElsewhere) {
        return nowNanos - heardNanos > (waitsElsewhere ? ELSEWHERE_NANOS : PROBE_NANOS + gatheringNanos);
    }

    boolean needsPing(long nowNanos, long everyNanos) {
        return owedNanos(nowNanos) > PROBE_NANOS + gatheringNanos
                || mayHaveRecovered(nowNanos)
                || nowNanos - pingedNanos > everyNanos;
    }

    /**
     * A slow ping is repeated with exponential backoff. A full replica is slow on all of its links, which may be over a hundred, and
     * their pings alone would keep it full.
     */
    private boolean mayHaveRecovered(long nowNanos) {
        return slowPingNanos > 0 && nowNanos - lastSlowNanos >= lastSlowNanos - firstSlowNanos;
    }

    /** Returns false if a ping is out already. */
    boolean beginPing(int lastId, long nowNanos) {
        if (pinging) {
            return false;
        }
        pinging = true;
        pingedId = lastId;
        pingedNanos = nowNanos;
        return true;
    }

    void sentCalls(int firstId, long nowNanos) {
        unread.add(new Packet(firstId, nowNanos));
    }

    void awaitReply(long nowNanos) {
        waitingNanos = Math.min(waitingNanos, nowNanos);
    }

    void heard(long nowNanos) {
        heardNanos = nowNanos;
        waitingNanos = NOT_WAITING;
    }

    void reached(int id) {
        while (!unread.isEmpty() && id - unread.element().firstId() >= 0) {
            unread.remove();
        }
    }

    /** What was last heard is the reply. */
    void endPing() {
        if (pinging) {
            pinging = false;
            reached(pingedId);
            long tookNanos = heardNanos - pingedNanos;
            firstSlowNanos = slowPingNanos == 0 ? heardNanos : firstSlowNanos;
            lastSlowNanos = heardNanos;
            slowPingNanos = tookNanos > SLOW_PING_NANOS ? tookNanos : 0;
            roundTripNanos = roundTripNanos == 0 ? tookNanos : Math.min(roundTripNanos, tookNanos);
        }
    }
}
