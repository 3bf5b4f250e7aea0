package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.Envelope;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.PeerMessage;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.SeatDialers;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Service;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;

/**
 * The links between coordinator nodes, on a port and an event loop of their own so that no storm of replicas delays a
 * heartbeat.
 *
 * <p>A node sends only on the links that it dialled, and listens only to the process that it last found at each seat's
 * address. So a second process under a running node's name, started by mistake elsewhere, disturbs nobody. It is told
 * where the seat is, and takes over only when an operator moves the seat to it.
 */
final class PeerLinks {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final int ARCHIVE_PATIENCE_SECONDS = 2;
    private static final Service<Up, Greeting> SERVICE =
            Service.of("raft/2", Up.class, Greeting.class, MAX_MESSAGE_BYTES);

    sealed interface Up {}

    /**
     * The first message on a link, repeated when a seat moves.
     *
     * @param process a random number
     * @param moves for a node with an old or empty folder, whose settings may lead to no peer any more
     */
    record Introduction(Group group, long process, List<Move> moves) implements Up {}

    record Carried(Envelope envelope) implements Up {}

    /**
     * The answer to an introduction, repeated when a seat moves and for as long as the dialler is ignored.
     *
     * @param numbers tell a process that was replaced so
     * @param seatIsAt where the dialler's seat is taken to be, if the dialler has not been found there
     * @param hasLog the sender has a log, or moves that came with one, so {@code restores} say whether those are left
     * @param successor the start number of the process that it has found in the dialler's stead, if that runs Raft, or else 0
     */
    record Greeting(
            long process,
            List<Move> moves,
            StartNumbers numbers,
            @Nullable Endpoint seatIsAt,
            boolean hasLog,
            List<Long> restores,
            long successor) {}

    private final Network network;
    private final EventLoop loop;
    private final Introduction self;
    private final MoveRegister register;
    private final AddressBook book;
    private final Consumer<Move> learnIfArchived;
    private final Map<String, Link<Up>> outgoing = new ConcurrentHashMap<>();

    private record Seated(Endpoint address, long process) {}

    /** A process that has said that it runs Raft. */
    private record Voter(Introduction process, long startNumber) {}

    /** The process last found for each seat. It outlives the link, so that a cut in one direction leaves the other. */
    private final Map<String, Seated> seated = new HashMap<>();

    /** Where each peer that ignores this process looks for its seat. */
    private final Map<String, Endpoint> ignoredBy = new ConcurrentHashMap<>();

    PeerLinks(Network network, EventLoop loop, Group group, MoveRegister register, Consumer<Move> learnIfArchived) {
        this.learnIfArchived = learnIfArchived;
        this.network = network;
        this.loop = loop;
        this.self = new Introduction(group, new Random().nextLong(), List.of());
        this.register = register;
        this.book = register.book();
    }

