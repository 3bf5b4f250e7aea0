package tipfleet.protocol.leader;

import static tipfleet.protocol.Timing.MILLISECOND;

/**
 * The leader's settings. Nodes may differ in them.
 *
 * @param forkWindow the deepest fork that needs no rewind, counted from the highest tip so far
 * @param maxAhead how far above the tip a block may be registered
 * @param shortGraceNanos the tip waits for the last few from half to twice this long, after all the others hold a block
 * @param shortShare the share of the fleet (at least one replica) that counts as "the last few"
 * @param longGraceNanos how long the tip waits for up to half the fleet, from when the other half holds a block
 */
public record Policy(int forkWindow, int maxAhead, long shortGraceNanos, double shortShare, long longGraceNanos) {
    /** The long grace, an election, a new leader's grace and a record fit in 3 s: 1.6 + 0.5 + 0.4 + 0.25. */
    public static final Policy DEFAULT = new Policy(16, 64, 200 * MILLISECOND, 0.05, 1_600 * MILLISECOND);

    private static final int MAX_WINDOW = 256;

    public Policy {
        require(forkWindow >= 1 && forkWindow <= MAX_WINDOW, "the fork window must be 1 to " + MAX_WINDOW + " blocks");
        require(maxAhead >= 1 && maxAhead <= MAX_WINDOW, "the limit ahead of the tip must be 1 to " + MAX_WINDOW);
        require(shortShare >= 0 && shortShare <= 0.5, "the share benched after the short grace must be 0 to 0.5");
        require(shortGraceNanos > 0 && shortGraceNanos <= longGraceNanos, "the short grace must fit in the long one");
    }

    /** The defaults, but for these limits. */
    public static Policy of(int forkWindow, int maxAhead) {
        return new Policy(forkWindow, maxAhead, DEFAULT.shortGraceNanos, DEFAULT.shortShare, DEFAULT.longGraceNanos);
    }

    /**
     * The grace follows the fleet's own spread, so an even fleet does not wait long, and an uneven one is not benched by the
     * dozen. If half held a block at 700 ms and all but a few at 860 ms, those few get 240 ms more.
     */
    long graceNanos(long spreadNanos) {
        return Math.clamp(spreadNanos * 3 / 2, shortGraceNanos / 2, doubleGraceNanos());
    }

    /**
     * The short grace where more is at stake: in a fleet so small that one replica is more than the share, and for the
     * blocks that a new leader inherits.
     */
    long doubleGraceNanos() {
        return Math.min(2 * shortGraceNanos, longGraceNanos);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
