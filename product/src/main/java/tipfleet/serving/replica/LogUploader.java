package tipfleet.serving.replica;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.history.LogPages;
import tipfleet.storage.history.TaskStep;
import tipfleet.storage.store.BlockStore;

/**
 * Gives the archive the pages that only replicas have: those of the entries that a coordinator of an earlier release forgot before they
 * were sealed. It looks once after each start. One thread owns it.
 */
final class LogUploader {
    private static final int ENTRIES_AT_ONCE = 16 * LogPage.ENTRIES;

    private final BlockStore store;
    private final LogPages pages;
    private final Supplier<@Nullable Chain> provedBy;
    private long next;

    LogUploader(BlockStore store, ObjectStore archive, Supplier<@Nullable Chain> provedBy) {
        this.store = store;
        this.provedBy = provedBy;
        pages = new LogPages(archive);
    }

    TaskStep step() throws IOException {
        Chain chain = provedBy.get();
        long forgotten = chain == null ? 0 : LogPage.firstRemembered(chain);
        next = next >= forgotten ? next : Math.max(next, store.inventory().sealedCount());
        if (next >= forgotten) {
            return TaskStep.IDLE;
        }
        long end = Math.min(LogPage.start(forgotten - 1) + LogPage.ENTRIES, LogPage.start(next) + ENTRIES_AT_ONCE);
        List<Settled> entries = store.settled(next, (int) (end - next));
        pages.supply(entries);
        long reached = LogPage.start(next + entries.size());
        TaskStep step = reached > next ? TaskStep.WORKED : TaskStep.IDLE;
        next = Math.max(next, reached);
        return step;
    }
}
