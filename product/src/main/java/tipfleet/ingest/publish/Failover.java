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
 * well, and the first answer wins. Each feed that fails is asked again after a pause of its own, so a silent one holds
 * no other up. A silent feed may still act on the call later, which is harmless: a post that comes late or twice moves
 * nothing, and a report on the head names its turn.
 */
final class Failover {
    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    /** One request to one feed. */
    interface Call<T> {
        T at(URI feed) throws IOException, InterruptedException;
    }

    /** @param pauseMillis what came before the attempt */
    private record Ending<T>(
            int feed,
            long pauseMillis,
            @Nullable T answer,
            @Nullable Exception failure) {}

    private final List<URI> feeds;
    private final Duration patience;
    private volatile int preferred;

    /** @param patience no feed is asked again later than this after the call began, or was last seen to be worked on */
    Failover(List<URI> feeds, Duration patience) {
        if (feeds.isEmpty()) {
            throw new IllegalArgumentException("a publisher needs at least one feed");
        }
        this.feeds = List.copyOf(feeds);
        this.patience = patience;
    }

    /**
     * @throws RefusedException if a feed refuses for good
     * @throws IOException the last failure, if no feed could take the call in time
     */
    <T> T call(Call<T> call, Duration silence) throws IOException, InterruptedException {
        return call(call, silence, Precondition.NONE);
    }

    <T> T call(Call<T> call, Duration silence, Precondition wanted) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        BlockingQueue<Ending<T>> endings = new LinkedBlockingQueue<>();
        List<Thread> attempts = new ArrayList<>();
        int first = preferred;
        int asked = 0;
        int givenUp = 0;
        try {
            long quietNanos = silence.toNanos();
            for (boolean askNext = true; ; ) {
                if (askNext && asked < feeds.size()) {
                    attempts.add(start(call, (first + asked++) % feeds.size(), 0, endings));
                }
                Ending<T> ending = endings.poll(quietNanos, TimeUnit.NANOSECONDS);
                if (ending == null) {
                    askNext = true;
                    quietNanos = silence.toNanos();
                    continue;
                } else if (ending.answer() != null) {
                    preferred = ending.feed();
                    return ending.answer();
                }
                askNext = isFaultOfTheFeed(ending.failure());
                long pauseMillis = Math.clamp(2 * ending.pauseMillis(), FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
                quietNanos = silence.plusMillis(askNext ? 0 : pauseMillis).toNanos();
                startNanos = isAtWork(ending.failure()) ? System.nanoTime() : startNanos;
                Duration spent =
                        Duration.ofNanos(System.nanoTime() - startNanos).plusMillis(pauseMillis);
                if (isRetryable(ending.failure()) && (spent.compareTo(patience) <= 0 || isAtWork(ending.failure()))) {
                    attempts.removeIf(attempt -> !attempt.isAlive());
                    Call<T> retry = feed -> {
                        wanted.require();
                        return call.at(feed);
                    };
                    attempts.add(start(retry, ending.feed(), pauseMillis, endings));
                } else if (!askNext || ++givenUp == feeds.size()) {
                    throw rethrown(ending.failure());
                }
            }
        } finally {
            attempts.forEach(Thread::interrupt);
        }
    }

    private <T> Thread start(Call<T> call, int feed, long pauseMillis, BlockingQueue<Ending<T>> endings) {
        return Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(pauseMillis);
                endings.add(new Ending<>(feed, pauseMillis, call.at(feeds.get(feed)), null));
            } catch (IOException | InterruptedException | RuntimeException e) {
                endings.add(new Ending<>(feed, pauseMillis, null, e));
            }
        });
    }

    private static boolean isRetryable(@Nullable Exception failure) {
        return failure instanceof ApiException answer ? answer.retryable() : failure instanceof IOException;
    }

    /** A feed takes as long over a rewind as the branches are long, and says so if it is stuck. */
    private static boolean isAtWork(@Nullable Exception failure) {
        return failure instanceof ApiException answer && answer.code().equals("checking_branch");
    }

    /** The fleet being behind is the same at every feed. */
    private static boolean isFaultOfTheFeed(@Nullable Exception failure) {
        return isRetryable(failure)
                && !(failure instanceof ApiException answer
                        && List.of("too_far_ahead", "tip_not_reached", "rewinding", "checking_branch")
                                .contains(answer.code()));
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
