package tipfleet.storage.run;

import java.io.IOException;
import java.util.Objects;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;

/**
 * Hides what a rewind has taken from a run. Every search and merge reads a truncated run through it, so nothing else need know of the
 * abandoned entries, and the next merge drops them for good.
 *
 * <ul>
 *   <li>An entry above the run's last height is left out.
 *   <li>If it was its key's only one, under {@link MergeRule#NEWEST}, it has displaced an older one. It becomes an entry with no value,
 *       which sends the reader to the index that keeps them all.
 *   <li>A base's bitmap keeps its lower heights.
 *   <li>A block record goes by its place in the log, since an abandoned block's is filed under its segment's first height.
 * </ul>
 */
final class TruncatedCursor extends RunCursor {
    private final RunCursor stored;
    private final SortedRun run;
    private final long settledCount;

    private TruncatedCursor(RunCursor stored, SortedRun run, long settledCount) {
        this.stored = stored;
        this.run = run;
        this.settledCount = settledCount;
    }

    /** The run's entries, among those that its file has. */
    static RunCursor of(SortedRun run, RunCursor stored) {
        return run.truncation() == null
                ? stored
                : new TruncatedCursor(stored, run, run.truncation().settledCount());
    }

    @Override
    boolean next() throws IOException {
        while (stored.next()) {
            copyFrom(stored);
            if (height <= run.last()) {
                if (!isLaterRecord()) {
                    return true;
                }
            } else if (isBitmap()) {
                becomeBitmap(HeightBitmap.of(this).upTo(run.last()), key(run.kind()));
                return true;
            } else if (run.kind().mergeRule() == MergeRule.NEWEST) {
                height = run.last();
                valueLength = 0;
                return true;
            }
        }
        return false;
    }

    private boolean isLaterRecord() {
        return run.kind().source().equals(Indexes.BLOCKS)
                && !isBitmap()
                && Objects.requireNonNull(SettledRecord.decode(copy().value().array()))
                                .sequence()
                        >= settledCount;
    }
}
