package tipfleet.serving.importing;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.store.BlockStore;

/** Has the store make room for a needed block through the archive, which the importer must not wait for. The importer's thread owns it. */
final class RoomMaker {
    /** After a failure it rests so long. A try that takes so long is reported. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final BlockStore store;
    private final ImportThreads threads;
    private final LongSupplier clock;
    private boolean busy;
    private long dueNanos;
    private @Nullable String trouble;

    RoomMaker(BlockStore store, ImportThreads threads, LongSupplier clock) {
        this.store = store;
        this.threads = threads;
        this.clock = clock;
        dueNanos = clock.getAsLong();
    }

    /** Names the most urgent block that has no room. It keeps none: the next plan takes it, for whichever block is then first. */
    void refused(BlockInfo block, DiskFullException refusal) {
        if (clock.getAsLong() - dueNanos < 0) {
            return;
        } else if (busy) {
            trouble = Fetcher.describe(block, refusal);
            return;
        }
        busy = true;
        dueNanos = clock.getAsLong() + PAUSE.toNanos();
        threads.withArchive(() -> store.stage(block, Eviction.ANY).close()).whenComplete((_, failure) -> {
            busy = false;
            dueNanos = clock.getAsLong() + (failure == null ? 0 : PAUSE.toNanos());
            trouble = failure == null ? null : Fetcher.describe(block, failure);
        });
    }

    /** Says that every needed block has its room. */
    void satisfied() {
        trouble = null;
    }

    @Nullable
    String trouble() {
        return trouble;
    }
}
