package tipfleet.protocol.leader;

import static tipfleet.protocol.Timing.MILLISECOND;

/**
 * The leader's settings. Nodes may differ in them, but a rollback is then caught only as well as the laxest allow.
 *
 * @param minCopies the tip moves only to a block that this many replicas hold; 1 in a fleet of one
 * @param minShare and that this share of the log's electorate has stored word of
 * @param fleetSize how many replicas the operator says that there are, in case the log has lost some; or 0
 * @param forkWindow the deepest fork that is accepted, counted from the highest tip so far
 * @param maxAhead how far above the tip a block may be registered
 * @param shortGraceNanos how long the tip waits for the last few, from when all the others hold a block
 * @param shortShare the share of the fleet (at least one replica) that counts as "the last few"
 * @param longGraceNanos how long the tip waits for up to half the fleet, from when the other half holds a block
 */
public record Policy(
        int minCopies,
        double minShare,
        int fleetSize,
        int forkWindow,
        int maxAhead,
        long shortGraceNanos,
        double shortShare,
        long longGraceNanos) {
    /** The long grace, an election, a new leader's grace and a handover fit in 3 s: 1.6 + 0.5 + 0.4 + 0.25. */
    public static final Policy DEFAULT = new Policy(2, 0.5, 0, 16, 64, 200 * MILLISECOND, 0.05, 1_600 * MILLISECOND);

    private static final int MAX_WINDOW = 256;

    public Policy {
        require(minCopies >= 1, "the minimum number of copies must be at least 1");
        require(minShare >= 0 && minShare <= 0.5, "the minimum share of the fleet must be 0 to 0.5, not " + minShare);
        require(fleetSize >= 0, "the size of the fleet must not be negative");
        require(forkWindow >= 1 && forkWindow <= MAX_WINDOW, "the fork window must be 1 to " + MAX_WINDOW + " blocks");
        require(maxAhead >= 1 && maxAhead <= MAX_WINDOW, "the limit ahead of the tip must be 1 to " + MAX_WINDOW);
        require(shortShare >= 0 && shortShare <= 0.5, "the share benched after the short grace must be 0 to 0.5");
        require(shortGraceNanos > 0 && shortGraceNanos <= longGraceNanos, "the short grace must fit in the long one");
    }

    /** The defaults, but for these limits. */
    public static Policy of(int minCopies, int forkWindow, int maxAhead) {
        return new Policy(
                minCopies,
                DEFAULT.minShare,
                DEFAULT.fleetSize,
                forkWindow,
                maxAhead,
                DEFAULT.shortGraceNanos,
                DEFAULT.shortShare,
                DEFAULT.longGraceNanos);
    }

    public Policy withFleet(double share, int size) {
        return new Policy(minCopies, share, size, forkWindow, maxAhead, shortGraceNanos, shortShare, longGraceNanos);
    }

    /** How many replicas, of a fleet of this size, must have stored word of a block before it becomes the tip. */
    int quorumOf(int fleet) {
        return (int) Math.ceil(minShare * fleet);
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
