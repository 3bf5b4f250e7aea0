package tipfleet.storage.refill;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Paces the downloads that restore a replica's share, so that they slow neither its queries nor the archive. Pure; the downloading thread owns it.
 *
 * <p>A change of the fleet starts them on most replicas in the same second. Each therefore spreads its backlog over the same
 * time: when a tenth of 400 replicas is lost with 20 GB, the archive is asked for about 1 GB a second, and not for all at once.
 */
public final class RefillPace {
    static final Duration SPREAD = Duration.ofSeconds(40);

    /** A zone of 133 then takes 1.3 GB a second. At half of its idle time it would take about 6, from the archive that queries need. */
    private static final long BYTES_PER_SECOND_AMONG_MANY = 10_000_000;

    /** A very large disk would take days at that rate. */
    private static final Duration LONGEST_AMONG_MANY = Duration.ofHours(1);

    private static final int BATCHES_PER_SECOND = 5;

    /** Downloads wait while a block arrives, which takes a small machine about this long, and make up for it afterwards. */
    private static final Duration MOST_CREDIT = Duration.ofSeconds(1);

    /** How much the next parts matter, with the rate at which they come however busy the machine is. */
    enum Need {
        FURTHER_COPY(2_000_000),
        /** Searches of it take a hop meanwhile. The compiler leaves a new process no idle time for minutes. */
        FIRST_COPY(10_000_000),
        /** Queries are reading it in the archive, where two searches cost as much as its download. */
        SEARCHED(40_000_000),
        /** The replica does not serve without it. It is a few hundred megabytes, and is slowed only among many. */
        ESSENTIAL(20_000_000);

        private final long leastBytesPerSecond;

        Need(long leastBytesPerSecond) {
            this.leastBytesPerSecond = leastBytesPerSecond;
        }
    }

    /** The most that was missing since nothing was. */
    private long backlogBytes;

    private long bytesPerSecond = Need.FURTHER_COPY.leastBytesPerSecond;

    private Duration credit = Duration.ZERO;
    private volatile boolean amongMany;

    /** Says whether a large part of the fleet is downloading while the rest serves. Any thread may call it. */
    public void setAmongMany(boolean many) {
        amongMany = many;
    }

    public boolean isAmongMany() {
        return amongMany;
    }

    /**
     * Sets the pace by what is left to fetch.
     *
     * @param missingBytes 0 if only spare copies are left to fetch
     * @param spareBytesPerSecond what this machine has the time to receive
     */
    void update(long missingBytes, long spareBytesPerSecond, Need need) {
        backlogBytes = missingBytes == 0 ? 0 : Math.max(backlogBytes, missingBytes);
        long wanted = backlogBytes == 0 ? Long.MAX_VALUE : backlogBytes / SPREAD.toSeconds();
        bytesPerSecond = Math.max(need.leastBytesPerSecond, Math.min(wanted, spareBytesPerSecond));
        if (amongMany) {
            long most = Math.max(BYTES_PER_SECOND_AMONG_MANY, backlogBytes / LONGEST_AMONG_MANY.toSeconds());
            bytesPerSecond = need == Need.ESSENTIAL ? need.leastBytesPerSecond : Math.min(bytesPerSecond, most);
        }
    }

    /** How much to fetch between two rests. */
    long batchBytes() {
        return bytesPerSecond / BATCHES_PER_SECOND;
    }

    public Duration restAfter(long bytes, Duration took) {
        Duration rest =
                Duration.ofMillis(1000 * bytes / bytesPerSecond).minus(took).minus(credit);
        credit = rest.isNegative() ? Collections.min(List.of(rest.negated(), MOST_CREDIT)) : Duration.ZERO;
        return rest.isNegative() ? Duration.ZERO : rest;
    }
}
