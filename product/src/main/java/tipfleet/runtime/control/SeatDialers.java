package tipfleet.runtime.control;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Dialer;

/** Keeps a dialer to each of some seats, wherever the address book puts them. Safe for any thread. */
public final class SeatDialers implements AutoCloseable {
    private record Dialled(Endpoint endpoint, Dialer dialer) {}

    private final AddressBook book;
    private final Collection<String> seats;
    private final BiFunction<String, Endpoint, Dialer> dial;
    private final Map<String, Dialled> dialled = new HashMap<>();
    private boolean closed;

    /** Dials nothing yet. {@code dial} will be given a seat and the endpoint of its URL. */
    public SeatDialers(AddressBook book, Collection<String> seats, BiFunction<String, Endpoint, Dialer> dial) {
        this.book = book;
        this.seats = seats;
        this.dial = dial;
    }

    /** Dials the seats that have moved, or have not been dialled yet. */
    public synchronized void refresh() {
        for (String seat : seats) {
            Endpoint endpoint = book.endpoint(seat);
            Dialled before = dialled.get(seat);
            if (closed || (before != null && before.endpoint().equals(endpoint))) {
                continue;
            }
            if (before != null) {
                before.dialer().close();
            }
            dialled.put(seat, new Dialled(endpoint, dial.apply(seat, endpoint)));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        dialled.values().forEach(seat -> seat.dialer().close());
    }
}
