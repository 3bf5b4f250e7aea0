package tipfleet.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Does something again and again on a thread of its own, until closed. A failure stops it, and is thrown on closing. */
final class Repeater implements AutoCloseable {
    interface Work {
        void run() throws IOException, InterruptedException;
    }

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread;
    private volatile @Nullable Exception failure;

    Repeater(String name, Duration pause, Work work) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                do {
                    work.run();
                } while (!closed.await(pause.toNanos(), TimeUnit.NANOSECONDS));
            } catch (IOException | InterruptedException | RuntimeException e) {
                failure = e;
            }
        });
    }

    @Override
    public void close() throws IOException, InterruptedException {
        closed.countDown();
        thread.join();
        if (failure != null) {
            throw new IOException(thread.getName() + " failed: " + failure, failure);
        }
    }
}
