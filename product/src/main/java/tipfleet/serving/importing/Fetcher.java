package tipfleet.serving.importing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.relay.Relay;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StagedFile;

/**
 * The blocks on their way into the store. Room on the disk goes to them in the order of their urgency. The importer's thread owns it.
 */
final class Fetcher {
    private static final int OLD_BLOCKS_AT_ONCE = 8;

    /** Old blocks that no peer supplies stay asked for. Only this many do, so they cannot crowd out more urgent ones. */
    static final int MOST_OLD_BLOCKS = 64;

    /** An old block that no peer supplies gives its turn to the next after this long. */
    static final Duration TURN = Duration.ofSeconds(3);

    /** Peers that send this much of old blocks within a turn are keeping a small machine busy. More downloads would only compete with theirs. */
    private static final long BUSY_BYTES_A_TURN = 20_000_000;

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    /** After the archive has failed to supply a block in the peers' place, they have so long, since their link may be slow. */
    private static final Duration PEERS_TURN = Duration.ofSeconds(30);

    /** @param claimed set by whichever comes first: the store's taking the file, or a cancellation */
    private record Download(
            BlockInfo block,
            boolean live,
            long startNanos,
            StagedFile file,
            CompletableFuture<Void> fetch,
            AtomicBoolean claimed) {}

    /** Downloads a block from other nodes. Once the result is cancelled, the file is not made again. */
    @FunctionalInterface
    interface Peers {
        CompletableFuture<Void> fetch(BlockInfo block, Path file, boolean live);

        /** As {@link Relay#oldBytes}. */
        default long oldBytes() {
            return 0;
        }

        static Peers of(Relay relay) {
            return new Peers() {
                @Override
                public CompletableFuture<Void> fetch(BlockInfo block, Path file, boolean live) {
                    return live ? relay.fetch(block, file) : relay.fetchOld(block, file);
                }

                @Override
                public long oldBytes() {
                    return relay.oldBytes();
                }
            };
        }
    }

    private final BlockStore store;
    private final Peers peers;
    private final ImportStalls stalls;
    private final ImportThreads threads;
    private final LongSupplier clock;
    private final Map<Hash, Download> running = new HashMap<>();

    private final RoomMaker roomMaker;

    /** Blocks whose only room the archive's copy has, so that peers are not asked meanwhile. */
    private final Set<BlockInfo> leftToArchive = new HashSet<>();

    private final Set<BlockInfo> onceLeftToArchive = new HashSet<>();

    private final ArchiveFirst archiveFirst;
    private long pausedUntilNanos;
    private long countedOldBytes;
    private long countedNanos;
    private boolean peersKeepBusy;
    private @Nullable String trouble;

    Fetcher(BlockStore store, Peers peers, ImportStalls stalls, ImportThreads threads, LongSupplier clock) {
        this.store = store;
        this.peers = peers;
        this.stalls = stalls;
        this.threads = threads;
        this.clock = clock;
        roomMaker = new RoomMaker(store, threads, clock);
        archiveFirst = new ArchiveFirst(this::fromArchiveAlone, clock);
        pausedUntilNanos = clock.getAsLong();
        countedNanos = pausedUntilNanos;
    }

    void sourcesChanged(Sources sources) {
        archiveFirst.sourcesChanged(sources);
    }

    /** Makes the running downloads match the wanted blocks, which are in order of urgency. */
    void want(List<BlockInfo> wanted, Predicate<BlockInfo> optional, Predicate<BlockInfo> live) {
        countOldBytes();
        SequencedSet<BlockInfo> chosen = new LinkedHashSet<>();
        int old = 0;
        for (BlockInfo block : wanted) {
            if (live.test(block) || ++old <= MOST_OLD_BLOCKS) {
                chosen.add(block);
            }
        }
        List.copyOf(running.values()).stream()
                .filter(download -> !chosen.contains(download.block()))
                .forEach(this::cancel);
        onceLeftToArchive.retainAll(chosen);
        archiveFirst.want(chosen.stream().filter(live.negate()).toList());
        for (BlockInfo block : chosen) {
            boolean underWay = running.containsKey(block.hash()) || leftToArchive.contains(block);
            if (underWay || clock.getAsLong() - pausedUntilNanos < 0 || !(live.test(block) || hasTurnForOld())) {
                continue;
            } else if (!live.test(block) && archiveFirst.takes(block)) {
                continue;
            }
            try {
                start(
                        block,
                        live.test(block),
                        optional.test(block) ? store.stage(block, Eviction.CACHE) : stageNeeded(block, chosen));
            } catch (DiskFullException e) {
                if (optional.test(block)) {
                    break;
                }
                roomMaker.refused(block, e);
                return;
            } catch (IOException e) {
                failed(block, e);
            }
        }
        roomMaker.satisfied();
    }

