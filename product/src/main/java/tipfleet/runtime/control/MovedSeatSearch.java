package tipfleet.runtime.control;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Downlink.ForGateway;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.FleetId;

/**
 * Finds the fleet of a gateway that reaches too few seats where its settings say. It has no archive to ask, and the node that
 * it does reach may be a stray. So it joins that node's fleet only once most of the fleet's seats answer, each at the address
 * in the settings, or at one to which it has moved from there.
 */
public final class MovedSeatSearch implements AutoCloseable {
    /** Usually most seats have given the id well before. */
    private static final Duration DELAY = Duration.ofSeconds(1);

    private final Network network;
    private final EventLoop loop;
    private final Seats seats;
    private final Map<FleetId, Candidate> candidates = new HashMap<>();
    private boolean closed;

    /** Searches until the id is known, in this or any other way. */
    public MovedSeatSearch(Network network, EventLoop loop, Seats seats) {
        this.network = network;
        this.loop = loop;
        this.seats = seats;
        network.fleet().findInBackground(DELAY, this::find);
        var _ = network.fleet().known().thenRunAsync(this::close, Thread::startVirtualThread);
    }

    @Override
    public synchronized void close() {
        closed = true;
        candidates.values().forEach(candidate -> candidate.dialers.close());
    }

    private synchronized FleetId find() throws IOException {
        if (!closed) {
            network.fleet().offeredIds().forEach(fleet -> candidates.computeIfAbsent(fleet, Candidate::new));
        }
        List<FleetId> found = candidates.entrySet().stream()
                .filter(entry -> entry.getValue().hasMostSeats())
                .map(Map.Entry::getKey)
                .toList();
        if (found.size() != 1) {
            throw new IOException("it waits for most of the coordinator nodes " + seats
                    + " to answer for one fleet. If some have been replaced, give --coordinators their new addresses");
        }
        return found.getFirst();
    }

    private boolean leftOurAddress(Move move) {
        Endpoint ours = seats.endpoints().get(move.seat());
        return ours != null && move.former().stream().anyMatch(left -> isSame(left, ours));
    }

    /** One may have a name where the other has an address. */
    private static boolean isSame(Endpoint one, Endpoint other) {
        try {
            return one.equals(other)
                    || (one.port() == other.port()
                            && !Collections.disjoint(
                                    List.of(InetAddress.getAllByName(one.host())),
                                    List.of(InetAddress.getAllByName(other.host()))));
        } catch (UnknownHostException _) {
            return false;
        }
    }

    /** Links to the seats in the name of one fleet, which the nodes of any other refuse. */
    private final class Candidate {
        private final AddressBook book = new AddressBook(seats);
        private final Map<Link<Boolean>, Endpoint> open = new ConcurrentHashMap<>();
        private final SeatDialers dialers;

        Candidate(FleetId fleet) {
            Network member = network.asMemberOf(fleet);
            dialers = new SeatDialers(
                    book,
                    book.seats(),
                    (_, node) -> member.dial(loop, Ports.internal(node), RosterLinks.SERVICE, new Seat(node)));
            dialers.refresh();
        }

        boolean hasMostSeats() {
            return Set.copyOf(open.values()).size() > book.seats().size() / 2;
        }

        private void follow(List<Move> moves) {
            if (book.learn(
                    moves.stream().filter(MovedSeatSearch.this::leftOurAddress).toList())) {
                dialers.refresh();
            }
        }

        private final class Seat implements LinkHandler<ForGateway, Boolean> {
            private final Endpoint node;

            Seat(Endpoint node) {
                this.node = node;
            }

            @Override
            public void opened(Link<Boolean> link) {
                open.put(link, node);
            }

            @Override
            public void received(Link<Boolean> link, ForGateway downlink) {
                if (!downlink.moves().isEmpty()) {
                    // Looking a name up can block for seconds.
                    Thread.startVirtualThread(() -> follow(downlink.moves()));
                }
            }

            @Override
            public void closed(Link<Boolean> link) {
                open.remove(link);
            }
        }
    }
}
