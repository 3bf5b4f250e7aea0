package tipfleet.ingest.feed;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** The blocks that a rewind needs and the archive lacks. The leader passes them on, since another feed may have one. Safe for any thread. */
final class SoughtBlocks {
    /** Two heartbeats, a round of the other feed, and its upload. */
    private static final long SEARCH = 3 * Timing.SECOND;

    /** A publisher that still wants its branch has asked again by then. */
    private static final long FORGOTTEN = 60 * Timing.SECOND;

    private static final int MOST_NAMED = 256;

    private record Search(long beganNanos, long askedNanos) {}

    private final Map<Hash, Search> searches = new LinkedHashMap<>();

    /** Returns whether it is too soon to give that block up. */
    synchronized boolean seek(Hash block) {
        long now = System.nanoTime();
        Search search = searches.merge(block, new Search(now, now), (first, _) -> new Search(first.beganNanos(), now));
        return now - search.beganNanos() < SEARCH;
    }

    synchronized void found(Hash block) {
        searches.remove(block);
    }

    synchronized List<Hash> list() {
        searches.values().removeIf(search -> System.nanoTime() - search.askedNanos() > FORGOTTEN);
        return searches.keySet().stream().limit(MOST_NAMED).toList();
    }
}
