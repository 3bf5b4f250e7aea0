package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Loops;

/** One event loop's requests that wait for a proof of the tip, oldest first. */
public final class ProofQueue {
    private static final Refused UNREACHABLE =
            new Refused("coordinator_unreachable", "this gateway cannot reach most coordinator nodes; retry");
    private static final Refused NO_TIP = new Refused("no_tip", "no block has become the tip yet; retry");

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Hears one of the two, on the loop, within a second, and never before {@link #await} has returned. */
    public interface Waiter {
        /** This block was the tip at some moment after {@link #await} was called. */
        void proved(TipId tip);

        void unproved(Refused why);
    }

    private record Waiting(long ticket, Waiter waiter) {}

    private final TipProofs polls;
    private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
    private final EventLoop loop;
    private final Counter polled;
    private final Runnable look = Lifecycle.orCrash(this::look);
    private final AtomicBoolean lookDue = new AtomicBoolean();
    private volatile boolean hasWaiters;

    ProofQueue(TipProofs polls, EventLoop loop, Counter polled) {
        this.polls = polls;
        this.loop = loop;
        this.polled = polled;
        Runnable decide = Lifecycle.orCrash(this::decide);
        polls.onResult(() -> {
            if (hasWaiters && (loop.inEventLoop() || !polls.latest().leased())) {
                Loops.offer(loop, decide);
            } else if (hasWaiters && lookDue.compareAndSet(false, true)) {
                Loops.offer(loop, look);
            }
        });
    }

    public void await(Waiter waiter) {
        // Set before the ticket is taken, so that the result which covers the ticket finds it set.
        if (!hasWaiters) {
            hasWaiters = true;
        }
        queue.add(new Waiting(polls.ticket(), waiter));
    }

    /** The block that the last poll found, which the next will most likely find too. Null if it found none. */
    @Nullable
    TipId lastTip() {
        TipId tip = polls.latest().tip();
        return tip != null && tip.exists() ? tip : null;
    }

    /**
     * Takes the proofs that other loops' links have brought. Under a lease every packet brings one, so a busy loop is not
     * woken for each. It has its own, and looks again by itself.
     */
    private void look() {
        lookDue.set(false);
        decide();
        if (hasWaiters && !loop.isShuttingDown() && lookDue.compareAndSet(false, true)) {
            loop.schedule(look, LOOK_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void decide() {
        PollResult result = polls.latest();
        TipId tip = result.tip();
        while (!queue.isEmpty() && result.covers(queue.element().ticket())) {
            Waiter waiter = queue.remove().waiter();
            if (!result.leased()) {
                polled.inc();
            }
            if (tip != null && tip.exists()) {
                waiter.proved(tip);
            } else {
                waiter.unproved(tip == null ? UNREACHABLE : NO_TIP);
            }
        }
        hasWaiters = !queue.isEmpty();
    }
}
