package tipfleet.serving.link;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** What one connection shows a gateway of how promptly its replica replies. Pure. */
final class LinkTimes {
    /** A link whose last ping took longer is slow or lossy, though it is idle. It counts as slow until a reply is quick. */
    private static final long SLOW_PING_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** So a replica gets at most 100 pings a second that no late call has caused. */
    static final int SPACINGS_BETWEEN_PINGS = 10;

    /** And with many links at most 200 that one has. While the archive is slow, every link has a late call all the time. */
    private static final int SPACINGS_BETWEEN_PROBES = 5;

    /** Longer than two reads of the archive. Pings during those would take more packets than the call does. */
    private static final long ELSEWHERE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** Two long stalls in a row must not hide a third for long. */
    private static final long LONGEST_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int SPACINGS_OF_LAG = 3;

    /** A round trip within one region. */
    private static final long NEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final int REPEATS_UNTIL_TRUSTED = 3;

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

    /** The shortest that a ping or a later call has taken, or 0 if no ping has been timed, and how many have taken about as long. */
    private long shortestNanos;

    private int repeats;
    private long longestTrustedNanos = NEAR_NANOS;
    private long slowPingNanos;

    /** When the first and the last of a row of slow pings were answered. */
    private long firstSlowNanos;

    private long lastSlowNanos;

    /** How long the replica may keep a reply, to share a packet. A ping within that time would only undo the saving. */
    private long gatheringNanos;

    /** What the last two round trips took beyond the shortest, and when the second ended. */
    private long earlierLagNanos;

    private long lastLagNanos;
    private long lagTimedNanos = Long.MIN_VALUE;

    private long spacingNanos;

    /** Whether other links may keep a queue up at the replica, so that this one never sees it empty. */
    private boolean crowded;

    private boolean oneOfMany;

    /** Says whether the {@link LinkWindow#spacingNanos} has changed. */
    boolean told(LinkWindow window) {
        boolean changed = window.spacingNanos() != spacingNanos;
        spacingNanos = window.spacingNanos();
        oneOfMany = window.isOneOfMany();
        crowded = window.busy() && oneOfMany;
        return changed;
    }

    void setGathering(long nanos) {
        gatheringNanos = nanos;
    }

    /**
     * What the distance alone takes. A link that opens to a busy replica has only slow replies, and if those passed for distance, its
     * window would grow with the queue. But distance takes the same time again and again, and a queue does not.
     */
    long roundTripNanos() {
        return crowded ? Math.min(shortestNanos, longestTrustedNanos) : shortestNanos;
    }

    /** What the last round trip took beyond that. */
    long lastLagNanos() {
        return Math.clamp(lastLagNanos, 0, longestLagNanos());
    }

    /**
     * How long packets have lately been queueing, on their way or at the replica. It takes two round trips in a row, so one stall is no lag.
     * On a full machine most of that queue is in the kernel, where the replica cannot see it.
     */
    long lagNanos() {
        return Math.clamp(Math.min(earlierLagNanos, lastLagNanos), 0, longestLagNanos());
    }

    /** One of many links to a busy replica hears too seldom to know that the queue is still short. If all pinged to find out, it would not be. */
    private long expectedLagNanos() {
        return Math.max(lagNanos(), crowded ? spacingNanos / 2 : 0);
    }

    /** One call from each of 400 links is a longer queue than any that 90 can make. */
    private long longestLagNanos() {
        return Math.max(LONGEST_LAG_NANOS, SPACINGS_OF_LAG * spacingNanos);
    }

    /** What the last ping took if it was slow, and otherwise 0. */
    long slowPingNanos() {
        return slowPingNanos;
    }

    /** Beyond the round trip and the lag. */
    long silenceNanos(long nowNanos) {
        return waitingNanos == NOT_WAITING
                ? 0
                : Math.max(0, nowNanos - waitingNanos - Math.max(shortestNanos, roundTripNanos() + expectedLagNanos()));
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
        long sinceNanos = waitingNanos == NOT_WAITING ? heardNanos : waitingNanos;
        return (!oneOfMany || nowNanos - pingedNanos > SPACINGS_BETWEEN_PROBES * spacingNanos)
                && nowNanos - sinceNanos
                        > Math.max(waitsElsewhere ? ELSEWHERE_NANOS + 2 * expectedLagNanos() : 0, patienceNanos());
    }

    /** A ping behind a call that is only as late as the last ones would say nothing, and double the packets that make them late. */
    private long patienceNanos() {
        return Math.clamp(spacingNanos, PROBE_NANOS, ReplicaLink.DEAD_SILENCE_NANOS / 2)
                + gatheringNanos
                + 2 * expectedLagNanos();
    }

    /** A link that carries calls needs no routine ping, since each reply would bring a change of status. */
    boolean needsPing(long nowNanos) {
        return owedNanos(nowNanos) > patienceNanos()
                || mayHaveRecovered(nowNanos)
                || nowNanos - lastTimedNanos() > Math.max(PING_NANOS, SPACINGS_BETWEEN_PINGS * spacingNanos);
    }

    /**
     * A slow ping is repeated with exponential backoff. A full replica is slow on all of its links, which may be over a hundred, and
     * their pings alone would keep it full.
     */
    private boolean mayHaveRecovered(long nowNanos) {
        return slowPingNanos > 0
                && nowNanos - lastSlowNanos >= lastSlowNanos - firstSlowNanos
                && nowNanos - lastTimedNanos() >= SPACINGS_BETWEEN_PINGS * spacingNanos;
    }

    private long lastTimedNanos() {
        return Math.max(pingedNanos, lagTimedNanos);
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
        Packet newest = null;
        while (!unread.isEmpty() && id - unread.element().firstId() >= 0) {
            newest = unread.remove();
        }
        if (newest != null) {
            timeLag(newest.sentNanos());
        }
    }

    /** Packets that were out together have met the same stall, so only the first counts. */
    private void timeLag(long sentNanos) {
        if (sentNanos >= lagTimedNanos) {
            earlierLagNanos = lastLagNanos;
            long tookNanos = heardNanos - sentNanos;
            timeDistance(tookNanos);
            slowPingNanos = tookNanos > SLOW_PING_NANOS ? slowPingNanos : 0;
            lastLagNanos = tookNanos - roundTripNanos();
            lagTimedNanos = heardNanos;
        }
    }

    private void timeDistance(long tookNanos) {
        repeats = tookNanos < shortestNanos - JITTER_NANOS ? 0 : repeats;
        shortestNanos = Math.min(shortestNanos, tookNanos);
        if (tookNanos <= shortestNanos + JITTER_NANOS && ++repeats == REPEATS_UNTIL_TRUSTED) {
            longestTrustedNanos = shortestNanos;
        }
    }

    /** What was last heard is the reply. */
    void endPing() {
        if (pinging) {
            pinging = false;
            long tookNanos = heardNanos - pingedNanos;
            firstSlowNanos = slowPingNanos == 0 ? heardNanos : firstSlowNanos;
            lastSlowNanos = heardNanos;
            slowPingNanos = tookNanos > SLOW_PING_NANOS ? tookNanos : 0;
            shortestNanos = shortestNanos == 0 ? tookNanos : shortestNanos;
            timeLag(pingedNanos);
            reached(pingedId);
        }
    }
}
