package tipfleet.ingest.feed;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs long checks one after another, and keeps each result for the retry that asks for it. No check ends another. Safe for any thread. */
final class CheckQueue<K, V> implements AutoCloseable {
    /** After so long a time with no check running, what was found counts no more. */
    private static final Duration STALE = Duration.ofMinutes(1);

    private static final int MAX_CHECKS = 16;

    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final Map<K, Future<V>> checks = new HashMap<>();
    private final Set<K> repeated = new HashSet<>();

    private volatile long endedNanos = System.nanoTime();

    /** Begins that check, unless an earlier post has. One that failed before this post came runs once more, as its cause may be gone. */
    synchronized Future<V> join(K key, Callable<V> check) {
        repeated.retainAll(checks.keySet());
        Future<V> earlier = checks.get(key);
        if (earlier != null && earlier.state() == Future.State.FAILED && repeated.add(key)) {
            checks.remove(key);
        }
        if (!checks.containsKey(key)
                && checks.size() >= MAX_CHECKS
                && !checks.values().removeIf(Future::isDone)) {
            throw PostRefusals.checkingBranch();
        }
        return checks.computeIfAbsent(
                key,
                _ -> thread.submit(() -> {
                    try {
                        return check.call();
                    } finally {
                        endedNanos = System.nanoTime();
                    }
                }));
    }

    synchronized void forget(K key) {
        checks.remove(key);
    }

    /** Returns whether they were stale. */
    synchronized boolean dropStaleResults() {
        boolean stale = System.nanoTime() - endedNanos > STALE.toNanos()
                && checks.values().stream().allMatch(Future::isDone);
        if (stale) {
            checks.clear();
        }
        return stale;
    }

    synchronized void cancelAll() {
        checks.values().forEach(check -> check.cancel(true));
        checks.clear();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
