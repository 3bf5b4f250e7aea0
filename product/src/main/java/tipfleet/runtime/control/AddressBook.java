package tipfleet.runtime.control;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tipfleet.protocol.chain.Endpoint;

/** Where each coordinator is now: the settings, and the moves learnt since. Safe for any thread. */
public final class AddressBook {
    private final Seats seats;
    private final Map<String, Move> moves = new TreeMap<>();

    public AddressBook(Seats seats) {
        this.seats = seats;
    }

    public Set<String> seats() {
        return seats.endpoints().keySet();
    }

    public synchronized Endpoint endpoint(String seat) {
        Move move = moves.get(seat);
        return move != null
                ? move.endpoint()
                : Objects.requireNonNull(seats.endpoints().get(seat), seat);
    }

    /** Each seat's present address, as text. */
    public synchronized Map<String, String> addresses() {
        Map<String, String> addresses = new TreeMap<>();
        seats().forEach(seat -> addresses.put(seat, endpoint(seat).toString()));
        return addresses;
    }

    /** Every address that the seat is known to have had, the present one too. */
    public synchronized List<Endpoint> addressesOf(String seat) {
        Move move = moves.get(seat);
        return Stream.concat(
                        move == null ? Stream.empty() : move.former().stream(),
                        Stream.of(seats.endpoints().get(seat), endpoint(seat)))
                .distinct()
                .toList();
    }

    public synchronized List<Move> moves() {
        return List.copyOf(moves.values());
    }

    /** For a gateway that starts. The settings make up for the address that a move of 0.5.0 did not note. */
    public synchronized List<Move> movesWithEveryAddress() {
        return moves.values().stream()
                .map(move -> new Move(move.seat(), move.generation(), move.endpoint(), addressesOf(move.seat())))
                .toList();
    }

    /** Forgets every other move, and returns whether that changed anything. */
    public synchronized boolean replace(Collection<Move> heard) {
        List<Move> before = moves();
        moves.clear();
        learn(heard);
        return !moves().equals(before);
    }

    public synchronized boolean isNews(Move move) {
        Move known = moves.get(move.seat());
        return seats().contains(move.seat()) && (known == null || move.supersedes(known));
    }

    /** Takes in the moves that are news, and returns whether any was. */
    public synchronized boolean learn(Collection<Move> heard) {
        boolean changed = false;
        for (Move move : heard) {
            if (isNews(move)) {
                moves.put(move.seat(), move);
                changed = true;
            }
        }
        return changed;
    }
}
