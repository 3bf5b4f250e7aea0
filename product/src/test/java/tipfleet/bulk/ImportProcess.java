package tipfleet.bulk;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ObjectStore;

/** An import that runs beside the test, and freezes just before one of its calls to the archive. Then it is woken or killed. */
final class ImportProcess {
    static final String NEVER = "never";

    private static final int PATIENCE_SECONDS = 240;

    private final CompletableFuture<Void> frozen = new CompletableFuture<>();
    private final CompletableFuture<Void> woken = new CompletableFuture<>();
    private final CompletableFuture<String> outcome = new CompletableFuture<>();
    private final Thread thread;

    /** @param call a pattern for a method's name, a space and the start of a key. So many such calls are {@code passed} first */
    ImportProcess(ObjectStore archive, String call, int passed, Parallel.Action<ObjectStore> work) {
        AtomicInteger left = new AtomicInteger(passed);
        ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (arguments != null
                            && (method.getName() + " " + arguments[0]).matches(call + ".*")
                            && left.getAndDecrement() <= 0) {
                        frozen.complete(null);
                    }
                    if (frozen.isDone()) {
                        woken.get();
                    }
                    try {
                        return method.invoke(archive, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        thread = Thread.ofPlatform().daemon().start(() -> {
            try {
                work.with(store);
                outcome.complete("");
            } catch (Exception e) {
                outcome.complete(e.toString());
            }
        });
    }

    /** Waits until it has frozen or ended. */
    ImportProcess halted() {
        awaitAny(this, this);
        return this;
    }

    static void awaitAny(ImportProcess one, ImportProcess other) {
        CompletableFuture.anyOf(one.frozen, one.outcome, other.frozen, other.outcome)
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    boolean hasEnded() {
        return outcome.isDone();
    }

    void wake() {
        woken.complete(null);
    }

    /** It makes no more calls, not even to say that it has ended. */
    void kill() {
        woken.completeExceptionally(new IllegalStateException("killed"));
        frozen.complete(null);
        thread.interrupt();
        var _ = error();
    }

    /** Wakes it, and waits for its end. Empty if it succeeded. */
    String error() {
        wake();
        return outcome.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }
}
