package tipfleet.ingest.publish;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.ApiException;

/**
 * Makes a call at whichever feed can take it. Safe for any thread.
 *
 * <p>It starts at the feed that answered last. When that one fails, or is silent for too long, the next is asked as
 * well, and the first answer wins. A silent feed may still act on the call later, which is harmless: a post that comes
 * late or twice moves nothing.
 */
final class Failover {
    /** One request to one feed. */
    interface Call<T> {
        T at(URI feed) throws IOException, InterruptedException;
    }

    private record Ending<T>(
            int feed, @Nullable T answer, @Nullable Exception failure) {}

    private final List<URI> feeds;
    private volatile int preferred;

    Failover(List<URI> feeds) {
        if (feeds.isEmpty()) {
            throw new IllegalArgumentException("a publisher needs at least one feed");
        }
        this.feeds = List.copyOf(feeds);
    }

    /**
     * Asks each feed at most once.
     *
     * @throws RefusedException if a feed refuses for good
     * @throws IOException the last failure, if no feed could take the call now
     */
    <T> T call(Call<T> call, Duration silence) throws IOException, InterruptedException {
        BlockingQueue<Ending<T>> endings = new LinkedBlockingQueue<>();
        List<Thread> attempts = new ArrayList<>();
        int first = preferred;
        try {
            for (int failures = 0; ; ) {
                if (attempts.size() < feeds.size()) {
                    int feed = (first + attempts.size()) % feeds.size();
                    attempts.add(Thread.startVirtualThread(() -> endings.add(attempt(call, feed))));
                }
                Ending<T> ending = endings.poll(silence.toNanos(), TimeUnit.NANOSECONDS);
                if (ending != null && ending.answer() != null) {
                    preferred = ending.feed();
                    return ending.answer();
                } else if (ending != null && (++failures == feeds.size() || !isFaultOfTheFeed(ending.failure()))) {
                    throw rethrown(ending.failure());
                }
            }
        } finally {
            attempts.forEach(Thread::interrupt);
        }
    }

    private <T> Ending<T> attempt(Call<T> call, int feed) {
        try {
            return new Ending<>(feed, call.at(feeds.get(feed)), null);
        } catch (IOException | InterruptedException | RuntimeException e) {
            return new Ending<>(feed, null, e);
        }
    }

    /** The fleet being behind is the same at every feed. */
    private static boolean isFaultOfTheFeed(@Nullable Exception failure) {
        return failure instanceof ApiException answer
                ? answer.retryable()
                        && !List.of("too_far_ahead", "tip_not_reached").contains(answer.code())
                : failure instanceof IOException;
    }

    private static IOException rethrown(@Nullable Exception failure) {
        return switch (failure) {
            case ApiException e
            when e.retryable() ->
                new IOException("the feed cannot do this now (" + e.code() + "): " + e.getMessage(), e);
            case ApiException e -> new RefusedException(e);
            case IOException e -> e;
            case null, default -> new IOException("the call to the feed broke: " + failure, failure);
        };
    }
}
