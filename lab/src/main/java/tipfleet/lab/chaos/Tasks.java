package tipfleet.lab.chaos;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does one thing to several subjects at once. */
final class Tasks {
    interface Task<T> {
        void run(T subject) throws IOException, InterruptedException;
    }

    private Tasks() {}

    /** Returns when all have ended, and throws the first one's failure. */
    static <T> void together(List<T> subjects, Task<T> task) throws IOException, InterruptedException {
        List<Future<T>> results = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            for (T subject : subjects) {
                results.add(threads.submit(() -> {
                    task.run(subject);
                    return subject;
                }));
            }
        }
        for (Future<T> result : results) {
            try {
                result.get();
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case InterruptedException cause -> throw cause;
                    case RuntimeException cause -> throw cause;
                    case null, default -> throw new IllegalStateException(e);
                }
            }
        }
    }
}
