package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.ParsedEvents;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.QueryReads;

/**
 * Parses and keeps the {@link BlockEvents} of the window's blocks whose files lack them, as during an upgrade. A search for a rare key needs
 * them all, so a background task reads each block as it arrives, and a query reads only one that the task has not come to. Any thread may use
 * it, and one calls {@link #step}.
 */
final class WindowEvents {
    private static final Logger LOG = LoggerFactory.getLogger(WindowEvents.class);
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 4;
    private static final int TRANSACTIONS_PER_TURN = 512;

    /** A query can read about so many full blocks of logs before it must refuse. */
    private static final int MOST_UNREAD = 2;

    /** A query keeps the reading that it waits for, since the cache drops one that fails. */
    private record Reading(BlockInfo block) {}

    private final BlockFiles files;
    private final Set<BlockInfo> tried = ConcurrentHashMap.newKeySet();
    private final AsyncCache<BlockInfo, BlockEvents> read = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((BlockInfo _, BlockEvents events) -> events.sizeBytes())
            .buildAsync();

    WindowEvents(BlockFiles files) {
        this.files = files;
    }

    /**
     * The query waits for events that are still to be read. Every query wants a new tip at once, so they share one reading of it, which is charged to none.
     * They do not wait for the task, whose priority is low.
     */
    BlockEvents of(IndexedBlock block) {
        return block.events() != null ? block.events() : parsed(block.info());
    }

    private BlockEvents parsed(BlockInfo block) {
        CompletableFuture<BlockEvents> known = read.getIfPresent(block);
        if (known != null && known.state() == Future.State.SUCCESS) {
            return known.resultNow();
        }
        QueryReads reads = QueryReads.required();
        try {
            return reads.resultOf(reads.kept(
                    new Reading(block), () -> read.get(block, (_, _) -> Parallel.start(block, this::read))));
        } catch (IOException e) {
            throw new HistoryUnavailableException("the events of block " + block + " were not read: " + e, e);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads have no time slices.
    private BlockEvents read(BlockInfo block) throws IOException {
        AtomicInteger steps = new AtomicInteger();
        try {
            return files.read(
                    block,
                    file -> ParsedEvents.of(file, () -> {
                        // On one core, a virtual thread would otherwise keep all others waiting.
                        if (steps.incrementAndGet() % TRANSACTIONS_PER_TURN == 0
                                && Thread.currentThread().isVirtual()) {
                            Thread.yield();
                        }
                    }));
        } catch (IOException e) {
            files.noteFailure(block, e);
            throw e;
        }
    }

    /** Whether a history would have to wait for one of those blocks, which the task is still to read. */
    boolean lacksParties(Set<IndexedBlock> window) {
        return unread(window).findAny().isPresent();
    }

    /** For an import, which does a share of the task's work while that is behind. So a burst cannot leave histories ever more to wait for. */
    void keepUp(Set<IndexedBlock> window) {
        List<BlockInfo> unread = unread(window).toList();
        if (unread.size() < MOST_UNREAD) {
            return;
        }
        try {
            unread.stream().filter(tried::add).findFirst().ifPresent(this::readAhead);
        } catch (RuntimeException e) {
            LOG.warn("an earlier block's logs could not be read; the import goes on", e);
        }
    }

    private Stream<BlockInfo> unread(Set<IndexedBlock> window) {
        return window.stream()
                .filter(block -> block.hasMember()
                        && block.events() == null
                        && !tried.contains(block.info())
                        && files.isLocal(block.info()))
                .map(IndexedBlock::info);
    }

    /** Forgets the blocks that have left the window, and reads its newest that is still unread. */
    TaskStep step(Set<IndexedBlock> window) throws IOException {
        Set<BlockInfo> blocks = window.stream()
                .filter(block -> block.events() == null)
                .map(IndexedBlock::info)
                .collect(Collectors.toSet());
        tried.retainAll(blocks);
        read.asMap().keySet().retainAll(blocks);
        BlockInfo next = blocks.stream()
                .filter(block -> !tried.contains(block) && files.isLocal(block))
                .max(Comparator.comparingLong(BlockInfo::height))
                .orElse(null);
        if (next == null) {
            return TaskStep.IDLE;
        }
        readAhead(next);
        tried.add(next);
        return TaskStep.WORKED;
    }

    private void readAhead(BlockInfo block) {
        try {
            if (read.getIfPresent(block) == null) {
                read.put(block, CompletableFuture.completedFuture(read(block)));
            }
        } catch (IOException _) {
            // The damage has been noted, and a query reads the block once it is mended.
        }
    }
}
