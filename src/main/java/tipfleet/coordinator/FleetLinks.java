package tipfleet.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.control.AddressBook;
import tipfleet.control.CoordinatorLinks;
import tipfleet.control.Downlink.ForFeed;
import tipfleet.control.Downlink.ForReplica;
import tipfleet.control.Move;
import tipfleet.net.Link;
import tipfleet.net.LinkHandler;
import tipfleet.net.Service;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;

/** The links that replicas and the feed dial to this node. Owned by the coordinator's event loop. */
final class FleetLinks {
    private final CoordinatorHost host;
    private final Coordinator coordinator;
    private final AddressBook book;
    private final Traffic traffic;
    private final Replicas replicas = new Replicas();
    private final Feeds feeds = new Feeds();

    FleetLinks(CoordinatorHost host, AddressBook book, Traffic traffic) {
        this.host = host;
        this.coordinator = host.coordinator();
        this.book = book;
        this.traffic = traffic;
    }

    List<Service.Offer<?, ?>> offers() {
        return List.of(
                CoordinatorLinks.REPLICA_SERVICE.handledBy(replicas), CoordinatorLinks.FEED_SERVICE.handledBy(feeds));
    }

    void announceMoves() {
        replicas.announceMoves();
        feeds.announceMoves();
    }

    /** Links that bring {@code U}, and take back {@code M} wrapped as {@code D}. */
    private abstract class Links<U, M, D> implements LinkHandler<U, D> {
        private final Map<Link<D>, Outbox<M>> outboxes = new HashMap<>();

        abstract D wrap(@Nullable M message, List<Move> moves);

        abstract LongConsumer onOpened(Outbox<M> outbox);

        abstract LongConsumer onReceived(Outbox<M> outbox, U message);

        abstract LongConsumer onClosed(Outbox<M> outbox);

        @Override
        public void opened(Link<D> link) {
            Outbox<M> outbox = message -> {
                traffic.sent.increment();
                link.send(wrap(message, List.of()));
            };
            outboxes.put(link, outbox);
            traffic.openLinks.increment();
            link.send(wrap(null, book.moves()));
            host.handle(onOpened(outbox));
        }

        @Override
        public void received(Link<D> link, U message) {
            traffic.received.increment();
            host.handle(onReceived(Objects.requireNonNull(outboxes.get(link)), message));
        }

        @Override
        public void closed(Link<D> link) {
            traffic.openLinks.decrement();
            host.handle(onClosed(Objects.requireNonNull(outboxes.remove(link))));
        }

        void announceMoves() {
            D news = wrap(null, book.moves());
            outboxes.keySet().forEach(link -> link.send(news));
        }
    }

    private final class Replicas extends Links<ToCoordinator, ToReplica, ForReplica> {
        @Override
        ForReplica wrap(@Nullable ToReplica message, List<Move> moves) {
            return new ForReplica(message, moves);
        }

        @Override
        LongConsumer onOpened(Outbox<ToReplica> outbox) {
            return now -> coordinator.replicaLinkOpened(outbox, now);
        }

        @Override
        LongConsumer onReceived(Outbox<ToReplica> outbox, ToCoordinator message) {
            return now -> coordinator.fromReplica(outbox, message, now);
        }

        @Override
        LongConsumer onClosed(Outbox<ToReplica> outbox) {
            return now -> coordinator.replicaLinkClosed(outbox);
        }
    }

    private final class Feeds extends Links<FromFeed, ToFeed, ForFeed> {
        @Override
        ForFeed wrap(@Nullable ToFeed message, List<Move> moves) {
            return new ForFeed(message, moves);
        }

        @Override
        LongConsumer onOpened(Outbox<ToFeed> outbox) {
            return now -> coordinator.feedLinkOpened(outbox);
        }

        @Override
        LongConsumer onReceived(Outbox<ToFeed> outbox, FromFeed message) {
            return now -> coordinator.fromFeed(outbox, message);
        }

        @Override
        LongConsumer onClosed(Outbox<ToFeed> outbox) {
            return now -> coordinator.feedLinkClosed(outbox);
        }
    }
}
