package tipfleet.coordinator.node;

import java.io.IOException;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.LogPages;

/** Writes the pages of the settled log that each record completes. Safe for any thread. */
final class LogPager {
    /** A later leader's chain may be of another history, so each writes again all the pages that it remembers. */
    private record Paged(int generation, int term, long count) {}

    private final ObjectStore archive;
    private volatile Paged paged = new Paged(0, 0, 0);

    LogPager(ObjectStore archive) {
        this.archive = archive;
    }

    /** The record must be in the archive, so that no page there has an entry which a later seed could lack. */
    void writePagesOf(LogPosition at, Chain chain) throws IOException {
        Paged before = paged;
        long done = before.generation() == at.generation() && before.term() == at.term() ? before.count() : 0;
        new LogPages(archive, chain)
                .write(chain.recentSettled().stream()
                        .filter(entry -> entry.sequence() >= done)
                        .toList());
        paged = new Paged(at.generation(), at.term(), LogPage.start(chain.settledCount()));
    }
}
