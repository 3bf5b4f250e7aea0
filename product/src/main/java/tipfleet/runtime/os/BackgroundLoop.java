package tipfleet.runtime.os;

import java.time.Duration;

/** Repeats a task on a daemon thread of its own, until it is closed. An unchecked failure ends the process. */
public final class BackgroundLoop implements AutoCloseable {
    public interface Round {
        /** Returns how long to rest before the next round. */
        Duration run() throws InterruptedException;
    }

    private final Thread thread;

    /** The first round begins at once, so make the loop after all that a round uses. */
    public BackgroundLoop(String threadName, Round round) {
        thread = Thread.ofPlatform().name(threadName).daemon().start(Lifecycle.orCrash(() -> repeat(round)));
    }

    /** Interrupts the round that is under way, and does not wait for it. */
    @Override
    public void close() {
        thread.interrupt();
    }

    private static void repeat(Round round) {
        try {
            while (true) {
                Thread.sleep(round.run());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
