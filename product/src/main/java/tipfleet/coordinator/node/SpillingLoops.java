package tipfleet.coordinator.node;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import tipfleet.runtime.net.Transport;

/**
 * Event loops that put links on the first loop until it has its fill, and only then on the others.
 *
 * <p>The first loop owns the coordinator, so its links cost no hand-over between threads, which saves a fifth of the
 * CPU at 1,000 replicas. But one thread cannot make the system calls for 5,000.
 */
final class SpillingLoops implements EventExecutorChooserFactory.EventExecutorChooser {
    private static final int FIRST_LOOP_LINKS = 1_200;
    private static final int MOST_LOOPS = 4;
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventExecutor[] loops;
    private final LongSupplier openLinks;
    private long burstStartNanos = System.nanoTime();
    private int burst;

    private SpillingLoops(EventExecutor[] loops, LongSupplier openLinks) {
        this.loops = loops;
        this.openLinks = openLinks;
    }

    static EventLoopGroup create(String name, LongSupplier openLinks) {
        int threads = Math.min(Runtime.getRuntime().availableProcessors(), MOST_LOOPS);
        return Transport.eventLoops(name, threads, loops -> new SpillingLoops(loops, openLinks));
    }

    @Override
    public synchronized EventExecutor next() {
        long now = System.nanoTime();
        if (now - burstStartNanos > BURST_NANOS) {
            burstStartNanos = now;
            burst = 0;
        }
        // A link counts as open only after its handshake, which lags far behind in a storm.
        long links = Math.max(openLinks.getAsLong(), ++burst);
        return loops.length == 1 || links < FIRST_LOOP_LINKS ? loops[0] : loops[1 + burst % (loops.length - 1)];
    }
}
