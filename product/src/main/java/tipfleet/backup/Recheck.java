package tipfleet.backup;

import java.time.Duration;
import java.time.Instant;
import tipfleet.protocol.shard.Shards;

/**
 * Which of the objects that a copy already has a backup reads again. Each key has its moment in every period, and is read by the first backup
 * after it.
 *
 * @param since when the last finished backup began
 */
public record Recheck(Duration period, Instant since, Instant now) {
    public static final Recheck EVERYTHING = new Recheck(Duration.ZERO, Instant.EPOCH, Instant.EPOCH);

    boolean includes(String key) {
        long elapsed = Duration.between(since, now).toMillis();
        return elapsed < 0
                || elapsed >= period.toMillis()
                || Math.floorMod((Shards.mix(key.hashCode(), 0) >>> 1) - since.toEpochMilli(), period.toMillis())
                        <= elapsed;
    }
}
