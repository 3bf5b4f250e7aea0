package tipfleet.coordinator.node;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.roster.GatewayLoad;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.protocol.roster.RosterUpdate;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.control.Downlink.ForFeed;
import tipfleet.runtime.control.Downlink.ForGateway;
import tipfleet.runtime.control.Downlink.ForLoad;
import tipfleet.runtime.control.Downlink.ForPoller;
import tipfleet.runtime.control.Downlink.ForReplica;
import tipfleet.runtime.control.LoadLinks;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.PollServices;
import tipfleet.runtime.control.RosterLinks;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.os.MonotonicClock;

/** The links that replicas, feeds and gateways dial to this node. They are spread over the fleet's event loops. */
final class FleetLinks {
    private final CoordinatorHost host;
    private final Coordinator coordinator;
    private final MoveRegister register;
    private final NodeCounters counters;
    private final GatewayLoads reports;
    private final PollResponder replicaPolls;
    private final PollResponder gatewayPolls;
    private final Gateways gateways = new Gateways();
    private final Loads loads = new Loads();
    private final Replicas replicas = new Replicas();
    private final Feeds feeds = new Feeds();

    FleetLinks(CoordinatorHost host, MoveRegister register, NodeCounters counters, GatewayLoads reports) {
        this.reports = reports;
        this.host = host;
        this.coordinator = host.coordinator();
        this.register = register;
        this.counters = counters;
        replicaPolls = new PollResponder(host, register, counters);
        gatewayPolls = new PollResponder(host, register, counters);
    }

    List<Service.Offer<?, ?>> offers() {
        return List.of(
                CoordinatorLinks.REPLICA_SERVICE.handledBy(replicas),
                CoordinatorLinks.FEED_SERVICE.handledBy(feeds),
                RosterLinks.SERVICE.handledBy(gateways),
                LoadLinks.SERVICE.handledBy(loads),
                PollServices.REPLICA_TO_NODE.handledBy(replicaPolls),
                PollServices.GATEWAY_TO_NODE.handledBy(gatewayPolls));
    }

    /** Answers this node's own polls. */
    LinkHandler<Poll, ForPoller> ownPolls() {
        return gatewayPolls;
    }

    /** The coordinator's thread calls it. Replicas of release 0.6.0 merge no polls. */
    void announceMergers() {
        if (coordinator.level() >= FeatureLevel.ONE) {
            replicaPolls.announceMergers();
            gatewayPolls.announceMergers();
        }
    }

    void announceMoves() {
        replicas.announceMoves();
        feeds.announceMoves();
        gateways.announceMoves();
        loads.announceMoves();
        replicaPolls.announceMoves();
        gatewayPolls.announceMoves();
    }

    /** Links that bring {@code U}, and take back {@code M} wrapped as {@code D}. */
    private abstract class Links<U, M, D> implements LinkHandler<U, D> {
        private final Map<Link<D>, Connection> connections = new ConcurrentHashMap<>();

        final class Connection implements Outbox<M> {
            final AtomicReference<@Nullable U> unread = new AtomicReference<>();
            final AtomicLong heardAt = new AtomicLong(MonotonicClock.nanos());
            final Link<D> link;

            Connection(Link<D> link) {
                this.link = link;
            }

            @Override
            public void send(M message) {
                counters.sent.increment();
                link.send(wrap(message, List.of()));
            }
        }

        abstract D wrap(@Nullable M message, List<Move> moves);

        abstract void onOpened(Connection connection);

        abstract void onReceived(Connection connection, U message);

        abstract void onClosed(Connection connection);

        @Override
        public void opened(Link<D> link) {
            Connection connection = new Connection(link);
            connections.put(link, connection);
            counters.openLinks.increment();
            link.send(wrap(null, register.movesForFronts()));
            onOpened(connection);
        }

        @Override
        public void received(Link<D> link, U message) {
            counters.received.increment();
            onReceived(Objects.requireNonNull(connections.get(link)), message);
        }

        @Override
        public void closed(Link<D> link) {
            counters.openLinks.decrement();
            onClosed(Objects.requireNonNull(connections.remove(link)));
        }

        void announceMoves() {
            D news = wrap(null, register.movesForFronts());
            connections.keySet().forEach(link -> link.send(news));
        }
    }

    private final class Replicas extends Links<ToCoordinator, ToReplica, ForReplica> {
        @Override
        ForReplica wrap(@Nullable ToReplica message, List<Move> moves) {
            return new ForReplica(message, moves);
        }

        @Override
        void onOpened(Connection connection) {
            counters.replicasHeardAt.put(connection.link, connection.heardAt);
            host.post(now -> coordinator.replicaLinkOpened(connection, now));
        }

        /**
         * A renewal replaces one that is still waiting, as it says all that the older did. This bounds the queue. It also
         * lets an overloaded leader recover: the answer to a stale renewal asks for another at once, so answering each
         * would keep every one of them going round for as long as the overload that they cause.
         */
        @Override
        void onReceived(Connection connection, ToCoordinator message) {
            if (message instanceof ToCoordinator.ChainOffer) {
                host.post(now -> coordinator.fromReplica(connection, message, now));
                return;
            }
            if (message instanceof ToCoordinator.Renewal renewal) {
                connection.heardAt.accumulateAndGet(
                        ReachableReplicas.countsFrom(MonotonicClock.nanos(), renewal.heardStamp()), Math::max);
            }
            if (connection.unread.getAndSet(message) == null) {
                host.post(now -> coordinator.fromReplica(
                        connection, Objects.requireNonNull(connection.unread.getAndSet(null)), now));
            }
        }

        @Override
        void onClosed(Connection connection) {
            counters.replicasHeardAt.remove(connection.link);
            host.post(now -> coordinator.replicaLinkClosed(connection));
        }
    }

    private final class Gateways extends Links<Boolean, RosterUpdate, ForGateway> {
        @Override
        ForGateway wrap(@Nullable RosterUpdate message, List<Move> moves) {
            return new ForGateway(message, moves);
        }

        @Override
        void onOpened(Connection connection) {
            host.post(now -> coordinator.gatewayLinkOpened(connection));
        }

        @Override
        void onReceived(Connection connection, Boolean message) {
            // Gateways only listen.
        }

        @Override
        void onClosed(Connection connection) {
            host.post(now -> coordinator.gatewayLinkClosed(connection));
        }
    }

    private final class Loads extends Links<GatewayLoad, LoadStretch, ForLoad> {
        @Override
        ForLoad wrap(@Nullable LoadStretch message, List<Move> moves) {
            return new ForLoad(message, moves);
        }

        @Override
        void onOpened(Connection connection) {
            // The gateway speaks first.
        }

        @Override
        void onReceived(Connection connection, GatewayLoad load) {
            connection.send(reports.report(load, MonotonicClock.nanos()));
        }

        @Override
        void onClosed(Connection connection) {
            // Its report lapses, so a link that is dialled again moves no share.
        }
    }

    private final class Feeds extends Links<FromFeed, ToFeed, ForFeed> {
        @Override
        ForFeed wrap(@Nullable ToFeed message, List<Move> moves) {
            return new ForFeed(message, moves);
        }

        @Override
        void onOpened(Connection connection) {
            host.post(now -> coordinator.feedLinkOpened(connection));
        }

        @Override
        void onReceived(Connection connection, FromFeed message) {
            counters.heardFeed();
            host.post(now -> coordinator.fromFeed(connection, message, now));
        }

        @Override
        void onClosed(Connection connection) {
            host.post(now -> coordinator.feedLinkClosed(connection));
        }
    }
}
