package tipfleet.serving.answer;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Repeats one loop's reads whose pages the disk is fetching. The kernel does not say when they have arrived, so all are tried again at the
 * next tick, which costs one wake-up however many they are. That loop owns it.
 */
public final class DiskWaits {
    /** After so many tries, which take 84 ms, the disk is slow or hung, and a thread should wait for it. */
    public static final int MOST_TRIES = 24;

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** After each so many tries, a read waits for one more tick. */
    private static final int TRIES_PER_STEP = 4;

    private record Retry(long tick, Runnable read) {}

    private final EventLoop loop;
    private List<Retry> waiting = new ArrayList<>();
    private long ticks;

    public DiskWaits(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs the read later, and the later the more often it has been tried again already. */
    public void retry(int tries, Runnable read) {
        add(new Retry(ticks + 1 + tries / TRIES_PER_STEP, read));
    }

    private void add(Retry retry) {
        if (waiting.isEmpty()) {
            loop.schedule(this::tick, TICK_NANOS, TimeUnit.NANOSECONDS);
        }
        waiting.add(retry);
    }

    private void tick() {
        ticks++;
        List<Retry> earlier = waiting;
        waiting = new ArrayList<>();
        for (Retry retry : earlier) {
            if (retry.tick() <= ticks) {
                retry.read().run();
            } else {
                add(retry);
            }
        }
    }
}
