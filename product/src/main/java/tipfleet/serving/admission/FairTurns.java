package tipfleet.serving.admission;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Places to work in, such as threads, that a port's clients take in turn. Any thread may use it.
 *
 * <p>Any one address may have all of them, since a balancer brings every client from one. A few more are kept for addresses
 * that have none, so nobody waits for another's long work to end.
 */
public final class FairTurns {
    private static final int RESERVED_PART = 8;

    private final int places;
    private final Map<InetAddress, Integer> held = new HashMap<>();

    /** The client whose turn is next comes first. */
    private final Map<InetAddress, Queue<Runnable>> waiting = new LinkedHashMap<>();

    private int total;

    public FairTurns(int places) {
        this.places = places;
    }

    /** The places and their reserve. */
    int mostAtOnce() {
        return places + Math.ceilDiv(places, RESERVED_PART);
    }

    /** Runs {@code start}, now or on the thread that frees a place. It must not block, and must lead to a {@link #release}. */
    synchronized void take(InetAddress client, Runnable start) {
        if (hasPlaceFor(client)) {
            start(client, start);
        } else {
            waiting.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(start);
        }
    }

    /** Waits for a place, and returns whether one came in time. */
    public boolean tryTake(InetAddress client, Duration patience) throws InterruptedException {
        CountDownLatch started = new CountDownLatch(1);
        Runnable start = started::countDown;
        take(client, start);
        try {
            return started.await(patience.toNanos(), TimeUnit.NANOSECONDS) || !withdraw(client, start);
        } catch (InterruptedException e) {
            if (!withdraw(client, start)) {
                release(client);
            }
            throw e;
        }
    }

    public synchronized void release(InetAddress client) {
        total--;
        held.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
        for (InetAddress next = nextInTurn(); next != null; next = nextInTurn()) {
            Queue<Runnable> queue = Objects.requireNonNull(waiting.remove(next));
            start(next, queue.remove());
            if (!queue.isEmpty()) {
                waiting.put(next, queue);
            }
        }
    }

    /** False if it has started. */
    private synchronized boolean withdraw(InetAddress client, Runnable start) {
        Queue<Runnable> queue = waiting.get(client);
        boolean waited = queue != null && queue.remove(start);
        waiting.computeIfPresent(client, (_, left) -> left.isEmpty() ? null : left);
        return waited;
    }

    private @Nullable InetAddress nextInTurn() {
        if (total < mostAtOnce()) {
            for (InetAddress client : waiting.keySet()) {
                if (hasPlaceFor(client)) {
                    return client;
                }
            }
        }
        return null;
    }

    private boolean hasPlaceFor(InetAddress client) {
        return total < places || (total < mostAtOnce() && !held.containsKey(client));
    }

    private void start(InetAddress client, Runnable start) {
        total++;
        held.merge(client, 1, Integer::sum);
        start.run();
    }
}
