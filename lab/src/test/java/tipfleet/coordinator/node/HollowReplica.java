package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.ServingState;
import tipfleet.protocol.replica.SessionEffects;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.Site;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.runtime.os.Release;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.control.RosterRelay;
import tipfleet.serving.http.Upgrade;

/** A replica's real session over real links, with no store: it holds each block within 150 ms of hearing of it. */
public final class HollowReplica implements SessionEffects, AutoCloseable {
    /** Real replicas each read a roster on their own machine. Here a thousand of those would hold up each other's renewals. */
    private static final EventLoopGroup ROSTER_LOOPS =
            Transport.eventLoops("rosters", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

    volatile long slowestImportNanos = 150 * Timing.MILLISECOND;

    final String id;
    volatile ServingState standing = ServingState.AT_START;
    volatile Sources sources = Sources.NONE;
    /** It neither speaks nor listens, and its sockets stay open. */
    volatile boolean silent;

    volatile boolean stuck;

    /** The last that its parent has passed on. */
    volatile Roster relayed = Roster.EMPTY;

    /** Nothing passes between it and the leader of this term. */
    volatile long cutOffFromTerm;
    /** What the leader of this term sends takes {@link #farDelayNanos}. */
    volatile long farFromTerm;

    volatile long farDelayNanos;

    final HollowFront front;

    /** What the coordinator's nodes have sent it. */
    final LongAdder messages = new LongAdder();

    final LongAdder rosterEntries = new LongAdder();
    volatile Roster roster = Roster.EMPTY;

    private final Channel port;
    private final EventLoop rosterLoop = ROSTER_LOOPS.next();
    private final RosterRelay rosterRelay;
    private final TipPolls polls;
    private final EventLoop loop;
    private final ReplicaSession session;
    private final CoordinatorLinks links;
    private final LongConsumer gaps;
    private Future<?> timer;
    private long timerNanos = Timing.NEVER;
    private long refusingSince;
    private StampedChain heard = StampedChain.EMPTY;
    private Chain newest = Chain.EMPTY;

    /** Tells {@code gaps} how long each spell without leave to answer lasted, in nanoseconds. */
    public HollowReplica(String id, Network network, EventLoop loop, Seats seats, LongConsumer gaps) {
        this.id = id;
        this.front = new HollowFront(Role.REPLICA, id, network, loop, seats);
        this.polls = front.polls;
        this.rosterRelay = new RosterRelay(network, rosterLoop, this::rosterRelayed);
        this.port = Transport.bind(
                loop,
                network.listenAddress(0),
                channel -> channel.pipeline().addLast(new Upgrades(List.of(front.merged, rosterRelay))));
        Endpoint address = network.advertised(((InetSocketAddress) port.localAddress()).getPort());
        this.loop = loop;
        this.gaps = gaps;
        this.session = new ReplicaSession(
                id,
                new ToCoordinator.Hello(new ReplicaAddresses(address, address, address), new Site(network.zone(), 0)),
                ThreadLocalRandom.current().nextLong(),
                StampedChain.EMPTY,
                this);
        session.reportChanged(new NodeReport(Release.VERSION, 1_250_000_000, 8_000_000_000L, 0, 7));
        this.links = CoordinatorLinks.ofReplica(network, loop, seats, this::receive);
        loop.execute(() -> chainChanged(StampedChain.EMPTY));
    }

    /** The tip's height if a query would be answered now, and otherwise -1. */
    long answer() {
        if (silent || standing.refusalAt(MonotonicClock.nanos()) != null) {
            return -1;
        }
        long ticket = polls.ticket();
        while (!polls.latest().covers(ticket)) {
            LockSupport.parkNanos(100_000);
        }
        CompletableFuture<Confirmation> decision = new CompletableFuture<>();
        loop.execute(() -> handle(now -> session.confirm(polls.latest(), decision::complete, now)));
        return !silent && decision.orTimeout(1, MINUTES).join() instanceof Confirmation.Confirmed(Tip tip)
                ? tip.block().height()
                : -1;
    }

    /** It imports nothing for 1.5 s. */
    void stall() {
        stuck = true;
        loop.schedule(
                () -> {
                    stuck = false;
                    chainChanged(heard);
                },
                1_500 * Timing.MILLISECOND,
                NANOSECONDS);
    }

    void reportTrouble(String trouble) {
        loop.execute(() -> session.troubleChanged(trouble));
    }

    @Override
    public void chainChanged(StampedChain copy) {
        heard = copy;
        Chain chain = copy.chain();
        if (!stuck) {
            boolean imports = chain.head() != null && chain.head().order() == chain.version();
            newest = chain;
            loop.schedule(
                    () -> handle(now -> session.holdingsChanged(FakeData.holdingAll(newest), now)),
                    imports ? ThreadLocalRandom.current().nextLong(slowestImportNanos) : 0,
                    NANOSECONDS);
        }
    }

    @Override
    public void standingChanged(ServingState next) {
        long now = MonotonicClock.nanos();
        if (standing.refusal() == null && next.refusal() != null) {
            refusingSince = now;
        } else if (standing.refusal() != null && next.refusal() == null && refusingSince > 0) {
            gaps.accept(now - refusingSince);
        }
        standing = next;
    }

    @Override
    public void sourcesChanged(Sources changed) {
        sources = changed;
        rosterLoop.execute(() -> rosterRelay.sourcesChanged(changed));
    }

    @Override
    public void copiesChanged(boolean mostHaveFiles) {}

    @Override
    public void rosterChanged(Roster newest) {
        roster = newest;
        rosterLoop.execute(() -> rosterRelay.rosterChanged(newest));
        front.merged.rosterChanged(newest);
    }

    @Override
    public void tipWasLost(Tip tip) {}

    @Override
    public long entriesHeldOf(Chain heard) {
        return 0;
    }

    @Override
    public void left() {}

    @Override
    public void close() {
        silent = true;
        links.close();
        front.close();
        rosterRelay.close();
        port.close();
    }

    private void rosterRelayed(Roster parents) {
        relayed = parents;
        Loops.offer(loop, () -> handle(_ -> session.rosterRelayed(parents)));
    }

    private void receive(Outbox<ToCoordinator> link, ToReplica message) {
        messages.increment();
        if (message instanceof ToReplica.Grant grant && grant.roster() != null) {
            rosterEntries.add(grant.roster().changes().size());
        }
        long term = message.term();
        if (term != cutOffFromTerm) {
            Outbox<ToCoordinator> uplink = renewal -> {
                if (term != cutOffFromTerm) {
                    link.send(renewal);
                }
            };
            Runnable delivery = () -> handle(now -> session.receive(uplink, message, now));
            if (term == farFromTerm) {
                loop.schedule(delivery, farDelayNanos, NANOSECONDS);
            } else {
                delivery.run();
            }
        }
    }

    private void handle(LongConsumer event) {
        if (silent) {
            return;
        }
        event.accept(MonotonicClock.nanos());
        if (session.nextDeadlineNanos() < timerNanos) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerNanos = session.nextDeadlineNanos();
            timer = loop.schedule(
                    () -> {
                        timerNanos = Timing.NEVER;
                        handle(session::tick);
                    },
                    Math.max(0, timerNanos - MonotonicClock.nanos()),
                    NANOSECONDS);
        }
    }

    /** Its one port. It hands a connection to the protocol that the first bytes name, and closes any other. */
    private static final class Upgrades extends SimpleChannelInboundHandler<ByteBuf> {
        private final List<Upgrade> offered;

        Upgrades(List<Upgrade> offered) {
            this.offered = offered;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
            context.pipeline().remove(this);
            offered.stream()
                    .filter(upgrade ->
                            request.toString(StandardCharsets.US_ASCII).contains(upgrade.protocol()))
                    .findFirst()
                    .ifPresentOrElse(upgrade -> upgrade.take(context.channel(), null, null), context::close);
        }
    }
}
