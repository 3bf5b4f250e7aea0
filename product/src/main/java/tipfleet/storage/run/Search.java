package tipfleet.storage.run;

import tipfleet.storage.index.Index;
import tipfleet.storage.index.MergeRule;

/**
 * Asks for one key's entries. The answer never changes, so anyone who has the runs may give it.
 *
 * <p>If the index keeps only the {@link MergeRule#NEWEST}, a search finds the entry of the newest run that begins at or below the range's
 * top. That entry may itself be above the top, and then says nothing about it.
 *
 * @param branch the generation of the asker's last rewind, or 0. A peer with another has other blocks at the same heights, and must not answer
 */
public record Search(Index kind, RunKey key, ScanRange range, int branch) {
    public static final int WHOLE_BLOCK = Integer.MAX_VALUE;

    public Search(Index kind, RunKey key, ScanRange range) {
        this(kind, key, range, 0);
    }

    /** Newest first. At the height {@code top}, only entries below {@code beforeIndex} count. */
    public Search(Index kind, RunKey key, long top, int beforeIndex, long bottom, int limit) {
        this(kind, key, new ScanRange(bottom, top, false, beforeIndex, limit));
    }

    public int limit() {
        return range.limit();
    }

    public Search over(ScanRange other) {
        return new Search(kind, key, other, branch);
    }

    public Search on(int otherBranch) {
        return new Search(kind, key, range, otherBranch);
    }
}
