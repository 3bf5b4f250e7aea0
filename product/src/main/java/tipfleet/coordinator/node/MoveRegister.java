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
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;
import tools.jackson.core.JacksonException;

/**
 * This node's address book, kept on disk. Moves spread by gossip and not through the log, because a node must be
 * replaceable while there is no quorum. An address decides only who is spoken to. Start numbers keep the
 * newcomer's predecessor out of every quorum.
 */
final class MoveRegister {
    private static final Logger LOG = LoggerFactory.getLogger(MoveRegister.class);
    private static final int VERSION = 1;

    record Stored(int version, List<Move> moves) {}

    private final Path file;
    private final AddressBook book;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    MoveRegister(Path file, Seats seats) throws IOException {
        this.file = file;
        this.book = new AddressBook(seats);
        if (Files.exists(file)) {
            book.learn(read(file));
        }
    }

    AddressBook book() {
        return book;
    }

    /** The listener runs once a change has been stored, if it can be, on any thread. */
    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Throws {@link IllegalArgumentException} if another seat has that address. */
    synchronized Move move(String seat, Endpoint to) {
        for (String other : book.seats()) {
            if (!other.equals(seat) && book.endpoint(other).equals(to)) {
                throw new IllegalArgumentException(to + " is the address of " + other);
            }
        }
        long generation =
                book.moves().stream().mapToLong(Move::generation).max().orElse(0) + 1;
        Move move = new Move(seat, generation, Seats.requireNodeAddress(to));
        learn(List.of(move));
        return move;
    }

    /** Waits for the disk if there is news, which is once for each replacement. */
    synchronized void learn(List<Move> moves) {
        if (!book.learn(moves)) {
            return;
        }
        try {
            DurableFiles.write(file, Mappers.JSON.writeValueAsBytes(new Stored(VERSION, book.moves())));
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
        try {
            Stored stored = Mappers.JSON.readValue(Files.readAllBytes(file), Stored.class);
            if (stored.version() != VERSION) {
                throw new SetupException(file + " has version " + stored.version() + "; this release reads " + VERSION);
            }
            return stored.moves();
        } catch (JacksonException | IllegalArgumentException e) {
            LOG.warn("{} is damaged; the other nodes will say who has been replaced", file);
            return List.of();
        }
    }
}
