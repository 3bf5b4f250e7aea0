package tipfleet.storage.store;

import org.jspecify.annotations.Nullable;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Gap;

/** A read has reached old heights that a newer index does not cover yet. The reader refuses, since the answer would be short. */
public final class NotIndexedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The highest height of the gap, if the index is {@link Indexes#TOPICS}. That is filled in only on an operator's order, so a retry is no use. */
    public final @Nullable Long topicsLackTo;

    public NotIndexedException(Index kind, Gap gap) {
        super(
                "the catalog has no run of " + kind + " from height " + gap.first() + " to " + gap.last(),
                null,
                false,
                false);
        topicsLackTo = kind.equals(Indexes.TOPICS) ? gap.last() : null;
    }
}
