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
    /** Peers that have a third of the parts miss so many in a row once in 650 searches. */
    private static final int IN_A_ROW = 16;

    private static final long PROBE_NANOS = 1_000_000_000;

    private record Streak(int misses, long probedNanos) {}

    private final Map<Index, Streak> streaks = new ConcurrentHashMap<>();
    private final LongSupplier clock;

    PeerMisses(LongSupplier clock) {
        this.clock = clock;
    }

    /** After many misses, this is true for only one search a second. */
    boolean isWorthAsking(Index kind) {
        Streak streak = streaks.get(kind);
        long now = clock.getAsLong();
        return streak == null
                || streak.misses() < IN_A_ROW
                || (now - streak.probedNanos() >= PROBE_NANOS
                        && streaks.replace(kind, streak, new Streak(IN_A_ROW, now)));
    }

    void missed(Index kind) {
        streaks.merge(
                kind,
                new Streak(1, clock.getAsLong()),
                (old, one) -> new Streak(Math.min(IN_A_ROW, old.misses() + 1), one.probedNanos()));
    }

    void forget(Index kind) {
        streaks.remove(kind);
    }
}
