package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.control.Move;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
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
    private final Thread uploader = Thread.ofVirtual().name("moves").unstarted(this::keepUploading);

    ArchivedMoves(Archive archive, MoveRegister register) {
        this.archive = archive;
        this.register = register;
    }

    /** From now on uploads the moves that this node knows, however long the archive is away. */
    void start() {
        register.onChange(news::release);
        uploader.start();
    }

    void store(Move move) throws ArchiveAwayException {
        archive.put(key(move), StoredMoves.encode(List.of(move)), TIMEOUT);
    }

    /** Teaches the register the archive's moves, and fails if any was news. */
    void requireKnown() throws IOException {
        List<Move> moves = new ArrayList<>();
        for (StoredObject object : archive.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            archive.get(object.key(), TIMEOUT)
                    .flatMap(StoredMoves::decode)
                    .ifPresentOrElse(moves::addAll, () -> LOG.warn("ignoring {}, which is damaged", object.key()));
        }
        if (register.learn(moves)) {
            throw new IOException("the archive says that a node has been replaced");
        }
    }

    /**
     * For a restore, whose nodes are where their settings say. The archive may be a copy from another site. A move that says the same as
     * the settings stays, since it is what keeps the replaced host out.
     */
    void forgetUnknown() throws ArchiveAwayException {
        // An empty node may not have learnt its fleet's id yet.
        Archive marked = archive.marker(TIMEOUT).map(archive::of).orElse(archive);
        for (StoredObject object : marked.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            if (marked.get(object.key(), TIMEOUT).flatMap(StoredMoves::decode).orElse(List.of()).stream()
                    .noneMatch(this::isWhereItsSeatIs)) {
                marked.delete(object.key(), TIMEOUT);
            }
        }
    }

    @Override
    public void close() {
        uploader.interrupt();
    }

    private boolean isWhereItsSeatIs(Move move) {
        return register.book().seats().contains(move.seat())
                && register.book().endpoint(move.seat()).equals(move.endpoint());
    }

    private void keepUploading() {
        try {
            while (true) {
                news.acquire();
                news.drainPermits();
                try {
                    for (Move move : register.book().moves()) {
                        store(move);
                    }
                } catch (ArchiveAwayException e) {
                    LOG.debug("cannot store the moves in the archive yet", e);
                    Thread.sleep(RETRY);
                    news.release();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static String key(Move move) {
        return ArchiveKeys.move(move.generation(), StoredMoves.checksumOf(List.of(move)));
    }
}
