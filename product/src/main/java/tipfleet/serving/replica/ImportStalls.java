package tipfleet.serving.replica;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Holds imports up on purpose, for drills. Renewals and relaying go on, as they would behind a stuck disk. */
final class ImportStalls {
    private static final Duration POLL = Duration.ofMillis(10);

    private final ReplicaSettings.@Nullable Drills drills;
    private volatile long untilNanos = System.nanoTime();

    ImportStalls(ReplicaSettings.@Nullable Drills drills) {
        this.drills = drills;
    }

    /** Replaces any stall under way, so zero ends one. */
    void stallFor(Duration duration) {
        untilNanos = System.nanoTime() + duration.toNanos();
    }

    /** Called before each import. */
    void await() throws InterruptedException {
        if (drills != null
                && drills.stallOneIn() > 0
                && ThreadLocalRandom.current().nextInt(drills.stallOneIn()) == 0) {
            stallFor(drills.stall());
        }
        while (untilNanos - System.nanoTime() > 0) {
            Thread.sleep(POLL);
        }
    }
}
