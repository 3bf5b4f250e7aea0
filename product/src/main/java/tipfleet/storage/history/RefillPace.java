package tipfleet.storage.history;

import java.time.Duration;

/**
 * Paces the downloads that restore a replica's share, so that they slow neither its queries nor the archive. Pure.
 *
 * <p>A change of the fleet starts them on most replicas in the same second. Each therefore spreads its backlog over the same
 * time, however small it is: when a tenth of 400 replicas is lost, the archive gives 0.5 GB/s for 40 s, and is not asked for
 * 20 GB at once.
 */
final class RefillPace {
    static final Duration SPREAD = Duration.ofSeconds(40);
    static final long LEAST_BYTES_PER_SECOND = 2_000_000;
    /** A part costs the archive as much as two searches of it do, and only its download ends them. */
    static final long BYTES_PER_SECOND_WHILE_SEARCHED = 40_000_000;

    private static final int BATCHES_PER_SECOND = 5;

    /** The most that was missing since nothing was. */
    private long backlogBytes;

    private long bytesPerSecond = LEAST_BYTES_PER_SECOND;

    /**
     * @param missingBytes 0 if only spare copies are left to fetch
     * @param spareBytesPerSecond what this machine has the time to receive
     * @param searched whether queries are reading the archive for want of the next parts
     */
    void update(long missingBytes, long spareBytesPerSecond, boolean searched) {
        backlogBytes = missingBytes == 0 ? 0 : Math.max(backlogBytes, missingBytes);
        long wanted = backlogBytes == 0 ? Long.MAX_VALUE : backlogBytes / SPREAD.toSeconds();
        bytesPerSecond = Math.max(
                searched ? BYTES_PER_SECOND_WHILE_SEARCHED : LEAST_BYTES_PER_SECOND,
                Math.min(wanted, spareBytesPerSecond));
    }

    /** How much to fetch between two rests. */
    long batchBytes() {
        return bytesPerSecond / BATCHES_PER_SECOND;
    }

    Duration restAfter(long bytes, Duration took) {
        Duration rest = Duration.ofMillis(1000 * bytes / bytesPerSecond).minus(took);
        return rest.isNegative() ? Duration.ZERO : rest;
    }
}
