package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.poll.ClockId;
import tipfleet.protocol.poll.LeaseGrantor;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.PollReceipt;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Machine;
import tipfleet.runtime.os.MonotonicClock;

/** Runs a node's {@link LeaseGrantor} under a lock, with its timer on the polling loop. Any thread may use it. */
final class GrantedLeases {
    final ClockId clock = new ClockId(Machine.ID, new SecureRandom().nextLong());

    private final EventLoop loop;
    private final LeaseGrantor grantor;
    private final Runnable tick;

    /** @param polls the node's own, which run on that loop */
    GrantedLeases(
            EventLoop loop, TipPolls polls, boolean alone, boolean grants, Supplier<@Nullable PollAnswer> applied) {
        this.loop = loop;
        grantor = new LeaseGrantor(clock, alone, grants, new LeaseGrantor.Host() {
            @Override
            public @Nullable PollAnswer applied() {
                return applied.get();
            }

            @Override
            public long nextPoll() {
                return polls.nextPoll();
            }

            @Override
            public void pollPeers() {
                polls.ticket();
            }
        });
        DeadlineTimer timer = new DeadlineTimer(loop, this::nextDeadlineNanos, _ -> advance());
        tick = Lifecycle.orCrash(() -> timer.run(_ -> advance()));
        polls.onClock(this::heardClock);
    }

    synchronized LeaseGrantor.Decision polled(Outbox<Long> front, Poll poll) {
        long before = grantor.nextDeadlineNanos();
        LeaseGrantor.Decision decision = grantor.polled(front, poll, MonotonicClock.nanos());
        if (grantor.nextDeadlineNanos() < before) {
            wake();
        }
        return decision;
    }

    /** Must follow each change of what the node has applied. */
    void wake() {
        if (!loop.isShuttingDown()) {
            loop.execute(tick);
        }
    }

    synchronized int holders() {
        return grantor.holders();
    }

    private synchronized void heardClock(String node, ClockId peer, PollReceipt receipt) {
        grantor.heardClock(node, peer, receipt, MonotonicClock.nanos());
    }

    private synchronized long nextDeadlineNanos() {
        return grantor.nextDeadlineNanos();
    }

    private synchronized void advance() {
        grantor.tick(MonotonicClock.nanos());
    }
}
