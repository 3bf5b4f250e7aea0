package tipfleet.coordinator.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.os.DurableFiles;

/**
 * This node's address book, kept on disk. Moves spread by gossip and not through the log, because a node must be
 * replaceable while there is no quorum. An address decides only who is spoken to. Start numbers keep the
 * newcomer's predecessor out of every quorum.
 */
final class MoveRegister {
    private static final Logger LOG = LoggerFactory.getLogger(MoveRegister.class);

    private final Path file;
    private final AddressBook book;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    MoveRegister(Path file, Seats seats) throws IOException {
        this.file = file;
        this.book = new AddressBook(seats);
        if (Files.exists(file)) {
            // Learning stores them again, which gives a checksum to the file of an earlier release.
            learn(read(file));
        }
    }

    AddressBook book() {
        return book;
    }

    /** The listener runs once a change has been stored, if it can be, on any thread. */
    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /**
     * The move that would give the seat to that address. It is numbered by the date, so that it also outranks moves which
     * every node has forgotten. Throws {@link IllegalArgumentException} if another seat has that address.
     */
    synchronized Move draft(String seat, Endpoint to) {
        for (String other : book.seats()) {
            if (!other.equals(seat) && book.endpoint(other).equals(to)) {
                throw new IllegalArgumentException(to + " is the address of " + other);
            }
        }
        long generation =
                book.moves().stream().mapToLong(Move::generation).max().orElse(0) + 1;
        return new Move(
                seat,
                Math.max(generation, System.currentTimeMillis()),
                Seats.requireNodeAddress(to),
                book.addressesOf(seat));
    }

    /** Returns whether any was news, as it is once for each replacement. It then waits for the disk. */
    synchronized boolean learn(List<Move> moves) {
        boolean news = book.learn(moves);
        if (news) {
            changed();
        }
        return news;
    }

    /** For a node that a restore has left, whose own moves are those of the lost site. */
    synchronized void replace(List<Move> moves) {
        if (book.replace(moves)) {
            changed();
        }
    }

    private void changed() {
        try {
            DurableFiles.write(file, StoredMoves.encode(book.moves()));
        } catch (IOException e) {
            LOG.warn(
                    "cannot store {}, so after a restart the other nodes must say who was replaced: {}",
                    file,
                    e.toString());
        }
        book.moves().forEach(move -> LOG.info("{} is now the node at {}", move.seat(), move.endpoint()));
        listeners.forEach(Runnable::run);
    }

    private static List<Move> read(Path file) throws IOException {
        return StoredMoves.decode(Files.readAllBytes(file)).orElseGet(() -> {
            LOG.warn("{} is damaged; the other nodes or the archive will say who has been replaced", file);
            return List.of();
        });
    }
}
