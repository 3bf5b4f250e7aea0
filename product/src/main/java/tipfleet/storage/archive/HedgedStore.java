package tipfleet.storage.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.Parallel;

/**
 * Sends a small request once more when it has taken twice as long as usual, and takes the first answer. A bucket's slow requests are
 * mostly chance, so that cuts their tail. The slower copy of a write may land after the call has returned, so a key must name its content.
 */
final class HedgedStore extends ForwardingStore {
    private final HedgeDelay delay = new HedgeDelay(2);

    HedgedStore(ObjectStore store) {
        super(store);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        hedge(timeout, left -> {
            store.put(key, content, left);
            return key;
        });
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return hedge(timeout, left -> store.get(key, left));
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return hedge(timeout, left -> store.list(prefix, afterKey, limit, left));
    }

    /** Only a bucket is hedged. */
    @Override
    public boolean mayComeAndGo() {
        return false;
    }

    private <T> T hedge(Duration timeout, Parallel.Call<Duration, T> request) throws ArchiveAwayException {
        long beganNanos = System.nanoTime();
        CompletableFuture<T> first = Parallel.start(timeout, request);
        CompletableFuture<T> second = new CompletableFuture<Duration>()
                .completeOnTimeout(timeout, delay.nanos(), TimeUnit.NANOSECONDS)
                .thenCompose(left -> first.isDone() ? first : Parallel.start(left, request))
                .exceptionallyCompose(_ -> first);
        try {
            T result = Parallel.await(first.applyToEither(second, Function.identity()));
            delay.answeredAfter(System.nanoTime() - beganNanos);
            return result;
        } catch (IOException e) {
            throw e instanceof ArchiveAwayException away
                    ? away
                    : new ArchiveAwayException(String.valueOf(e.getMessage()), e);
        }
    }
}
