package tipfleet.serving.executor;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Limits the rounds of needs that one of a replica's loops meets by itself, for direct clients and for gateways that do not read the archive. Pure;
 * that loop owns it.
 *
 * <p>Most of such a round's work is done after its call has left the link's window. With no limit, a busy machine begins all of them, and ends none
 * before its client has asked again. So while it is busy and rounds are slow, only as many are open as it has lately ended in {@link #TARGET_NANOS}.
 * With time to spare, slow rounds are the archive's doing, and a limit would gain nothing.
 */
final class OwnRounds {
    /** A call has about two rounds, and waits for a window first. That makes the 250 ms after which its client asks again. */
    static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** So few always go, so that the rate can be measured. */
    static final int LEAST = 16;

    /** Longer than an import's burst. */
    private static final double MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** What a client with no open round may take beyond the limit, so that another cannot shut it out. */
    private static final double WITH_RESERVE = 1.25;

    private final BooleanSupplier machineIsBusy;
    private final Map<InetAddress, Integer> openByClient = new HashMap<>();
    private int open;

    // Of the rounds that have ended, each fading with its age.
    private double ended;
    private double tookNanos;
    private long endedNanos;

    OwnRounds(BooleanSupplier machineIsBusy, long nowNanos) {
        this.machineIsBusy = machineIsBusy;
        endedNanos = nowNanos;
    }

    /** Whether a call may begin its first round. Later rounds always go, or the work done so far would be lost. */
    boolean admits(InetAddress client) {
        double limit = Math.max(LEAST, ended * TARGET_NANOS / MEMORY_NANOS);
        boolean slow = 2 * tookNanos > ended * TARGET_NANOS;
        return open < limit * (openByClient.containsKey(client) ? 1 : WITH_RESERVE)
                || !slow
                || !machineIsBusy.getAsBoolean();
    }

    void begun(InetAddress client) {
        open++;
        openByClient.merge(client, 1, Integer::sum);
    }

    void ended(InetAddress client, long begunNanos, long nowNanos) {
        open--;
        openByClient.computeIfPresent(client, (_, rounds) -> rounds == 1 ? null : rounds - 1);
        double kept = Math.exp((endedNanos - nowNanos) / MEMORY_NANOS);
        endedNanos = nowNanos;
        ended = ended * kept + 1;
        tookNanos = tookNanos * kept + (nowNanos - begunNanos);
    }
}
