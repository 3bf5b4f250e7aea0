package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.Envelope;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.SeatDialers;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.os.Resources;

/**
 * The links between coordinator nodes, on a port and an event loop of their own so that no storm of replicas delays a
 * heartbeat. A node sends only on the links that it dialled, so whoever is not at a seat's address hears nothing.
 */
final class PeerLinks {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final Service<Up, Moves> SERVICE = Service.of("raft/1", Up.class, Moves.class, MAX_MESSAGE_BYTES);

    sealed interface Up {}

    /** The first message on a link. */
    record Introduction(Group group, Endpoint endpoint) implements Up {}

    record Carried(Envelope envelope) implements Up {}

    record Moves(List<Move> moves) {}

    private final Network network;
    private final EventLoop loop;
    private final Introduction self;
    private final MoveRegister register;
    private final AddressBook book;
    private final Map<String, Link<Up>> outgoing = new ConcurrentHashMap<>();

    PeerLinks(Network network, EventLoop loop, Introduction self, MoveRegister register) {
        this.network = network;
        this.loop = loop;
        this.self = self;
        this.register = register;
        this.book = register.book();
    }

    void start(RaftMember member, int port, Resources resources) {
        Incoming incoming = new Incoming(member);
        resources.add(network.listen(loop, Ports.relay(port), List.of(SERVICE.handledBy(incoming))));
        SeatDialers dialers = resources.add(new SeatDialers(
                book,
                self.group().peers(),
                (seat, node) -> network.dial(
                        loop, new Endpoint(node.host(), Ports.relay(node.port())), SERVICE, new Outgoing(seat))));
        register.onChange(() -> {
            dialers.refresh();
            loop.execute(incoming::announceMoves);
        });
        dialers.refresh();
    }

    /** Safe for any thread. */
    void send(String peer, Envelope envelope) {
        Link<Up> link = outgoing.get(peer);
        if (link != null) {
            link.send(new Carried(envelope));
        }
    }

    private final class Outgoing implements LinkHandler<Moves, Up> {
        private final String seat;

        Outgoing(String seat) {
            this.seat = seat;
        }

        @Override
        public void opened(Link<Up> link) {
            link.send(self);
            outgoing.put(seat, link);
        }

        @Override
        public void received(Link<Up> link, Moves moves) {
            register.learn(moves.moves());
        }

        @Override
        public void closed(Link<Up> link) {
            outgoing.remove(seat, link);
        }
    }

    private final class Incoming implements LinkHandler<Up, Moves> {
        private final RaftMember member;
        private final Map<Link<Moves>, Introduction> peers = new HashMap<>();

        Incoming(RaftMember member) {
            this.member = member;
        }

        @Override
        public void opened(Link<Moves> link) {
            link.send(new Moves(book.moves()));
        }

        @Override
        public void received(Link<Moves> link, Up message) {
            Introduction peer = peers.get(link);
            if (message instanceof Introduction introduction) {
                admit(link, introduction);
            } else if (message instanceof Carried(Envelope envelope) && peer != null && isSeated(peer)) {
                member.receive(peer.group().self(), envelope);
            }
        }

        @Override
        public void closed(Link<Moves> link) {
            Introduction peer = peers.remove(link);
            if (peer != null && isSeated(peer) && !peers.containsValue(peer)) {
                member.disconnected(peer.group().self());
            }
        }

        void announceMoves() {
            List.copyOf(peers.keySet()).forEach(this::opened);
        }

        private void admit(Link<Moves> link, Introduction peer) {
            Group theirs = peer.group();
            if (theirs.seats().equals(self.group().seats()) && !theirs.equals(self.group())) {
                peers.put(link, peer);
            } else {
                LOG.warn(
                        "ignoring the node at {}: it is {} of {}, and this one is {} of {}",
                        peer.endpoint(),
                        theirs.self(),
                        theirs.seats(),
                        self.group().self(),
                        self.group().seats());
            }
        }

        private boolean isSeated(Introduction peer) {
            return !book.movedFrom(peer.group().self(), peer.endpoint());
        }
    }
}
