package tipfleet.storage.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;

/**
 * Gives an object's transfer twice the time after each one that ran out of it. With a fixed timeout, a large object would never get
 * through a slow link, and nothing after it could be sealed. Any thread may use it.
 */
final class TransferTimes {
    /** That carries 16 MiB at 10 kB a second, where the timeout is 30 s. */
    private static final int MOST_DOUBLINGS = 6;

    private static final int REMEMBERED_KEYS = 1024;

    private final Cache<String, Integer> doublings = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(REMEMBERED_KEYS)
            .build();

    /** The time for that key's next transfer. */
    Duration allowed(String key, Duration timeout) {
        return timeout.multipliedBy(1L << doublings.asMap().getOrDefault(key, 0));
    }

    /** Call it only if the store answers otherwise, or an outage would make each later hang last for long. */
    void ranOut(String key) {
        doublings.asMap().merge(key, 1, (before, _) -> Math.min(before + 1, MOST_DOUBLINGS));
    }
}
