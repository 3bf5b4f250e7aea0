package tipfleet.serving.importing;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Sources;

/**
 * Asks the archive before the peers while a replica is far behind, since those have queries to answer. They get the blocks that it fails to
 * supply, and all blocks while it is slow. Replicas that return together feed each other instead, since all their downloads would slow the
 * archive for the queries too. The importer's thread owns it.
 */
final class ArchiveFirst {
    private static final long MOST_BYTES_FROM_PEERS = 100_000_000;
    private static final int AT_ONCE = 4;

    /** A download is slow below 5 MB/s. Four such would barely gain on a ledger that grows by 12.5 MB/s. */
    private static final long MOST_NANOS_A_BYTE = 200;

    /** A small block's time is all round trips, so it says nothing of the rate. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    private static final Duration PAUSE_WHEN_SLOW = Duration.ofSeconds(30);

    /** After a pause or a partition, the chain comes before the sources that say who else is returning. */
    private static final Duration WAIT_FOR_SOURCES = Duration.ofSeconds(1);

    private final ArchiveFetcher.Source archive;
    private final LongSupplier clock;
    private final Set<BlockInfo> asked = new HashSet<>();
    private final Map<BlockInfo, Long> dueNanos = new HashMap<>();
    private long pausedUntilNanos;
    private boolean farBehind;
    private boolean keptUp;
    private long sourcesDueNanos;
    private boolean amongFellows;

    ArchiveFirst(ArchiveFetcher.Source archive, LongSupplier clock) {
        this.archive = archive;
        this.clock = clock;
        pausedUntilNanos = clock.getAsLong();
        sourcesDueNanos = pausedUntilNanos;
    }

    void sourcesChanged(Sources sources) {
        amongFellows = sources.areReturning();
        sourcesDueNanos = clock.getAsLong();
    }

    /** Takes the old blocks that are missing. */
    void want(List<BlockInfo> old) {
        asked.retainAll(old);
        farBehind = old.stream().mapToLong(BlockInfo::sizeBytes).sum() > MOST_BYTES_FROM_PEERS;
        if (farBehind && keptUp) {
            sourcesDueNanos = clock.getAsLong() + WAIT_FOR_SOURCES.toNanos();
        }
        keptUp = old.isEmpty();
    }

    /** Whether this block is left to the archive for now. Starts its download if its turn has come. */
    boolean takes(BlockInfo block) {
        pauseIfSlow();
        if (clock.getAsLong() - pausedUntilNanos < 0) {
            return false;
        } else if (dueNanos.containsKey(block)) {
            return true;
        }
        return farBehind
                && !amongFellows
                && !asked.contains(block)
                && (clock.getAsLong() - sourcesDueNanos < 0 || dueNanos.size() >= AT_ONCE || start(block));
    }

    private boolean start(BlockInfo block) {
        CompletableFuture<Void> stored = archive.fetch(block);
        if (stored == null) {
            return false;
        }
        asked.add(block);
        long patienceNanos = Math.max(LEAST_PATIENCE.toNanos(), block.sizeBytes() * MOST_NANOS_A_BYTE);
        dueNanos.put(block, clock.getAsLong() + patienceNanos);
        stored.whenComplete((_, _) -> {
            pauseIfSlow();
            dueNanos.remove(block);
        });
        return true;
    }

    private void pauseIfSlow() {
        long now = clock.getAsLong();
        if (dueNanos.values().stream().anyMatch(due -> now - due > 0)) {
            pausedUntilNanos = now + PAUSE_WHEN_SLOW.toNanos();
        }
    }
}
