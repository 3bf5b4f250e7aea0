package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Rations the frames that a gateway sends on all of its links, as {@link Slots} does for those that a replica gets. A small cloud host moves
 * about 60,000 packets a second, and its clients need two for each request. So the more requests there are, the fewer frames go. Pure; the hub
 * owns it.
 */
public final class GatewaySlots {
    /** Frames and their replies are then 5,000 packets a second. */
    private static final long LONGEST_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    /** Up to this many requests a second, slots grow evenly. */
    private static final double FULL_RATE = 10_000;

    /** A gateway with over 37 loaded links sends more frames than slots, since a call with needs waits for three or four turns. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private static final long RATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier requests;
    private final Slots slots;
    private long countedNanos;
    private long counted;
    private long slotNanos;

    /** @param requests how many the gateway has had */
    public GatewaySlots(LongSupplier requests, long nowNanos) {
        this.requests = requests;
        slots = new Slots(LONGEST_WAIT_NANOS, nowNanos);
        countedNanos = nowNanos;
    }

    /**
     * Books a slot for one frame, and returns how long its link must wait before the next. A network with short round trips has cheap packets,
     * so no slot is longer than its link's round trip.
     */
    long book(long roundTripNanos, long nowNanos) {
        if (nowNanos - countedNanos >= RATE_INTERVAL_NANOS) {
            long count = requests.getAsLong();
            double rate = (count - counted) * 1e9 / (nowNanos - countedNanos);
            slotNanos = (long) (LONGEST_NANOS * Math.min(1, rate / FULL_RATE));
            counted = count;
            countedNanos = nowNanos;
        }
        long lengthNanos = Math.min(slotNanos, roundTripNanos);
        return slots.book(lengthNanos, nowNanos) - lengthNanos - nowNanos;
    }
}
