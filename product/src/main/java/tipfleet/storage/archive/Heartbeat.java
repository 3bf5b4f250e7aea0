package tipfleet.storage.archive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.os.Parallel;

/**
 * How a tool shows others that it still runs: it keeps raising a count in a store. One that is silent may only be paused, so silence
 * may let another begin, but nothing may rest on it.
 */
public final class Heartbeat implements AutoCloseable {
    public static final Duration SILENCE = Duration.ofSeconds(6);

    private static final int BEATS_PER_SILENCE = 8;

    private final ScheduledExecutorService heart = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heartbeat").daemon().factory());

    /** @param beat raises the count, and throws nothing */
    public Heartbeat(Duration silence, Runnable beat) {
        long beatNanos = silence.toNanos() / BEATS_PER_SILENCE;
        var _ = heart.scheduleWithFixedDelay(beat, beatNanos, beatNanos, TimeUnit.NANOSECONDS);
    }

    /**
     * Waits until a rival shows life, and returns it, or until all have ended or been silent. A killed process may have one write under way,
     * so that takes two beats.
     *
     * @param firstCounts each rival's, as it was just now
     * @param count empty for one that has ended
     */
    public static <T> Optional<T> findLiving(
            Map<T, Long> firstCounts, Parallel.Call<T, OptionalLong> count, Duration silence) throws IOException {
        long endNanos = System.nanoTime() + silence.toNanos();
        Map<T, Long> rivals = new HashMap<>(firstCounts);
        while (true) {
            boolean isLastLook = System.nanoTime() - endNanos >= 0;
            for (var rival : Map.copyOf(rivals).entrySet()) {
                OptionalLong now = count.with(rival.getKey());
                if (now.isEmpty()) {
                    rivals.remove(rival.getKey());
                } else if (Math.abs(now.getAsLong() - rival.getValue()) >= 2) {
                    return Optional.of(rival.getKey());
                }
            }
            if (isLastLook || rivals.isEmpty()) {
                return Optional.empty();
            }
            rest(silence.dividedBy(2 * BEATS_PER_SILENCE));
        }
    }

    /** Sleeps between two looks at a store. */
    public static void rest(Duration time) throws InterruptedIOException {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the command is stopping");
        }
    }

    /** Waits for a beat that is under way. */
    @Override
    public void close() {
        heart.close();
    }
}
