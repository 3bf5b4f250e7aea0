package tipfleet.runtime.control;

import static tipfleet.runtime.net.CredentialRole.FEED;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import io.netty.channel.EventLoopGroup;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;
import tipfleet.runtime.control.Downlink.ForFeed;
import tipfleet.runtime.control.Downlink.ForReplica;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Service;

/**
 * A replica's or the feed's links to every coordinator node, so that a failover needs no new connection.
 *
 * <p>The leader speaks first, on election and on each new link. The receiver is given each message, on the link's event
 * loop, with the outbox that answers it; it must not block. Pass a single event loop to hear everything on that thread.
 */
public final class CoordinatorLinks implements AutoCloseable {
    /** Room for the largest chain, which is about 3,000 blocks of 250 bytes, and a roster of 5,000 replicas. */
    private static final int MAX_MESSAGE_BYTES = 4 << 20;

    public static final Service<ToCoordinator, ForReplica> REPLICA_SERVICE = Service.of(
                    "replica/2", ToCoordinator.class, ForReplica.class, MAX_MESSAGE_BYTES)
            .dialledBy(REPLICA);
    public static final Service<FromFeed, ForFeed> FEED_SERVICE = Service.of(
                    "feed/2", FromFeed.class, ForFeed.class, MAX_MESSAGE_BYTES)
            .dialledBy(FEED);

    private record Uplink<U>(Link<U> link) implements Outbox<U> {
        @Override
        public void send(U message) {
            link.send(message);
        }
    }

    private final AddressBook book;
    private final SeatDialers dialers;

    <U, M, D extends Downlink<M>> CoordinatorLinks(
            Network network,
            EventLoopGroup loops,
            Seats seats,
            Service<U, D> service,
            Consumer<Outbox<U>> onOpened,
            BiConsumer<Outbox<U>, M> receiver,
            Consumer<Outbox<U>> onClosed) {
        book = new AddressBook(seats);
        LinkHandler<D, U> handler = new Receiver<>(onOpened, receiver, onClosed);
        network.fleet().expectSeats(book.seats().size());
        dialers = new SeatDialers(
                book, book.seats(), (seat, node) -> network.dial(loops, Ports.internal(node), service, handler));
        dialers.refresh();
    }

    public static CoordinatorLinks ofReplica(
            Network network, EventLoopGroup loops, Seats seats, BiConsumer<Outbox<ToCoordinator>, ToReplica> receiver) {
        return new CoordinatorLinks(network, loops, seats, REPLICA_SERVICE, outbox -> {}, receiver, outbox -> {});
    }

    public static CoordinatorLinks ofFeed(
            Network network,
            EventLoopGroup loops,
            Seats seats,
            Consumer<Outbox<FromFeed>> onOpened,
            BiConsumer<Outbox<FromFeed>, ToFeed> receiver,
            Consumer<Outbox<FromFeed>> onClosed) {
        return new CoordinatorLinks(network, loops, seats, FEED_SERVICE, onOpened, receiver, onClosed);
    }

    @Override
    public void close() {
        dialers.close();
    }

    private final class Receiver<U, M, D extends Downlink<M>> implements LinkHandler<D, U> {
        private final BiConsumer<Outbox<U>, M> receiver;
        private final Consumer<Outbox<U>> onOpened;
        private final Consumer<Outbox<U>> onClosed;

        Receiver(Consumer<Outbox<U>> onOpened, BiConsumer<Outbox<U>, M> receiver, Consumer<Outbox<U>> onClosed) {
            this.onOpened = onOpened;
            this.onClosed = onClosed;
            this.receiver = receiver;
        }

        @Override
        public void received(Link<U> link, D downlink) {
            M message = downlink.message();
            if (message != null) {
                receiver.accept(new Uplink<>(link), message);
            } else if (book.learn(downlink.moves())) {
                dialers.refresh();
            }
        }

        @Override
        public void opened(Link<U> link) {
            onOpened.accept(new Uplink<>(link));
        }

        @Override
        public void closed(Link<U> link) {
            onClosed.accept(new Uplink<>(link));
        }
    }
}
