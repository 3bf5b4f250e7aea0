package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Overlaps the waits of several small blocks, for the disk or the archive. */
final class InParallel {
    interface Step<T, R> {
        R apply(T item) throws IOException, InterruptedException;
    }

    private InParallel() {}

    /** Waits for every step, and throws what the first that failed threw. */
    static <T, R> List<R> map(List<T> items, Step<T, R> step) throws IOException, InterruptedException {
        if (items.size() == 1) {
            return List.of(step.apply(items.getFirst()));
        }
        List<Callable<R>> tasks =
                items.stream().<Callable<R>>map(item -> () -> step.apply(item)).toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<R> results = new ArrayList<>();
            for (Future<R> task : threads.invokeAll(tasks)) {
                results.add(task.get());
            }
            return results;
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
