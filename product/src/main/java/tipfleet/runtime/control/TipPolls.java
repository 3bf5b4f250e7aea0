package tipfleet.runtime.control;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.Timing;
import tipfleet.protocol.poll.MergedProof;
import tipfleet.protocol.poll.Poll;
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
 * <p>A request takes a {@link #ticket} once it has arrived, and waits until the {@link #latest} result covers it. Only the
 * first ticket of each number takes the poller's lock. The polling loop does all the sending.
 */
public final class TipPolls implements AutoCloseable {
    /** These links are seldom pinged, so one that owes a reply for this long is dialled afresh. TCP backs off for minutes after a partition. */
    private static final long REDIAL_AFTER = 3 * Timing.SECOND;

    private static final Logger LOG = LoggerFactory.getLogger(TipPolls.class);

    private final EventLoop loop;
    private final AddressBook book;
    private final SeatDialers dialers;

    /** Guarded by this. */
    private final TipPoller poller;

    private final DeadlineTimer timer;
    private final Map<String, Replies> links = new HashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Runnable wake;

    private @Nullable MergerLink merger;
    private volatile Runnable mergersChanged = () -> {};
    private volatile long wanted;
    private volatile long nextPoll = 1;
    private volatile PollResult latest = PollResult.NONE;

    private TipPolls(
            Network network, EventLoop loop, Seats seats, Service<Poll, ForPoller> service, @Nullable String self) {
        this.loop = loop;
        book = new AddressBook(seats);
        network.fleet().expectSeats(book.seats().size());
        poller = new TipPoller(book.seats(), new Host());
        timer = new DeadlineTimer(loop, this::nextDeadlineNanos, this::tick);
        wake = Lifecycle.orCrash(() -> timer.run(this::tick));
        dialers = new SeatDialers(
                book,
                book.seats().stream().filter(seat -> !seat.equals(self)).toList(),
                (seat, node) -> network.dial(loop, Ports.internal(node), service, new Replies(seat)));
    }

    /** For a gateway. */
    public static TipPolls start(Network network, EventLoop loop, Seats seats) {
        return new TipPolls(network, loop, seats, PollServices.GATEWAY_TO_NODE, null).dial();
    }

    /** For a coordinator node, which must then call {@link #askSelfAt}. Behind a NAT it may not reach its own address. */
    public static TipPolls ofNode(Network network, EventLoop loop, Seats seats, String self) {
        return new TipPolls(network, loop, seats, PollServices.GATEWAY_TO_NODE, self).dial();
    }

    public static TipPolls ofReplica(Network network, EventLoop loop, Seats seats) {
        return new TipPolls(network, loop, seats, PollServices.REPLICA_TO_NODE, null).dial();
    }

    public void askSelfAt(String self, LinkHandler<Poll, ForPoller> responder) {
        LocalLink.open(loop, new Replies(self), responder);
    }

    /** A ticket for every request that has arrived by now. A result will cover it within {@link TipPoller#MAX_WAIT}. */
    public long ticket() {
        long ticket = nextPoll;
        if (wanted < ticket && want(ticket) && !loop.isShuttingDown()) {
            loop.execute(wake);
        }
        return ticket;
    }

    public PollResult latest() {
        return latest;
    }

    /** The listener runs after each change of {@link #latest}, on the polling loop, and must not block. */
    public void onResult(Runnable listener) {
        listeners.add(listener);
    }

    public synchronized long spacingNanos() {
        return poller.spacingNanos();
    }

    /** See {@link TipPoller#spaceAtLeast}. */
    public synchronized void spaceAtLeast(long nanos) {
        poller.spaceAtLeast(nanos);
    }

    /** The polling loop. */
    public EventLoop loop() {
        return loop;
    }

    /** How many mergers the nodes ask for. Only for the polling loop. */
    public int mergers() {
        return links.values().stream().mapToInt(node -> node.mergers).max().orElse(0);
    }

    public void onMergersChanged(Runnable listener) {
        mergersChanged = listener;
    }

    /** For a link to a merger, on the polling loop. Polls go over the one that was opened last. */
    public LinkHandler<MergedProof, Poll> mergerLink() {
        return new MergerLink();
    }

    @Override
    public void close() {
        dialers.close();
    }

    /** Returns whether the next tick has come forward. */
    private synchronized boolean want(long ticket) {
        long before = poller.nextDeadlineNanos();
        wanted = Math.max(wanted, ticket);
        poller.want(ticket, MonotonicClock.nanos());
        return poller.nextDeadlineNanos() < before;
    }

    private synchronized long nextDeadlineNanos() {
        return poller.nextDeadlineNanos();
    }

    private synchronized void tick(long now) {
        poller.tick(now);
    }

    private void run(LongConsumer event) {
        timer.run(now -> {
            synchronized (this) {
                event.accept(now);
            }
        });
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
        public void ask(String node, Poll poll) {
            Replies replies = links.get(node);
            if (replies != null) {
                replies.ask(poll);
            }
        }

        @Override
        public void askMerger(Poll poll) {
            if (merger != null) {
                merger.ask(poll);
            }
        }

        @Override
        public void decided(PollResult result) {
            latest = result;
            listeners.forEach(Runnable::run);
        }
    }

    private abstract class PollLink<D> implements LinkHandler<D, Poll> {
        @Nullable
        Link<Poll> link;

        long owingSince = Timing.NEVER;

        void ask(Poll poll) {
            long now = MonotonicClock.nanos();
            owingSince = Math.min(owingSince, now);
            if (link != null && (now - owingSince < REDIAL_AFTER || link instanceof LocalLink)) {
                link.send(poll);
            } else if (link != null) {
                // Later, since closing calls the poller back.
                loop.execute(link::close);
            }
        }
    }

    private final class MergerLink extends PollLink<MergedProof> {
        @Override
        public void opened(Link<Poll> opened) {
            link = opened;
            owingSince = Timing.NEVER;
            merger = this;
            run(now -> poller.mergerLinkChanged(true, now));
        }

        @Override
        public void received(Link<Poll> from, MergedProof proof) {
            owingSince = Timing.NEVER;
            run(now -> poller.merged(proof, now));
        }

        @Override
        public void closed(Link<Poll> closed) {
            if (equals(merger)) {
                merger = null;
                run(now -> poller.mergerLinkChanged(false, now));
            }
        }
    }

    /** Hears the node at one address. It has one link at a time, on which the first reply is given in full. */
    private final class Replies extends PollLink<ForPoller> {
        private final String seat;
        private @Nullable PollReply lastReply;
        private int mergers;

        Replies(String seat) {
            this.seat = seat;
        }

        @Override
        public void opened(Link<Poll> opened) {
            link = opened;
            lastReply = null;
            mergers = 0;
            owingSince = Timing.NEVER;
            links.put(seat, this);
            run(now -> poller.linkChanged(seat, true, now));
        }

        @Override
        public void received(Link<Poll> from, ForPoller downlink) {
            switch (downlink.message()) {
                case ForPoller.Reply reply -> replied(reply);
                case ForPoller.UseMergers(int count) -> {
                    mergers = count;
                    mergersChanged.run();
                }
                case null -> {
                    if (book.learn(downlink.moves())) {
                        dialers.refresh();
                    }
                }
            }
        }

        @Override
        public void closed(Link<Poll> closed) {
            if (links.remove(seat, this)) {
                run(now -> poller.linkChanged(seat, false, now));
            }
        }

        private void replied(ForPoller.Reply message) {
            ForPoller.State state = message.changed();
            if (state != null) {
                lastReply = isExpected(message)
                        ? new PollReply(state.answer(), state.leading(), state.spacingNanos())
                        : PollReply.SILENT;
            }
            PollReply reply = lastReply;
            owingSince = Timing.NEVER;
            if (reply != null && equals(links.get(seat))) {
                run(now -> poller.replied(seat, message.receipt().poll(), reply, now));
            }
        }

        /** One node must not count twice towards a majority, and most of a short list of seats is no majority. */
        private boolean isExpected(ForPoller.Reply message) {
            String mismatch = null;
            if (!seat.equals(message.node())) {
                mismatch = "it is " + message.node() + ", not " + seat;
            } else if (!book.seats().equals(Set.copyOf(message.seats()))) {
                mismatch = "the coordinator's seats are %s, but --coordinators has %s. List every one of them"
                        .formatted(message.seats(), book.seats());
            }
            if (mismatch != null && lastReply == null) {
                LOG.error("ignoring the coordinator node at {}: {}", book.endpoint(seat), mismatch);
            }
            return mismatch == null;
        }
    }
}
