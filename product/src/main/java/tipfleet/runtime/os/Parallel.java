package tipfleet.runtime.os;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Overlaps calls that mostly wait, for the archive or a disk. */
public final class Parallel {
    /** A call about one item. */
    @FunctionalInterface
    public interface Call<T, R> {
        R with(T item) throws IOException;
    }

    /** A call with no result. */
    @FunctionalInterface
    public interface Action<T> {
        void with(T item) throws IOException;
    }

    /** A call that may wait for another thread or node. */
    @FunctionalInterface
    public interface BlockingCall<T, R> {
        R with(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    /** Starts the call on a virtual thread, for the same {@link CurrentClient}. */
    public static <T, R> CompletableFuture<R> start(T item, Call<T, R> call) {
        CompletableFuture<R> result = new CompletableFuture<>();
        InetAddress client = CurrentClient.get();
        Thread.startVirtualThread(() -> {
            try {
                result.complete(CurrentClient.callAs(client, () -> call.with(item)));
            } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Waits for a call, and throws what it threw. */
    public static <R> R await(Future<R> result) throws IOException {
        try {
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the node is stopping");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e.getCause() instanceof RuntimeException bug ? bug : new IllegalStateException(e);
        }
    }

    /** What a stage of a future threw, which later stages get wrapped. Null stays null. */
    public static @Nullable Throwable causeOf(@Nullable Throwable failure) {
        return failure instanceof CompletionException wrapped ? wrapped.getCause() : failure;
    }

    /** Makes the call for each item, so many at a time. After a failure it starts no more, and waits for the others. */
    public static <T, R> List<R> map(List<T> items, int atOnce, Call<T, R> call) throws IOException {
        List<CompletableFuture<R>> started = new ArrayList<>();
        List<R> results = new ArrayList<>();
        try {
            while (results.size() < items.size()) {
                while (started.size() < Math.min(items.size(), results.size() + atOnce)) {
                    started.add(start(items.get(started.size()), call));
                }
                results.add(await(started.get(results.size())));
            }
            return results;
        } finally {
            if (!Thread.currentThread().isInterrupted()) {
                started.forEach(each -> each.handle((_, _) -> true).join());
            }
        }
    }

    /** Like {@link #map}, with all calls at once, and an interrupt ends them too. A single one is made on the caller's thread. */
    public static <T, R> List<R> mapAll(List<T> items, BlockingCall<T, R> call)
            throws IOException, InterruptedException {
        if (items.size() == 1) {
            return List.of(call.with(items.getFirst()));
        }
        List<Callable<R>> tasks =
                items.stream().<Callable<R>>map(item -> () -> call.with(item)).toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<R> results = new ArrayList<>();
            for (Future<R> task : threads.invokeAll(tasks)) {
                results.add(await(task));
            }
            return results;
        }
    }

    /** Like {@link #map}, for calls with no result. */
    public static <T> void forEach(List<T> items, int atOnce, Action<T> action) throws IOException {
        map(items, atOnce, item -> {
            action.with(item);
            return item;
        });
    }

    /** The items that pass the test, in order. */
    public static <T> List<T> filter(List<T> items, int atOnce, Call<T, Boolean> test) throws IOException {
        List<Boolean> passed = map(items, atOnce, test);
        return IntStream.range(0, items.size())
                .filter(passed::get)
                .mapToObj(items::get)
                .toList();
    }
}
