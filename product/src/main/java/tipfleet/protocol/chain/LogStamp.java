package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;

/**
 * Names the history of a stored object: the first {@code settledCount} entries of the settled log, as that generation had them. A
 * backup that takes the archive's place may be of a history that a restore has ended, and even its last entry may equal the fleet's.
 *
 * <pre>
 *   generation 1   0 - 1 - 2 - 3 - 4 - 5        to generation 7, (1, 4) and (7, 6) are its own, and (1, 5) is lost
 *                               \
 *   generation 7                 4'- 5'- 6'
 * </pre>
 */
public record LogStamp(int generation, long settledCount) {
    /** Release 0.5.0 names no generation. Its replicas may outlast a founding, so only a restore tells against what they wrote. */
    public static final int UNNAMED = -1;

    /** For entries that the chain has settled. It names the earliest generation that it can, which most other chains know too. */
    public static LogStamp of(Chain chain, long settledCount) {
        int generation = chain.lineage().reversed().stream()
                .takeWhile(start -> start.settledCount() >= settledCount)
                .mapToInt(GenerationStart::parent)
                .reduce((_, earlier) -> earlier)
                .orElse(Terms.generation(chain.version()));
        return new LogStamp(generation, settledCount);
    }

    /** Whether a reader with that chain may use the object. It cannot judge a later generation's. One with no chain takes any. */
    public boolean isOf(Chain chain) {
        return chain.version() == 0 || (generation <= Terms.generation(chain.version()) && !isLostTo(chain));
    }

    /** Whether the chain has gone on without these entries, or without the generation that had them. */
    public boolean isLostTo(Chain chain) {
        return chain.lineage().stream().anyMatch(this::isLeftAt);
    }

    /** The stamp of what the chain's rewinds have left of these entries. It is this one if none has cut them, or they were lost otherwise. */
    public LogStamp keptBy(Chain chain) {
        RewindPoint rewind = cutBy(chain);
        return rewind == null ? this : new LogStamp(generation, rewind.settledCount());
    }

    /** The deepest rewind that has cut these entries short. Null if there is none, or the chain has also lost some in another way. */
    public @Nullable RewindPoint cutBy(Chain chain) {
        RewindPoint deepest = null;
        LogStamp kept = this;
        for (GenerationStart start : chain.lineage()) {
            if (kept.isLeftAt(start)) {
                Rewound rewind = start.rewound();
                if (rewind == null
                        || generation > start.parent()
                        || rewind.base().sequence() >= start.settledCount()) {
                    return null;
                }
                deepest = new RewindPoint(start.generation(), rewind.base(), rewind.logHash());
                kept = new LogStamp(generation, start.settledCount());
            }
        }
        return deepest;
    }

    /** The generation of the chain's last rewind before this stamp was made, or 0. */
    public int branch(Chain chain) {
        return chain.lineage().stream()
                .filter(start -> start.rewound() != null && start.generation() <= generation)
                .mapToInt(GenerationStart::generation)
                .reduce(0, Math::max);
    }

    /** Generations' numbers rise along a lineage, so one between a start's parent and its own is not on it. */
    private boolean isLeftAt(GenerationStart start) {
        boolean beyond = settledCount > start.settledCount();
        return generation == UNNAMED
                ? beyond && (start.restore() != 0 || start.rewound() != null)
                : generation < start.generation() && (beyond || generation > start.parent());
    }
}
