package tipfleet.serving.http;

import static tipfleet.protocol.Timing.MILLISECOND;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells when an event loop's own process has no time for its requests, and which of them to refuse. Pure; that loop owns it.
 *
 * <p>A <i>lap</i> is the way of an empty task through the queues of the threads that a request needs. It waits for no other machine, so a slow
 * replica or archive does not lengthen it. While laps stay long the process is <i>behind</i>, and each admits only what fits in a bounded time.
 */
final class Laps {
    /** Every lap admits this many, so a few costly requests get nobody refused, and some work is always done. */
    static final int LEAST_ADMITTED = 16;

    /** A call of old history takes about three laps, so with longer ones its client asks again. */
    private static final long LONG_NANOS = 100 * MILLISECOND;

    /** The process is behind once laps have been long for this much more time than short, and until the reverse. No lap counts for over half. */
    private static final long LASTING_NANOS = 600 * MILLISECOND;

    /**
     * Twice this is what a call's deadline leaves of P3's 2 s. Less would lose answers, since a refusal costs a gateway most of what an answer does,
     * and long laps make large batches.
     */
    private static final long AIM_NANOS = 200 * MILLISECOND;

    /** Between the beginnings of short laps, since each may wake several threads. */
    private static final long SPACING_NANOS = 50 * MILLISECOND;

    /** The clients that have had a request admitted beyond this lap's limit. */
    private final Set<InetAddress> excepted = new HashSet<>();

    private boolean underWay;
    private long beganNanos;
    private long endedNanos;
    private int admitted;
    private int fitting = LEAST_ADMITTED;
    private long pressureNanos;
    private boolean behind;

    /** How long requests have gone on coming in this lap. A pause of the process adds little, so what has piled up in it is still answered. */
    private long busyNanos;

    private long askedNanos;

    Laps(long nowNanos) {
        beganNanos = nowNanos - SPACING_NANOS;
        endedNanos = nowNanos;
    }

    boolean isBehind() {
        return behind;
    }

    /** Half as many again as the limit are admitted, one for each client. So a client that floods the port shuts no other out. */
    boolean refuses(InetAddress client, long nowNanos) {
        busyNanos += Math.min(nowNanos - askedNanos, LONG_NANOS);
        askedNanos = nowNanos;
        return admitted >= limit() && (excepted.size() >= limit() / 2 || excepted.contains(client));
    }

    /** Counts a request that {@link #refuses} has just let pass. If it returns true, a lap begins, which the caller must send on its way. */
    boolean admit(InetAddress client, long nowNanos) {
        if (admitted++ >= limit()) {
            excepted.add(client);
        }
        if (underWay || nowNanos - beganNanos < SPACING_NANOS) {
            return false;
        }
        press(endedNanos - nowNanos);
        underWay = true;
        beganNanos = nowNanos;
        admitted = 1;
        busyNanos = 0;
        excepted.clear();
        return true;
    }

    void ended(long nowNanos) {
        long tookNanos = nowNanos - beganNanos;
        press(tookNanos > LONG_NANOS ? Math.min(tookNanos, LASTING_NANOS / 2) : -tookNanos);
        fitting = Math.clamp(admitted * AIM_NANOS / (tookNanos + 1), LEAST_ADMITTED, Integer.MAX_VALUE);
        underWay = false;
        endedNanos = nowNanos;
    }

    private void press(long nanos) {
        pressureNanos = Math.clamp(pressureNanos + nanos, 0, LASTING_NANOS);
        behind = pressureNanos == LASTING_NANOS || (behind && pressureNanos > 0);
    }

    private int limit() {
        if (underWay && busyNanos > 2 * AIM_NANOS) {
            return LEAST_ADMITTED;
        }
        return underWay && behind ? fitting : Integer.MAX_VALUE;
    }
}
