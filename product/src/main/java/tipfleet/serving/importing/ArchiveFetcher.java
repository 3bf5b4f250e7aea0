package tipfleet.serving.importing;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.store.BlockAbsentException;

/** Fetches from the archive the served blocks that no peer has supplied for a while. The importer's thread owns it. */
final class ArchiveFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveFetcher.class);

    /** Peers go first, because the archive may be slow or away. It is also the pause between tries. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final Duration RETRY = Duration.ofMillis(500);
    private static final int AT_ONCE = 4;
    /** That a new block has been pushed says nothing of whether peers have one that is further below it than this. */
    private static final int NEAR_HEIGHTS = 16;

    /** So many are asked of the publisher at a time. */
    private static final int MOST_LOST = 32;

    /** Has the archive's copy of a block stored. */
    @FunctionalInterface
    interface Source {
        /** Null if there is no room for it now. The result is completed on the importer's thread. */
        @Nullable
        CompletableFuture<Void> fetch(BlockInfo block);
    }

    private final Source archive;
    private final Function<BlockInfo, CompletableFuture<Boolean>> peersLack;
    private final Map<BlockInfo, Long> waitingSinceNanos = new HashMap<>();
    private final Map<BlockInfo, Long> triedNanos = new HashMap<>();
    private final Set<BlockInfo> running = new HashSet<>();
    private final SequencedSet<BlockInfo> lost = new LinkedHashSet<>();
    private long suppliedNanos;
    private boolean archiveSupplies;

    /** {@code peersLack} says whether every peer has answered that it lacks the block. Its result is completed on the importer's thread. */
    ArchiveFetcher(Source archive, Function<BlockInfo, CompletableFuture<Boolean>> peersLack, long nowNanos) {
        this.peersLack = peersLack;
        this.archive = archive;
        suppliedNanos = nowNanos;
    }

    /**
     * Takes the served blocks that are missing, in order of urgency.
     */
    void want(List<BlockInfo> wanted, long now) {
        Set<BlockInfo> missing = new HashSet<>(wanted);
        lost.retainAll(missing);
        List<BlockInfo> supplied = waitingSinceNanos.keySet().stream()
                .filter(block -> !missing.contains(block) && !running.contains(block))
                .toList();
        supplied.forEach(waitingSinceNanos::remove);
        if (wanted.isEmpty()
                || supplied.stream()
                        .anyMatch(block -> block.height() < wanted.getFirst().height() + NEAR_HEIGHTS)) {
            suppliedNanos = now;
        }
        // While peers supply its neighbours, a block is merely queued, and a second download would only add load.
        boolean peersAreSilent = now - suppliedNanos >= PATIENCE.toNanos();
        // Peers are asked from the other end. Racing them for the same blocks would keep them looking silent.
        for (BlockInfo block : wanted.reversed()) {
            long waited = now - waitingSinceNanos.computeIfAbsent(block, _ -> now);
            boolean overdue = archiveSupplies || waited >= PATIENCE.toNanos();
            if (peersAreSilent && overdue && running.size() < AT_ONCE && !running.contains(block)) {
                fetch(block);
            }
        }
    }

    /** Says that peers are sending old blocks, though perhaps none is whole yet. */
    void peersSupply(long now) {
        suppliedNanos = now;
    }

    /** For those of the wanted blocks that a rewind has brought. They begin in the archive, so peers get no head start. */
    void wantAtOnce(List<BlockInfo> wanted, long now) {
        triedNanos.values().removeIf(tried -> now - tried >= RETRY.toNanos());
        for (BlockInfo block : wanted) {
            if (running.size() < AT_ONCE && !running.contains(block) && triedNanos.putIfAbsent(block, now) == null) {
                fetch(block);
            }
        }
    }

    /** Wanted blocks that the peers say they lack, and of which the archive has no sound copy. Only the publisher can supply them. */
    List<BlockInfo> lost() {
        return lost.stream().limit(MOST_LOST).toList();
    }

    @Nullable
    String trouble() {
        return lost.isEmpty()
                ? null
                : "neither a peer nor the archive has block %d, %s, which was served; post it again with head=false"
                        .formatted(lost.getFirst().height(), lost.getFirst().hash());
    }

    private void fetch(BlockInfo block) {
        CompletableFuture<Void> stored = archive.fetch(block);
        if (stored != null) {
            running.add(block);
            stored.whenComplete((_, failure) -> finished(block, failure));
        }
    }

    private void finished(BlockInfo block, @Nullable Throwable failure) {
        running.remove(block);
        waitingSinceNanos.remove(block);
        archiveSupplies = failure == null;
        if (failure instanceof BlockAbsentException) {
            // Peers that have sent nothing may only be busy.
            var _ = peersLack.apply(block).thenApply(isLost -> isLost ? lost.add(block) : lost.remove(block));
        } else if (failure != null) {
            LOG.debug("the archive did not supply block {}: {}", block, failure.toString());
        }
    }
}
