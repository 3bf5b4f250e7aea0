package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.node.StoredMoves.Contents;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.runtime.control.Move;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;

/**
 * Keeps each move in the archive too, where every founder looks before it claims. Otherwise two replaced hosts that boot again,
 * or one and a node that has lost its disk, would be a majority that knows of no replacement. Safe for any thread.
 *
 * <p>Each names the fleet's restores. A copy of the archive from before a restore may be put back, and its moves lead to the lost site.
 */
public final class ArchivedMoves implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivedMoves.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Archive archive;
    private final MoveRegister register;
    private final Supplier<CompletableFuture<List<Long>>> fleetsRestores;
    private final Semaphore news = new Semaphore(1);
    private final Semaphore lookup = new Semaphore(1);
    private final ExecutorService uploader = Executors.newVirtualThreadPerTaskExecutor();

    private volatile boolean foundLeft;
    private volatile boolean hasFailed;

    ArchivedMoves(Archive archive, MoveRegister register, Supplier<CompletableFuture<List<Long>>> fleetsRestores) {
        this.fleetsRestores = fleetsRestores;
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
        // The stored copies of moves that outlast a restore lack its id, and so count as the lost site's.
        register.onNewOrigin(news::release);
        uploader.execute(() -> keepUploading(isLeft));
    }

    void store(Move move) throws IOException {
        store(move, askForRestores());
    }

    /** Confirms the register's moves, if this node's role calls for that whatever the archive might say. Returns whether it did. */
    boolean confirmFor(MemberStatus.Role role) {
        // A founding without the archive must hear the replicas, and they must find the founder.
        boolean needed = role.votes() || (role == MemberStatus.Role.FOUNDING && hasFailed && !foundLeft);
        if (needed) {
            register.confirm();
        }
        return needed;
    }

    /** Teaches the register the archive's moves, and fails if any was news. Any that the archive has lost are uploaded again. */
    void requireKnown() throws IOException {
        List<Move> stored = readAll();
        if (register.learn(stored)) {
            throw new IOException("the archive says that a node has been replaced");
        } else if (!stored.containsAll(register.book().moves())) {
            news.release();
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
            if (read(marked, object).map(Contents::moves).orElse(List.of()).stream()
                    .noneMatch(this::isWhereItsSeatIs)) {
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

    /** Those of this history. The record is read only if some move is news. */
    private List<Move> readAll() throws IOException {
        List<Contents> stored = new ArrayList<>();
        for (StoredObject object : archive.listAll(ArchiveKeys.MOVES, TIMEOUT)) {
            read(archive, object)
                    .ifPresentOrElse(stored::add, () -> LOG.warn("ignoring {}, which is damaged", object.key()));
        }
        boolean anyIsNews =
                stored.stream().flatMap(each -> each.moves().stream()).anyMatch(register.book()::isNews);
        List<Long> restores = anyIsNews ? askForRestores() : List.of();
        return stored.stream()
                .filter(each -> !RaftMember.isLeft(each.restores(), /* other= */ restores))
                .flatMap(each -> each.moves().stream())
                .toList();
    }

    private List<Long> askForRestores() throws IOException {
        try {
            return fleetsRestores.get().join();
        } catch (CompletionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
    }

    private void store(Move move, List<Long> restores) throws IOException {
        Contents contents = new Contents(List.of(move), restores);
        archive.put(ArchiveKeys.move(move.generation(), contents.checksum()), contents.encode(), TIMEOUT);
    }

    private static Optional<Contents> read(Archive from, StoredObject object) throws IOException {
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
        if (register.book().moves().isEmpty()) {
            return true;
        }
        try {
            // In this order, or a restore in between could lend its id to the lost site's moves.
            List<Long> restores = askForRestores();
            foundLeft = isLeft.get().get() || register.isLeftBy(restores);
            if (foundLeft) {
                return false;
            }
            register.confirm();
            for (Move move : register.book().moves()) {
                store(move, restores);
            }
            return true;
        } catch (IOException | ExecutionException e) {
            LOG.debug("cannot store the moves in the archive yet", e);
            hasFailed = true;
            return false;
        }
    }

    /** Whether that content of a move's object passes its checksum. */
    public static boolean isSound(byte[] content) {
        return StoredMoves.decode(content).isPresent();
    }
}
