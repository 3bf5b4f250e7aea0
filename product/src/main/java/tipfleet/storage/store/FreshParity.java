package tipfleet.storage.store;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.parity.ProtectedBlocks;

/**
 * Spares most replicas from reading an abandoned block back before they delete it. Parity is written only when all of its blocks have just
 * been read back. So if this process saw a block without parity a moment ago, and now sees it with parity, the archive's copy was sound
 * in between. Older parity proves nothing, since both objects may have been damaged since. One thread owns it.
 */
final class FreshParity {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int PATIENCES_BETWEEN_LOOKS = 6;

    /** A minute between looks, and two for a seal on a busy fleet. */
    private static final int PATIENCES_WHILE_FRESH = 18;

    /** So many replicas read each block back all the same, and mend whatever has happened since the seal. */
    private static final int READERS = 2;

    private final ObjectStore store;
    private final ArchivedBlocks archive;
    private final ProtectedBlocks protection;
    private final HistoryTiming timing;

    /** When the last look began that found the block without parity. */
    private final Map<BlockInfo, Long> bareNanos = new HashMap<>();

    private List<BlockInfo> lookedFor = List.of();
    private long lookedNanos;

    FreshParity(ObjectStore store, HistoryTiming timing) {
        this.store = store;
        archive = new ArchivedBlocks(store);
        protection = new ProtectedBlocks(store);
        this.timing = timing;
    }

    /** Notes now and then which of the window's abandoned blocks have no parity yet. */
    void watch(List<BlockInfo> abandoned) throws IOException {
        bareNanos.values().removeIf(nanos -> isOlder(nanos, PATIENCES_WHILE_FRESH));
        if (lookedFor.containsAll(abandoned) && !isOlder(lookedNanos, PATIENCES_BETWEEN_LOOKS)) {
            return;
        }
        lookedFor = abandoned;
        lookedNanos = timing.clock().getAsLong();
        try {
            protection.provedWithoutParity(abandoned).forEach(block -> bareNanos.put(block, lookedNanos));
        } catch (ArchiveAwayException e) {
            // That only costs a read-back later, and sealing reports an archive that is away.
        }
    }

    /** Whether this replica may delete the block's file without reading the archive's copy. */
    boolean vouchesFor(BlockInfo block, Duties duties) throws IOException {
        Long since = bareNanos.get(block);
        return since != null
                && duties.isActive()
                && duties.turn(block.height()) >= READERS
                && !protection.withParity(List.of(block)).isEmpty()
                && ReadBack.isSound(store, TIMEOUT, () -> archive.has(block, TIMEOUT))
                && !isOlder(since, PATIENCES_WHILE_FRESH);
    }

    private boolean isOlder(long nanos, int patiences) {
        return timing.clock().getAsLong() - nanos
                >= patiences * timing.patience().toNanos();
    }
}