    void start(RaftMember member, MoveOrigin origin, int port, Resources resources) {
        Incoming incoming = new Incoming(member, origin);
        resources.add(network.listen(loop, Ports.relay(port), List.of(SERVICE.handledBy(incoming))));
        SeatDialers dialers = resources.add(new SeatDialers(
                book,
                self.group().peers(),
                (seat, node) -> network.dial(
                        loop,
                        new Endpoint(node.host(), Ports.relay(node.port())),
                        SERVICE,
                        new Outgoing(seat, node, member, origin, network.advertised(port)))));
        AtomicReference<Endpoint> ownAddress =
                new AtomicReference<>(book.endpoint(self.group().self()));
        register.onChange(() -> {
            Endpoint now = book.endpoint(self.group().self());
            if (!now.equals(ownAddress.getAndSet(now))) {
                member.ownSeatMoved();
            }
            member.seatMoved();
            dialers.refresh();
            loop.execute(incoming::greetAll);
            loop.execute(() -> outgoing.values().forEach(this::introduce));
        });
        dialers.refresh();
        // An introduction is answered by a greeting, which has the moves that are to replace this node's.
        var _ = loop.scheduleWithFixedDelay(
                Lifecycle.orCrash(() -> origin.follow(() -> outgoing.values().forEach(this::introduce))),
                0,
                MoveOrigin.LOOK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Safe for any thread. */
    void send(String peer, Envelope envelope) {
        Link<Up> link = outgoing.get(peer);
        if (link != null) {
            link.send(new Carried(envelope));
        }
    }

    /** Where a peer looks for this node's seat, if it does not find this process there. Safe for any thread. */
    Optional<Endpoint> seatIsElsewhere() {
        return ignoredBy.values().stream().findAny();
    }

    /** See {@link RaftMember.Host}. Safe for any thread. */
    boolean holdsMovedSeat() {
        return ignoredBy.isEmpty()
                && book.moves().stream()
                        .anyMatch(move -> move.seat().equals(self.group().self()));
    }

    private void introduce(Link<Up> link) {
        link.send(new Introduction(self.group(), self.process(), book.moves()));
    }

    private final class Outgoing implements LinkHandler<Greeting, Up> {
        private final String seat;
        private final Endpoint address;
        private final Endpoint ownAddress;
        private final RaftMember member;
        private final MoveOrigin origin;
        private boolean askingArchive;

        /** The open link's latest greeting, while the archive is asked for the fleet's restores. */
        private @Nullable Greeting unjudged;

        Outgoing(String seat, Endpoint address, RaftMember member, MoveOrigin origin, Endpoint ownAddress) {
            this.origin = origin;
            this.ownAddress = ownAddress;
            this.address = address;
            this.seat = seat;
            this.member = member;
        }

        @Override
        public void opened(Link<Up> link) {
            introduce(link);
            outgoing.put(seat, link);
        }

        @Override
        public void received(Link<Up> link, Greeting greeting) {
            if (askingArchive) {
                unjudged = greeting;
            } else if (greeting.hasLog()
                    && origin.cannotJudge(greeting.restores())
                    && !greeting.moves().equals(book.moves())) {
                askingArchive = true;
                unjudged = greeting;
                var _ = member.fleetsRestores()
                        .exceptionally(_ -> List.of())
                        .completeOnTimeout(List.of(), ARCHIVE_PATIENCE_SECONDS, TimeUnit.SECONDS)
                        .thenAcceptAsync(this::archiveAnswered, loop);
            } else {
                take(greeting, member.restores());
            }
        }

        /** @param recorded none if it gave no answer */
        private void archiveAnswered(List<Long> recorded) {
            Greeting latest = unjudged;
            askingArchive = false;
            unjudged = null;
            if (latest != null) {
                List<Long> own = member.restores();
                take(latest, RaftMember.isLeft(own, /* other= */ recorded) ? recorded : own);
            }
        }

        /** The moves of a host that a restore has left lead to the lost site, and either of the two may be that host. */
        private void take(Greeting greeting, List<Long> fleetsRestores) {
            boolean left = RaftMember.isLeft(greeting.restores(), /* other= */ fleetsRestores);
            origin.greeted(seat, greeting.restores());
            if (!greeting.hasLog()) {
                register.learn(greeting.moves());
            } else if (!left && register.isLeftBy(fleetsRestores)) {
                register.replace(greeting.moves());
            } else if (!left) {
                register.learnFrom(greeting.restores(), greeting.moves());
            }
            if (greeting.seatIsAt() != null) {
                lookForOwnMove();
            }
            // The moves may have said that this is a replaced host, whose start number would stop its replacement.
            if (address.equals(book.endpoint(seat))) {
                seated.put(seat, new Seated(address, greeting.process()));
                ignoredBy.compute(seat, (_, _) -> greeting.seatIsAt());
                member.learn(greeting.numbers());
                if (greeting.successor() > 0
                        && !left
                        && book.endpoint(self.group().self()).equals(greeting.seatIsAt())) {
                    member.succeededBy(greeting.successor());
                }
            }
        }

        /** If every folder is lost, only the archive knows that the seat was moved here. */
        private void lookForOwnMove() {
            String own = self.group().self();
            if (member.status().role() == MemberStatus.Role.BLANK && !ownAddress.equals(book.endpoint(own))) {
                learnIfArchived.accept(new Move(own, 0, ownAddress, List.of()));
            }
        }

        @Override
        public void closed(Link<Up> link) {
            if (outgoing.remove(seat, link)) {
                ignoredBy.remove(seat);
                unjudged = null;
            }
        }
    }

    private final class Incoming implements LinkHandler<Up, Greeting> {
        private final RaftMember member;
        private final MoveOrigin origin;
        private final Map<Link<Greeting>, Introduction> peers = new HashMap<>();
        private final Map<String, Voter> voters = new HashMap<>();

        Incoming(RaftMember member, MoveOrigin origin) {
            this.origin = origin;
            this.member = member;
        }

        @Override
        public void opened(Link<Greeting> link) {}

        @Override
        public void received(Link<Greeting> link, Up message) {
            Introduction peer = peers.get(link);
            if (message instanceof Introduction introduction) {
                admit(link, introduction);
            } else if (message instanceof Carried(Envelope envelope) && peer != null) {
                if (isSeated(peer)) {
                    ignoredBy.remove(peer.group().self());
                    member.receive(peer.group().self(), envelope);
                    if (envelope.message() instanceof PeerMessage.Hello(MemberStatus status)
                            && status.role().votes()) {
                        voters.put(
                                peer.group().self(),
                                new Voter(
                                        peer, envelope.numbers().of(peer.group().self())));
                    }
                } else if (envelope.message() instanceof PeerMessage.Hello(MemberStatus status)) {
                    lookFor(peer, status);
                    greet(link, peer);
                }
            }
        }

        @Override
        public void closed(Link<Greeting> link) {
            Introduction peer = peers.remove(link);
            if (peer != null
                    && isSeated(peer)
                    && peers.values().stream().noneMatch(other -> other.process() == peer.process())) {
                member.disconnected(peer.group().self());
            }
        }

        void greetAll() {
            Map.copyOf(peers).forEach(this::greet);
        }

        private void admit(Link<Greeting> link, Introduction peer) {
            Group theirs = peer.group();
            if (theirs.seats().equals(self.group().seats()) && !theirs.equals(self.group())) {
                peers.put(link, peer);
                greet(link, peer);
            } else {
                LOG.warn(
                        "ignoring a node that is {} of {}, since this one is {} of {}",
                        theirs.self(),
                        theirs.seats(),
                        self.group().self(),
                        self.group().seats());
            }
        }

        /**
         * The stranger may be a host that a restore has left. That has no leader, and the restore has deleted its moves from the archive.
         * If this node is the one that is left, its own moves are what hides the stranger.
         */
        private void lookFor(Introduction stranger, MemberStatus status) {
            MemberStatus own = member.status();
            if (own.hasLeader()) {
                return;
            }
            boolean blank = own.role() == MemberStatus.Role.BLANK;
            if (status.hasLeader() && blank) {
                register.learn(stranger.moves());
            } else {
                String seat = stranger.group().self();
                stranger.moves().stream()
                        .filter(move ->
                                move.seat().equals(seat) && !move.endpoint().equals(book.endpoint(seat)))
                        .forEach(learnIfArchived);
            }
            if (status.hasLeader()
                    && (!blank || register.hasInherited())
                    && !stranger.moves().equals(book.moves())) {
                var _ = member.isLeft().thenAccept(left -> {
                    if (left) {
                        register.replace(stranger.moves());
                    }
                });
            }
        }

        private void greet(Link<Greeting> link, Introduction peer) {
            Endpoint seatIsAt =
                    isSeated(peer) ? null : book.endpoint(peer.group().self());

            link.send(new Greeting(
                    self.process(),
                    book.moves(),
                    member.startNumbers(),
                    seatIsAt,
                    origin.isKnown(),
                    origin.restores(),
                    seatIsAt == null ? 0 : voterOf(peer.group().self())));
        }

        private long voterOf(String seat) {
            Voter voter = voters.get(seat);
            return voter != null
                            && isSeated(voter.process())
                            && member.members().containsKey(seat)
                    ? voter.startNumber()
                    : 0;
        }

        private boolean isSeated(Introduction peer) {
            String seat = peer.group().self();
            return new Seated(book.endpoint(seat), peer.process()).equals(seated.get(seat));
        }
    }
}
