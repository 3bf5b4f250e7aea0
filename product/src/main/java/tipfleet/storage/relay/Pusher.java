package tipfleet.storage.relay;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import tipfleet.protocol.ledger.Hash;

/**
 * The feed's end of the trees: sends each new block's chunks to the roots as they are encoded, and so sets the pace of
 * the whole fleet. Announced blocks go first, one after another, and of each block the lowest chunk that is ready.
 *
 * <p>A block at full speed takes all the processor time that a small machine has. Where a hypervisor enforces a quota,
 * the whole machine is then stopped for tens of milliseconds at a time, and no thread priority protects queries from
 * that. So a fleet that reports such stalls is paced, and any other is not.
 */
final class Pusher {
    /**
     * A block costs a one-core machine about 300 ms, and this spreads that over 900.
     * journal/where-waits-come-from.md compares the rates.
     */
    static final long PACED_BYTES_PER_SECOND = 22_000_000;

    private static final long FULL_BYTES_PER_SECOND = 2_000_000_000;

    /** However slow the pace, a backlog is sent in this time, or the fleet would fall behind a ledger of large blocks. */
    private static final Duration LONGEST_BACKLOG = Duration.ofMillis(1_500);

    /** Makes up for a stall or a collection at the feed itself, and is within a quota's usual period of 100 ms. */
    private static final long MAX_CREDIT_NANOS = Duration.ofMillis(40).toNanos();

    /** A byte that a replica copies from its own disk costs it no packet, but is still hashed and written. */
    private static final int COPIED_BYTES_PER_SENT_BYTE = 3;

    /** @param cost what the chunk costs a replica, as a number of bytes sent whole */
    private record Ready(Message.Push push, int cost) {}

    private static final Comparator<Ready> LOWEST_FIRST =
            Comparator.comparingInt(ready -> ready.push().chunk());

    private final RelayLoop loop;
    private final Children children;
    private final Bursts bursts;
    private final RelayMetrics metrics;
    private final SequencedMap<Hash, Queue<Ready>> announced = new LinkedHashMap<>();
    private final SequencedMap<Hash, Queue<Ready>> unannounced = new LinkedHashMap<>();
    private final TimeBudget credit = new TimeBudget(MAX_CREDIT_NANOS, Long.MAX_VALUE, System.nanoTime());
    private long fixedBytesPerSecond;
    private long bytesPerSecond;
    private long queuedBytes;

    Pusher(RelayLoop loop, Children children, RelayMetrics metrics) {
        this.loop = loop;
        this.children = children;
        this.metrics = metrics;
        bursts = new Bursts(loop, children::push);
    }

    void fixRate(long rate) {
        fixedBytesPerSecond = rate;
    }

    /**
     * The bytes must be on the heap, since they are never released.
     *
     * @param length that of the chunk, which a delta stands for
     */
    void push(Message.Push push, int length) {
        boolean idle = queuedBytes == 0;
        int sent = push.bytes().readableBytes();
        int cost = sent + (length - sent) / COPIED_BYTES_PER_SENT_BYTE;
        unannounced
                .computeIfAbsent(push.block(), _ -> new PriorityQueue<>(LOWEST_FIRST))
                .add(new Ready(push, cost));
        queuedBytes += cost;
        long usual = children.stalls().callsForPacing() ? PACED_BYTES_PER_SECOND : FULL_BYTES_PER_SECOND;
        long needed = queuedBytes * 1_000 / LONGEST_BACKLOG.toMillis();
        // A rate that has been raised stays so until the backlog is gone.
        bytesPerSecond = Math.max(
                Math.max(fixedBytesPerSecond > 0 ? fixedBytesPerSecond : usual, needed), idle ? 0 : bytesPerSecond);
        metrics.pushRate.set((double) bytesPerSecond);
        if (idle) {
            sendDue();
        }
    }

    /** Follows the last {@link #push} of its block, and overtakes those that wait. */
    void announce(Message.Announce announcement) {
        children.announce(announcement);
        Queue<Ready> waiting = unannounced.remove(announcement.block());
        Queue<Ready> repeated = waiting == null ? null : announced.put(announcement.block(), waiting);
        if (repeated != null) {
            repeated.forEach(ready -> queuedBytes -= ready.cost());
        }
        if (waiting == null) {
            bursts.flush();
        }
    }

    private void sendDue() {
        while (queuedBytes > 0) {
            long nowNanos = System.nanoTime();
            if (credit.balanceNanos(nowNanos) < 0) {
                loop.after(-credit.balanceNanos(nowNanos), this::sendDue);
                return;
            }
            // A block's last chunks go singly, so that it ends no later than it would without bursts.
            boolean nearEnd =
                    !announced.isEmpty() && announced.firstEntry().getValue().size() <= Bursts.MOST_OVERTAKEN;
            Ready next = takeFirst(announced.isEmpty() ? unannounced : announced);
            bursts.add(next.push());
            if (nearEnd) {
                bursts.flush();
            }
            queuedBytes -= next.cost();
            credit.spend(next.cost() * 1_000_000_000L / bytesPerSecond, nowNanos);
        }
    }

    private static Ready takeFirst(SequencedMap<Hash, Queue<Ready>> blocks) {
        Queue<Ready> chunks = blocks.sequencedValues().getFirst();
        Ready first = chunks.remove();
        if (chunks.isEmpty()) {
            blocks.pollFirstEntry();
        }
        return first;
    }
}
