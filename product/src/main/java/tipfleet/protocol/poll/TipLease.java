package tipfleet.protocol.poll;

import tipfleet.protocol.Timing;

/**
 * The promise of most nodes to one front that they will name no other tip for a while. So no poll can prove another, and
 * no other lease can be granted. The front and each node time it on two machines' clocks, so any one may be wrong.
 *
 * <pre>
 *   front    |-- sends a poll ---------- USE, by its own clock AND by a witness's --|
 *   node           |-- grants ------------------ WAIT, by its own clock AND by a peer's --------|
 * </pre>
 *
 * @param poll the oldest poll that these nodes granted it to
 * @param sentAt that poll's sending, on the front's clock
 * @param local whether they all run on the front's machine
 */
record TipLease(TipId tip, long poll, long sentAt, boolean local) {
    /** A witness's first reading may be one renewal old, and the lease another. That leaves 40 ms for the round trip. */
    static final long USE = 140 * Timing.MILLISECOND;

    /** Half as long again, so leases also hold when every clock is up to 20% fast or slow: 140 / 0.8 = 210 / 1.2. */
    static final long WAIT = 210 * Timing.MILLISECOND;

    static final long RENEWAL_INTERVAL = 50 * Timing.MILLISECOND;

    boolean isRunning(long now) {
        return now - sentAt < USE;
    }
}
