package tipfleet.storage.search;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import tipfleet.storage.index.Index;

/**
 * Remembers the kinds of run that peers keep lacking, because history has outgrown their disks. Asking for those costs a search up to
 * three hops for nothing, and makes it wait for any owner that is silent. Any thread may use it.
 */
final class PeerMisses {
    /** Asking ends at this score. Peers that have a third of the parts miss so many runs in a row once in 650 searches. */
    private static final int MOST = 16;

    /**
     * A run that no owner has may cost many reads of the archive, so one hit clears its score. A base costs one or two, and a miss there
     * costs more than a hit saves. So a miss counts as this many hits, and owners are asked while they have about three parts in four.
     */
    private static final int BASE_MISS = 3;

    private static final long PROBE_NANOS = 1_000_000_000;

    private record Score(int points, long probedNanos) {}

    private final Map<Index, Score> scores = new ConcurrentHashMap<>();
    private final LongSupplier clock;

    PeerMisses(LongSupplier clock) {
        this.clock = clock;
    }

    /** After many misses, this is true for only one search a second. */
    boolean isWorthAsking(Index kind) {
        Score score = scores.get(kind);
        long now = clock.getAsLong();
        return score == null
                || score.points() < MOST
                || (now - score.probedNanos() >= PROBE_NANOS && scores.replace(kind, score, new Score(MOST, now)));
    }

    void missed(Index kind) {
        scores.merge(
                kind,
                new Score(kind.isBase() ? BASE_MISS : 1, clock.getAsLong()),
                (old, miss) -> new Score(Math.min(MOST, old.points() + miss.points()), miss.probedNanos()));
    }

    void hit(Index kind) {
        scores.computeIfPresent(
                kind,
                (_, old) -> kind.isBase() && old.points() > 1 ? new Score(old.points() - 1, old.probedNanos()) : null);
    }
}
