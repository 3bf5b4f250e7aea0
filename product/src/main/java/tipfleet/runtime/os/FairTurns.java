package tipfleet.runtime.os;

import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Places to work in, such as threads, that a port's clients take in turn. Any thread may use it.
 *
 * <p>Any one address may have all of them, since a balancer brings every client from one. A few more are kept for addresses
 * that have none, so nobody waits for another's long work to end.
 */
public final class FairTurns {
    private static final int RESERVED_PART = 8;

    private final IntSupplier places;
    private final int few;
    private final Supplier<SequencedSet<Runnable>> queues;
    private final Map<InetAddress, Integer> held = new HashMap<>();

    /** The client whose turn is next comes first. */
    private final Map<InetAddress, SequencedSet<Runnable>> waiting = new LinkedHashMap<>();

    private int total;
    private int queued;

    public FairTurns(int places) {
        this(() -> places, 1, LinkedHashSet::new);
    }

    /**
     * @param places their number may change at any time, and work that has begun keeps its place
     * @param few an address may use the reserve until it has so many
     * @param queues makes the queue of one address, in whose order its work starts
     */
    public FairTurns(IntSupplier places, int few, Supplier<SequencedSet<Runnable>> queues) {
        this.queues = queues;
        this.few = few;
        this.places = places;
    }

    /** The places and their reserve. */
    public int mostAtOnce() {
        return withReserve(places.getAsInt());
    }

    /** Runs {@code start}, now or on the thread that frees a place. It must not block, and must lead to a {@link #release}. */
    public synchronized void take(InetAddress client, Runnable start) {
        if (hasPlaceFor(client, places.getAsInt())) {
            start(client, start);
        } else {
            waiting.computeIfAbsent(client, _ -> queues.get()).add(start);
            queued++;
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
            SequencedSet<Runnable> queue = Objects.requireNonNull(waiting.remove(next));
            queued--;
            start(next, queue.removeFirst());
            if (!queue.isEmpty()) {
                waiting.put(next, queue);
            }
        }
    }

    /** About how much work would start before more of that client's, since the clients that wait take turns. */
    public synchronized long ahead(InetAddress client) {
        SequencedSet<Runnable> queue = waiting.get(client);
        return queue == null ? 0 : (long) queue.size() * waiting.size();
    }

    /** How much work waits, of all clients. */
    public synchronized int queued() {
        return queued;
    }

    /** False if it has started. */
    public synchronized boolean withdraw(InetAddress client, Runnable start) {
        SequencedSet<Runnable> queue = waiting.get(client);
        boolean waited = queue != null && queue.remove(start);
        waiting.computeIfPresent(client, (_, left) -> left.isEmpty() ? null : left);
        queued -= waited ? 1 : 0;
        return waited;
    }

    private @Nullable InetAddress nextInTurn() {
        int now = places.getAsInt();
        if (total < withReserve(now)) {
            for (InetAddress client : waiting.keySet()) {
                if (hasPlaceFor(client, now)) {
                    return client;
                }
            }
        }
        return null;
    }

    private boolean hasPlaceFor(InetAddress client, int count) {
        return total < count || (total < withReserve(count) && held.getOrDefault(client, 0) < few);
    }

    private static int withReserve(int count) {
        return count + Math.ceilDiv(count, RESERVED_PART);
    }

    private void start(InetAddress client, Runnable start) {
        total++;
        held.merge(client, 1, Integer::sum);
        start.run();
    }
}
