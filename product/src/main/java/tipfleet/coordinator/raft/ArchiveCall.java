package tipfleet.coordinator.raft;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Brings the outcome of a call to the archive back to the log's thread. */
final class ArchiveCall {
    private ArchiveCall() {}

    static <T> void then(
            CompletableFuture<T> call, TaskThread thread, Consumer<T> onSuccess, Consumer<String> onFailure) {
        var _ = call.whenComplete((result, failure) -> thread.execute(() -> {
            if (failure == null) {
                onSuccess.accept(result);
            } else {
                onFailure.accept(reason(failure));
            }
        }));
    }

    private static String reason(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
