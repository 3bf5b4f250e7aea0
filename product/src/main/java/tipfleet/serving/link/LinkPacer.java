package tipfleet.serving.link;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.os.Lifecycle;

/**
 * Writes the links of one of a gateway's event loops, at most once a tick. After a quiet tick it writes at once, so only
 * calls that can share packets wait. Any thread may use it.
 *
 * <p>The wait is nearly free. Every answer has to wait for a poll, and polls are a tick apart too.
 */
public final class LinkPacer {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    final EventLoop loop;
    private final Runnable tick = Lifecycle.orCrash(this::tick);
    private List<ReplicaLink> due = new ArrayList<>();
    private long tickedNanos = System.nanoTime() - TICK_NANOS;

    public LinkPacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Has the link flushed in the next tick. */
    synchronized void add(ReplicaLink link) {
        due.add(link);
        if (due.size() == 1 && !loop.isShuttingDown()) {
            loop.schedule(tick, Math.max(0, tickedNanos + TICK_NANOS - System.nanoTime()), TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        List<ReplicaLink> links;
        synchronized (this) {
            tickedNanos = nowNanos;
            links = due;
            due = new ArrayList<>();
        }
        for (ReplicaLink link : links) {
            if (!link.tryFlush(nowNanos)) {
                add(link);
            }
        }
    }
}
