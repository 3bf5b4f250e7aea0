package tipfleet.runtime.control;

import static tipfleet.runtime.net.CredentialRole.COORDINATOR;
import static tipfleet.runtime.net.CredentialRole.GATEWAY;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.Timing;
import tipfleet.protocol.poll.PollReply;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipPoller;
import tipfleet.runtime.control.Downlink.ForPoller;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.MonotonicClock;

/**
 * Runs a process's {@link TipPoller} over links to every coordinator node. Any thread may use it.
 *
 * <p>A request takes a {@link #ticket} once it has arrived, and waits until the {@link #latest} result covers it. Neither
 * call allocates, and only the first ticket for each poll wakes the polling loop.
 */
public final class TipPolls implements AutoCloseable {
    /**
     * Replicas behind gateways never poll, and pings on their links were a third of their control packets. So these links are
     * nearly silent, and one that owes a reply for too long is dialled afresh, since TCP backs off for minutes after a partition.
     */
    private static final Duration PING_INTERVAL = Duration.ofSeconds(30);

    private static final long REDIAL_AFTER = 3 * Timing.SECOND;

    /**
     * A poll is just its number. Each node spaces the polls of one service by the number of fronts that use it, so a
     * monitor that asks every replica directly does not slow the gateways down.
     */
    public static final Service<Long, ForPoller> REPLICA_SERVICE = service("replica-poll/1");

    public static final Service<Long, ForPoller> GATEWAY_SERVICE = service("gateway-poll/1");

    private static final Logger LOG = LoggerFactory.getLogger(TipPolls.class);

    private final EventLoop loop;
    private final AddressBook book;
    private final SeatDialers dialers;
    private final TipPoller poller;
    private final DeadlineTimer timer;
    private final Map<String, Replies> links = new HashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicLong wanted = new AtomicLong();
    private final Runnable wake;

    private volatile long nextPoll = 1;
    private volatile PollResult latest = PollResult.NONE;

    private TipPolls(Network network, EventLoop loop, Seats seats, Service<Long, ForPoller> service) {
        this.loop = loop;
        book = new AddressBook(seats);
        poller = new TipPoller(book.seats(), new Host());
        timer = new DeadlineTimer(loop, poller::nextDeadlineNanos, poller::tick);
        wake = Lifecycle.orCrash(() -> timer.run(now -> poller.want(wanted.get(), now)));
        dialers = new SeatDialers(
                book,
                book.seats(),
                (seat, node) -> network.dial(loop, Ports.internal(node), service, new Replies(seat)));
    }

    /** For a gateway, or a coordinator node. */
    public static TipPolls start(Network network, EventLoop loop, Seats seats) {
        return new TipPolls(network, loop, seats, GATEWAY_SERVICE).dial();
    }

    public static TipPolls ofReplica(Network network, EventLoop loop, Seats seats) {
        return new TipPolls(network, loop, seats, REPLICA_SERVICE).dial();
    }

    /** A ticket for every request that has arrived by now. A result will cover it within {@link TipPoller#MAX_WAIT}. */
    public long ticket() {
        long ticket = nextPoll;
        if (wanted.get() < ticket && wanted.getAndAccumulate(ticket, Math::max) < ticket && !loop.isShuttingDown()) {
            loop.execute(wake);
        }
        return ticket;
    }

    public PollResult latest() {
        return latest;
    }

    /** The listener runs on the polling loop after each change of {@link #latest}, and must not block. */
    public void onResult(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void close() {
        dialers.close();
    }

    private static Service<Long, ForPoller> service(String name) {
        return Service.of(name, Long.class, ForPoller.class, 1 << 16)
                .pingedEvery(PING_INTERVAL)
                .dialledBy(REPLICA, GATEWAY, COORDINATOR);
    }

    private TipPolls dial() {
        dialers.refresh();
        return this;
    }

    private final class Host implements TipPoller.Host {
        @Override
        public void pollBegins(long poll) {
            nextPoll = poll + 1;
        }

        @Override
        public void ask(String node, long poll) {
            Replies replies = links.get(node);
            if (replies != null) {
                replies.ask(poll);
            }
        }

        @Override
        public void decided(PollResult result) {
            latest = result;
            listeners.forEach(Runnable::run);
        }
    }

    /** Hears the node at one address. It has one link at a time, on which the first reply is given in full. */
    private final class Replies implements LinkHandler<ForPoller, Long> {
        private final String seat;
        private @Nullable Link<Long> link;
        private @Nullable PollReply lastReply;
        private long owingSince = Timing.NEVER;

        Replies(String seat) {
            this.seat = seat;
        }

        void ask(long poll) {
            long now = MonotonicClock.nanos();
            owingSince = Math.min(owingSince, now);
            if (link != null && now - owingSince < REDIAL_AFTER) {
                link.send(poll);
            } else if (link != null) {
                // Later, since closing calls the poller back.
                loop.execute(link::close);
            }
        }

        @Override
        public void opened(Link<Long> opened) {
            link = opened;
            lastReply = null;
            owingSince = Timing.NEVER;
            links.put(seat, this);
            timer.run(now -> poller.linkChanged(seat, true, now));
        }

        @Override
        public void received(Link<Long> from, ForPoller downlink) {
            ForPoller.Reply message = downlink.message();
            if (message == null) {
                if (book.learn(downlink.moves())) {
                    dialers.refresh();
                }
                return;
            }
            if (message.changed() != null) {
                lastReply = seat.equals(message.node()) ? message.changed() : misplaced(message.node());
            }
            PollReply reply = lastReply;
            owingSince = Timing.NEVER;
            if (reply != null && equals(links.get(seat))) {
                timer.run(now -> poller.replied(seat, message.poll(), reply, now));
            }
        }

        @Override
        public void closed(Link<Long> closed) {
            if (links.remove(seat, this)) {
                timer.run(now -> poller.linkChanged(seat, false, now));
            }
        }

        /** One node must not count twice towards a majority. */
        private PollReply misplaced(@Nullable String node) {
            if (lastReply == null) {
                LOG.warn("ignoring the coordinator node at {}: it is {}, not {}", book.endpoint(seat), node, seat);
            }
            return PollReply.SILENT;
        }
    }
}
