package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.control.Move;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;

/**
 * Keeps each move in the archive too, where every founder looks before it claims. Otherwise two replaced hosts that boot again,
 * or one and a node that has lost its disk, would be a majority that knows of no replacement. Safe for any thread.
 */
final class ArchivedMoves implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivedMoves.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Archive archive;
    private final MoveRegister register;
    private final Semaphore news = new Semaphore(1);
    private final Semaphore lookup = new Semaphore(1);
    private final ExecutorService uploader = Executors.newVirtualThreadPerTaskExecutor();

    ArchivedMoves(Archive archive, MoveRegister register) {
        this.archive = archive;
        this.register = register;
    }

    /**
     * From now on uploads the moves that this node knows, however long the archive is away.
     *
     * @param isLeft asks whether a restore has left this node. Its moves would then send the restored fleet to the lost site
     */
    void start(Supplier<CompletableFuture<Boolean>> isLeft) {
        register.onChange(news::release);
        uploader.execute(() -> keepUploading(isLeft));
    }

    void store(Move move) throws ArchiveAwayException {
        archive.put(key(move), StoredMoves.encode(List.of(move)), TIMEOUT);
    }

    /** Teaches the register the archive's moves, and fails if any was news. */
    void requireKnown() throws IOException {
        if (register.learn(readAll())) {
            throw new IOException("the archive says that a node has been replaced");
        }
    }

    /** Teaches the register the archive's moves of that seat, if one of them leads where a stranger says. */
    void learnIfStored(Move told) {
        try {
            List<Move> stored = readAll().stream()
                    .filter(move -> move.seat().equals(told.seat()))
                    .toList();
            if (stored.stream().anyMatch(move -> move.endpoint().equals(told.endpoint()))) {
                register.learn(stored);
            }
        } catch (IOException e) {
            LOG.debug("cannot look for a move in the archive", e);
        }
    }

    /** The same on another thread. It does nothing while one is under way, so the caller must repeat it. */
    void learnIfStoredLater(Move told) {
        if (lookup.tryAcquire()) {
            Thread.startVirtualThread(() -> {
                try {
                    learnIfStored(told);
                } finally {
                    lookup.release();
                }
            });
        }
    }

    /**
     * For a restore, whose nodes are where their settings say. The archive may be a copy from another site. A move that says the same as
     * the settings stays, since it is what keeps the replaced host out.
     */
    void forgetUnknown() throws IOException {
        // An empty node may not have learnt its fleet's id yet.
        Archive marked = archive.marker(TIMEOUT).map(archive::of).orElse(archive);
        for (StoredObject object : marked.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            if (read(marked, object).orElse(List.of()).stream().noneMatch(this::isWhereItsSeatIs)) {
                marked.delete(object.key(), TIMEOUT);
            }
        }
    }

    @Override
    public void close() {
        uploader.shutdownNow();
    }

    private boolean isWhereItsSeatIs(Move move) {
        return register.book().seats().contains(move.seat())
                && register.book().endpoint(move.seat()).equals(move.endpoint());
    }

    private List<Move> readAll() throws IOException {
        List<Move> moves = new ArrayList<>();
        for (StoredObject object : archive.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            read(archive, object)
                    .ifPresentOrElse(moves::addAll, () -> LOG.warn("ignoring {}, which is damaged", object.key()));
        }
        return moves;
    }

    private static Optional<List<Move>> read(Archive from, StoredObject object) throws IOException {
        return ReadBack.get(from, object.key(), TIMEOUT).flatMap(StoredMoves::decode);
    }

    private void keepUploading(Supplier<CompletableFuture<Boolean>> isLeft) {
        try {
            while (true) {
                news.acquire();
                news.drainPermits();
                while (!upload(isLeft)) {
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the archive now has every move that this node knows. */
    boolean upload(Supplier<CompletableFuture<Boolean>> isLeft) throws InterruptedException {
        List<Move> moves = register.book().moves();
        try {
            if (!moves.isEmpty() && isLeft.get().get()) {
                return false;
            }
            for (Move move : moves) {
                store(move);
            }
            return true;
        } catch (ArchiveAwayException | ExecutionException e) {
            LOG.debug("cannot store the moves in the archive yet", e);
            return false;
        }
    }

    private static String key(Move move) {
        return ArchiveKeys.move(move.generation(), StoredMoves.checksumOf(List.of(move)));
    }
}
