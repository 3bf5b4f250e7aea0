package tipfleet.coordinator.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.os.DurableFiles;

/**
 * This node's address book, kept on disk. Moves spread by gossip and not through the log, because a node must be
 * replaceable while there is no quorum. An address decides only who is spoken to. Start numbers keep the
 * newcomer's predecessor out of every quorum.
 *
 * <p>The moves have an <em>origin</em>: the restores of the history that they came from. An old host that joins a restored fleet gets
 * that fleet's log, and its moves still lead to the lost site.
 */
final class MoveRegister {
    private static final Logger LOG = LoggerFactory.getLogger(MoveRegister.class);

    private final Path file;
    private final AddressBook book;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<Runnable> originListeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    private volatile boolean inherited;
    private volatile boolean secondHand;

    /** Null while the moves are as good as any log that the node may get. */
    private volatile @Nullable List<Long> origin;

    MoveRegister(Path file, Seats seats) throws IOException {
        this.file = file;
        this.book = new AddressBook(seats);
        if (Files.exists(file)) {
            // Learning stores them again, which gives a checksum to the file of an earlier release.
            inherited = learn(read(file));
        }
    }

    AddressBook book() {
        return book;
    }

    /** Whether it has moves from before this process. If the node's log is lost, nothing says which history those are of. */
    boolean hasInherited() {
        return inherited;
    }

    Optional<List<Long>> origin() {
        return Optional.ofNullable(origin);
    }

    void setOrigin(List<Long> restores) {
        boolean differs = !restores.equals(origin);
        origin = restores;
        if (differs) {
            originListeners.forEach(Runnable::run);
        }
    }

    /** The listener runs on any thread, and must not block. */
    void onNewOrigin(Runnable listener) {
        originListeners.add(listener);
    }

    /** Whether it has moves of a history that the last of those restores has given up. */
    boolean isLeftBy(List<Long> restores) {
        return !book.moves().isEmpty()
                && origin().filter(own -> RaftMember.isLeft(own, /* other= */ restores))
                        .isPresent();
    }

    /** No restore has left the node, as far as it can find out. */
    void confirm() {
        confirmed.complete(true);
    }

    /** None while they may be a lost site's, since replicas, feeds and gateways never give a move up. */
    List<Move> movesForFronts() {
        return (inherited || secondHand) && !confirmed.isDone() ? List.of() : book.movesWithEveryAddress();
    }

    /** The listener runs on any thread. */
    void onNewsForFronts(Runnable listener) {
        onChange(listener);
        var _ = confirmed.thenRun(listener);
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

    /** The same, from a peer whose moves have that origin. Of two origins the older counts. */
    synchronized void learnFrom(List<Long> restores, List<Move> moves) {
        if (moves.stream().anyMatch(book::isNews)) {
            secondHand = true;
            origin = origin().filter(own -> !RaftMember.isLeft(restores, /* other= */ own))
                    .orElse(restores);
            learn(moves);
        }
    }

    /** For a node that a restore has left, whose own moves are those of the lost site. */
    synchronized void replace(List<Move> moves) {
        boolean differs = book.replace(moves);
        inherited = false;
        secondHand = false;
        origin = null;
        if (differs) {
            changed();
        }
    }

    private void changed() {
        try {
            DurableFiles.write(file, new StoredMoves.Contents(book.moves(), List.of()).encode());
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
        return StoredMoves.decode(Files.readAllBytes(file))
                .map(StoredMoves.Contents::moves)
                .orElseGet(() -> {
                    LOG.warn("{} is damaged; the other nodes or the archive will say who has been replaced", file);
                    return List.of();
                });
    }
}
