package tipfleet.lab.cli;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** For commands that must clean up or report after SIGINT or SIGTERM. */
final class Interruption {
    private static final int EXIT_INTERRUPTED = 130;

    private Interruption() {}

    /** Runs the work. A signal interrupts it, and the process ends only once it has unwound. */
    static int allow(Callable<Integer> work) throws Exception {
        Thread worker = Thread.currentThread();
        var unwound = new CompletableFuture<Void>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!unwound.isDone()) {
                worker.interrupt();
                unwound.join();
            }
        }));
        try {
            return work.call();
        } catch (InterruptedException e) {
            return EXIT_INTERRUPTED;
        } finally {
            unwound.complete(null);
        }
    }
}
