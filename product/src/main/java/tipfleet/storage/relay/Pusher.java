package tipfleet.storage.relay;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The feed's end of the trees: sends each new block's chunks to the roots in order, and so sets the pace of the whole fleet.
 *
 * <p>A block at full speed takes all the processor time that a small machine has. Where a hypervisor enforces a quota,
 * the whole machine is then stopped for tens of milliseconds at a time, and no thread priority protects queries from
 * that. So a fleet that reports such stalls is paced, and any other is not.
 */
final class Pusher {
    /** Bare relays on one-core machines raised their queries' p99 by a tenth at this rate, and by 70% at 55 MB/s. */
    static final long PACED_BYTES_PER_SECOND = 42_000_000;

    private static final long FULL_BYTES_PER_SECOND = 2_000_000_000;

    /** However slow the pace, a backlog is sent in this time, or the fleet would fall behind a ledger of large blocks. */
    private static final Duration LONGEST_BACKLOG = Duration.ofMillis(1_500);

    /** Makes up for a stall or a collection at the feed itself, and is within a quota's usual period of 100 ms. */
    private static final long MAX_CREDIT_NANOS = Duration.ofMillis(40).toNanos();

    /** A byte that a replica copies from its own disk costs it no packet, but is still hashed and written. */
    private static final int COPIED_BYTES_PER_SENT_BYTE = 3;

    private record Job(Share share, Deltas deltas) {}

    private final Loop loop;
    private final Children children;
    private final RelayMetrics metrics;
    private final Queue<Job> queue = new ArrayDeque<>();
    private final Credit credit = new Credit(MAX_CREDIT_NANOS, Long.MAX_VALUE, System.nanoTime());
    private long fixedBytesPerSecond;
    private long bytesPerSecond;
    private long queuedBytes;
    private int nextChunk;

    Pusher(Loop loop, Children children, RelayMetrics metrics) {
        this.loop = loop;
        this.children = children;
        this.metrics = metrics;
    }

    void fixRate(long rate) {
        fixedBytesPerSecond = rate;
    }

    void push(Share share, Deltas deltas) {
        boolean idle = queue.isEmpty();
        share.file.retain();
        queue.add(new Job(share, deltas));
        queuedBytes += share.file.sizeBytes();
        long usual = children.stalls().callsForPacing() ? PACED_BYTES_PER_SECOND : FULL_BYTES_PER_SECOND;
        long needed = queuedBytes * 1_000 / LONGEST_BACKLOG.toMillis();
        // A rate that has been raised stays so until the backlog is gone.
        bytesPerSecond = Math.max(
                Math.max(fixedBytesPerSecond > 0 ? fixedBytesPerSecond : usual, needed), idle ? 0 : bytesPerSecond);
        metrics.pushRate.set((double) bytesPerSecond);
        children.announce(share.manifest);
        if (idle) {
            sendDue();
        }
    }

    void close() {
        queue.forEach(job -> job.share.file.release());
        queue.clear();
    }

    private void sendDue() {
        while (!queue.isEmpty()) {
            long nowNanos = System.nanoTime();
            if (credit.balanceNanos(nowNanos) < 0) {
                loop.after(-credit.balanceNanos(nowNanos), this::sendDue);
                return;
            }
            Share share = queue.element().share;
            int chunk = nextChunk++;
            int length = share.file.length(chunk);
            credit.spend(send(queue.element(), chunk) * 1_000_000_000L / bytesPerSecond, nowNanos);
            queuedBytes -= length;
            if (nextChunk == share.manifest.count()) {
                nextChunk = 0;
                queue.remove().share.file.release();
            }
        }
    }

    /** Returns what the chunk costs a replica, as a number of bytes sent whole. */
    private int send(Job job, int chunk) {
        Share share = job.share;
        int length = share.file.length(chunk);
        byte[] delta = job.deltas.find(chunk).orElse(null);
        if (delta == null) {
            children.push(share.digest, chunk, Delivery.PUSHED, length, () -> share.file.region(chunk));
            return length;
        }
        children.push(share.digest, chunk, Delivery.DELTA, delta.length, () -> Unpooled.wrappedBuffer(delta));
        return delta.length + (length - delta.length) / COPIED_BYTES_PER_SENT_BYTE;
    }
}
