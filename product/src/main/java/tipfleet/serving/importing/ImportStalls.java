package tipfleet.serving.importing;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Holds imports up on purpose, for drills. Renewals and relaying go on, as they would behind a stuck disk. */
public final class ImportStalls {
    private static final Duration POLL = Duration.ofMillis(10);

    /**
     * Faults made on purpose. Any value turns on the route that stalls imports.
     *
     * @param stallOneIn stalls one import in this many, at random; 0 for none
     */
    public record Drills(int stallOneIn, Duration stall) {}

    private final @Nullable Drills drills;
    private volatile long untilNanos = System.nanoTime();

    public ImportStalls(@Nullable Drills drills) {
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