    /** Gets a block that peers have been asked for from the archive too, or in their place if there is no room for two files. */
    @Nullable
    CompletableFuture<Void> fromArchive(BlockInfo block) {
        Download download = running.get(block.hash());
        if (download == null || download.claimed().get()) {
            return null;
        }
        StagedFile spare = tryStage(block);
        if (spare == null && (!onceLeftToArchive.contains(block) || hasRun(download, PEERS_TURN)) && cancel(download)) {
            onceLeftToArchive.add(block);
            spare = tryStage(block);
        }
        if (spare == null) {
            return null;
        } else if (!running.containsKey(block.hash())) {
            leftToArchive.add(block);
        }
        CompletableFuture<Void> stored = addFromArchive(block, spare);
        stored.whenComplete((_, _) -> leftToArchive.remove(block));
        return stored;
    }

    /** Whether old blocks have lately come from peers at a good rate, even if none of them is whole yet. */
    boolean peersKeepBusy() {
        return peersKeepBusy;
    }

    /** Whether peers have been asked for this block for a while, in vain. */
    boolean overdue(BlockInfo block) {
        Download download = running.get(block.hash());
        return download != null && hasRun(download, TURN);
    }

    /** Why a needed block has no room, or why the last download failed, until one succeeds. */
    @Nullable
    String trouble() {
        return roomMaker.trouble() != null ? roomMaker.trouble() : trouble;
    }

    static String describe(BlockInfo block, Throwable cause) {
        return "cannot store block " + block + ": " + cause.getMessage();
    }

    private @Nullable CompletableFuture<Void> fromArchiveAlone(BlockInfo block) {
        StagedFile file = tryStage(block);
        return file == null ? null : addFromArchive(block, file);
    }

    private CompletableFuture<Void> addFromArchive(BlockInfo block, StagedFile file) {
        return threads.withArchive(() -> {
            stalls.await();
            store.addFromArchive(block, file);
        });
    }

    private boolean hasRun(Download download, Duration time) {
        return clock.getAsLong() - download.startNanos() > time.toNanos();
    }

    private void countOldBytes() {
        long bytes = peers.oldBytes();
        boolean enough = bytes - countedOldBytes >= BUSY_BYTES_A_TURN;
        if (enough || clock.getAsLong() - countedNanos > TURN.toNanos()) {
            peersKeepBusy = enough;
            countedOldBytes = bytes;
            countedNanos = clock.getAsLong();
        }
    }

    private boolean hasTurnForOld() {
        long inTurn = running.values().stream()
                .filter(download -> !download.live() && (peersKeepBusy || !hasRun(download, TURN)))
                .count();
        return inTurn < OLD_BLOCKS_AT_ONCE;
    }

    /** Downloads that are later in the order give up their room for it, the last first. */
    private StagedFile stageNeeded(BlockInfo block, SequencedSet<BlockInfo> order) throws IOException {
        while (true) {
            try {
                return store.stage(block, Eviction.LOCAL);
            } catch (DiskFullException e) {
                if (order.reversed().stream()
                        .takeWhile(later -> !later.equals(block))
                        .flatMap(later -> Stream.ofNullable(running.get(later.hash())))
                        .noneMatch(this::cancel)) {
                    throw e;
                }
            }
        }
    }

    private @Nullable StagedFile tryStage(BlockInfo block) {
        try {
            return store.stage(block, Eviction.CACHE);
        } catch (DiskFullException e) {
            return null;
        } catch (IOException e) {
            failed(block, e);
            return null;
        }
    }

    private void start(BlockInfo block, boolean live, StagedFile file) {
        Download download = new Download(
                block, live, clock.getAsLong(), file, peers.fetch(block, file.path(), live), new AtomicBoolean());
        running.put(block.hash(), download);
        download.fetch()
                .thenRunAsync(() -> add(download), threads.adders())
                .whenCompleteAsync((_, failure) -> finished(download, failure), threads.importer());
    }

    private void add(Download download) {
        try {
            stalls.await();
            if (!download.claimed().getAndSet(true)) {
                store.add(download.block(), download.file());
            }
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** Ends a download and frees its room, also while it waits behind a stuck disk. Returns false if the store has its file already. */
    private boolean cancel(Download download) {
        if (download.claimed().getAndSet(true)) {
            return false;
        }
        download.fetch().cancel(false);
        release(download);
        return true;
    }

    private void finished(Download download, @Nullable Throwable failure) {
        if (!download.equals(running.get(download.block().hash()))) {
            return;
        } else if (failure == null) {
            trouble = null;
        } else if (!(failure.getCause() instanceof CancellationException)) {
            failed(download.block(), failure.getCause() == null ? failure : failure.getCause());
        }
        release(download);
    }

    private void release(Download download) {
        running.remove(download.block().hash());
        try {
            download.file().close();
        } catch (IOException e) {
            failed(download.block(), e);
        }
    }

    private void failed(BlockInfo block, Throwable cause) {
        trouble = describe(block, cause);
        pausedUntilNanos = clock.getAsLong() + PAUSE_AFTER_FAILURE.toNanos();
    }
}
