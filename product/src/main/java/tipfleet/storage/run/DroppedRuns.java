package tipfleet.storage.run;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's tombstone for the runs that a rewind could not {@linkplain tipfleet.storage.index.Index#canTruncate truncate}. Without it, a
 * join with an older catalog would bring back those runs' inputs, which may have been deleted since.
 *
 * @param generation the one that began with the rewind
 * @param fromHeight where the dropped runs began
 * @param toHeight where the rewind cut the chain
 */
public record DroppedRuns(int generation, long fromHeight, long toHeight) {
    private static final Comparator<@Nullable DroppedRuns> LEAST_INFORMED_FIRST = Comparator.nullsFirst(
            Comparator.comparingInt(DroppedRuns::generation).thenComparingLong(each -> -each.fromHeight));

    static @Nullable DroppedRuns join(@Nullable DroppedRuns one, @Nullable DroppedRuns other) {
        return LEAST_INFORMED_FIRST.compare(one, other) >= 0 ? one : other;
    }

    /** Whether it overrules such a run of a catalog that has another tombstone. One that missed the rewind may have missed deeper ones. */
    boolean overrules(SortedRun run, @Nullable DroppedRuns known) {
        return known == null
                || known.generation < generation
                || (known.generation == generation
                        && known.fromHeight > fromHeight
                        && run.first() >= fromHeight
                        && run.last() <= toHeight);
    }
}
