package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.MergerCount;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.poll.PollPacing;
import tipfleet.runtime.control.Downlink.ForPoller;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.MonotonicClock;

/**
 * Answers the polls of one kind of front, on a loop of their own. It asks nothing of the coordinator or of the log's thread.
 *
 * <p>With two of five nodes down, every proof needs the leader's reply. That must not wait while the leader writes to each replica.
 */
final class PollResponder implements LinkHandler<Poll, ForPoller> {
    private static final double SHARE_OF_A_LOOP = 0.4;

    /** A loop has other work, which is put down to the polls when they are few. So their cost has a ceiling. */
    private static final long MOST_NANOS_A_POLL = 80_000;

    private static final EventLoop LOOP = Transport.eventLoops("polls", 1).next();
    private static final ThreadLocal<PollPacing> PACING = ThreadLocal.withInitial(PollResponder::paceThisLoop);

    private final CoordinatorHost host;
    private final MoveRegister register;
    private final NodeCounters counters;
    private final Map<Link<ForPoller>, Front> fronts = new ConcurrentHashMap<>();
    private final MergerCount mergers = new MergerCount();

    /** When a front was last heard, and what it was last told. */
    private static final class Front {
        ForPoller.@Nullable State state;
        int mergers;
        volatile long heardAt = MonotonicClock.nanos();
    }

    PollResponder(CoordinatorHost host, MoveRegister register, NodeCounters counters) {
        this.host = host;
        this.register = register;
        this.counters = counters;
    }

    @Override
    public EventLoop ownLoop() {
        return LOOP;
    }

    @Override
    public void opened(Link<ForPoller> link) {
        fronts.put(link, new Front());
        link.send(new ForPoller(null, register.movesForFronts()));
    }

    @Override
    public void received(Link<ForPoller> link, Poll poll) {
        long now = MonotonicClock.nanos();
        long spacing = PACING.get().polled(now);
        counters.polls.increment();
        counters.pollSpacingNanos.setRelease(spacing);
        Front front = Objects.requireNonNull(fronts.get(link));
        front.heardAt = now;
        var receipt = new ForPoller.Receipt(poll.number());
        var state = new ForPoller.State(host.pollAnswer(), host.isLeading(), spacing);
        ForPoller.Reply reply = state.equals(front.state)
                ? new ForPoller.Reply(receipt, null, List.of(), null)
                : new ForPoller.Reply(
                        receipt,
                        host.member().group().self(),
                        List.copyOf(register.book().seats()),
                        state);
        front.state = state;
        link.send(new ForPoller(reply, List.of()));
    }

    @Override
    public void closed(Link<ForPoller> link) {
        fronts.remove(link);
    }

    /** One thread calls it now and then. */
    void announceMergers() {
        long[] heardAt =
                fronts.values().stream().mapToLong(front -> front.heardAt).toArray();
        int needed = mergers.update(heardAt, MonotonicClock.nanos());
        fronts.forEach((link, front) -> {
            if (front.mergers != needed) {
                front.mergers = needed;
                link.send(new ForPoller(new ForPoller.UseMergers(needed), List.of()));
            }
        });
    }

    void announceMoves() {
        ForPoller news = new ForPoller(null, register.movesForFronts());
        fronts.keySet().forEach(link -> link.send(news));
    }

    /** The cost of a poll is measured, since it differs tenfold between machines. */
    private static PollPacing paceThisLoop() {
        AtomicLong before = new AtomicLong();
        return new PollPacing(SHARE_OF_A_LOOP, polls -> {
            long used = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            return Math.min(used - before.getAndSet(used), polls * MOST_NANOS_A_POLL);
        });
    }
}
