package tipfleet.serving.replica;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.LowPriority;

/**
 * Gets a process's query path compiled before clients need it. A cold JVM answers so slowly that its share of a busy
 * fleet's requests would queue for seconds.
 *
 * <p>The {@link Rehearsal} needs no tip, so it runs from the start, beside catching up, and warms a new fleet too. It
 * goes on in the background until the compiler has finished, whether or not the replica waits that long.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** A replica waits for this much work and not for a time, because a short wait leaves a starved process cold. */
    private static final int ROUNDS_BEFORE_JOINING = 2000;

    /** Code that runs once a round has reached the optimising compiler by then, at the replica's thresholds. */
    private static final int FEWEST_ROUNDS = 4000;

    /** Imports or clients can keep the compiler busy with other code. */
    private static final int MOST_ROUNDS = 10_000;

    private static final int ROUNDS_PER_CHECK = 500;
    private static final int QUIET_MILLIS = 50;
    private static final int CLOSE_PATIENCE_MILLIS = 1000;

    /** The work that is repeated until its code is compiled. */
    interface Practice extends AutoCloseable {
        void round() throws IOException;

        @Override
        default void close() {}
    }

    /** Sets up the practice, on the warm-up's own thread. */
    interface Opener {
        Practice open() throws IOException;
    }

    private final Thread thread =
            LowPriority.threads("warm-up", Priorities.WARM_UP_NICE).newThread(this::run);
    private final Opener opener;
    private final LongSupplier clock;
    private final long joinByNanos;
    private volatile boolean warmEnough;
    private volatile boolean over;

    private WarmUp(Duration longestWait, Opener opener, LongSupplier nanoClock) {
        this.opener = opener;
        clock = nanoClock;
        joinByNanos = clock.getAsLong() + longestWait.toNanos();
        over = longestWait.isZero();
    }

    /** A replica may stay out of a serving fleet for {@code longestWait} from now. Zero means no warm-up at all. */
    public static WarmUp start(Duration longestWait) {
        return start(
                longestWait, () -> Rehearsal.open(Path.of(System.getProperty("java.io.tmpdir"))), System::nanoTime);
    }

    static WarmUp start(Duration longestWait, Opener opener, LongSupplier nanoClock) {
        WarmUp warmUp = new WarmUp(longestWait, opener, nanoClock);
        if (!warmUp.over) {
            warmUp.thread.start();
        }
        return warmUp;
    }

    /** Whether a replica should still leave its requests to the others. */
    boolean isWorthWaitingFor() {
        return !over && !warmEnough && clock.getAsLong() - joinByNanos < 0;
    }

    /** Gives the rehearsal a moment to delete its files. It shares nothing with any replica. */
    @Override
    public void close() {
        over = true;
        try {
            thread.join(CLOSE_PATIENCE_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        long startNanos = clock.getAsLong();
        try (Practice practice = opener.open()) {
            int rounds = practiseUntilCompiled(practice);
            LOG.info("warmed up for {} rounds in {} ms", rounds, (clock.getAsLong() - startNanos) / 1_000_000);
        } catch (IOException | RuntimeException e) {
            LOG.warn("the warm-up ended early, so the first queries will be slow: {}", e.toString());
        }
        over = true;
    }

    private int practiseUntilCompiled(Practice practice) throws IOException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        int rounds = 0;
        boolean quiet = false;
        while (!over && rounds < (quiet ? FEWEST_ROUNDS : MOST_ROUNDS)) {
            long compiledMillis = compiler.getTotalCompilationTime();
            for (int round = 0; round < ROUNDS_PER_CHECK && !over; round++, rounds++) {
                practice.round();
            }
            warmEnough = rounds >= ROUNDS_BEFORE_JOINING;
            quiet = compiler.getTotalCompilationTime() - compiledMillis < QUIET_MILLIS;
        }
        return rounds;
    }
}
