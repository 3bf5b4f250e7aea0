package tipfleet.serving.http;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

/**
 * Tells when one event loop is so far behind with its sockets that it must refuse requests before it parses them. Whatever it spends on one
 * request, all the others wait for unread. Pure; that loop owns it.
 */
final class SocketBacklog {
    /** A request must still wait for the rest of the round, and has a second to start. */
    private static final long TOO_OLD_NANOS = 500 * MILLISECOND;

    /** What has piled up in a pause, or a wave of new clients, is still answered. */
    private static final long LASTING_NANOS = SECOND;

    private boolean behind;
    private long behindSinceNanos;
    private long readNanos;

    /** Call it for each request that is read. */
    boolean isTooOld(long arrivedNanos, long nowNanos) {
        long ageNanos = nowNanos - arrivedNanos;
        behind &= nowNanos - readNanos < LASTING_NANOS;
        readNanos = nowNanos;
        behindSinceNanos = behind ? behindSinceNanos : nowNanos;
        behind = ageNanos > (behind ? TOO_OLD_NANOS / 5 : TOO_OLD_NANOS);
        return ageNanos > TOO_OLD_NANOS && nowNanos - behindSinceNanos > LASTING_NANOS;
    }
}
