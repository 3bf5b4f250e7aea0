package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;

/**
 * The ledger's own marks as of one block: the heights that it calls safe and finalized. They are no part of the block's
 * content, and have nothing to do with the fleet's final height. A mark is null until a publisher has given it.
 */
public record Finality(@Nullable Long safe, @Nullable Long finalized) {
    public static final Finality NONE = new Finality(null, null);

    /** A stored chain that predates the marks has none. */
    static Finality orNone(@Nullable Finality stored) {
        return stored == null ? NONE : stored;
    }

    /** These marks, with the parent's in place of each that is missing. */
    Finality inheriting(Finality parent) {
        return new Finality(safe == null ? parent.safe : safe, finalized == null ? parent.finalized : finalized);
    }

    /** Whether no mark is above a block of this height, and the finalized one is not above the safe one. */
    public boolean fits(long height) {
        long limit = safe == null ? height : safe;
        return limit <= height && (finalized == null || finalized <= limit);
    }
}
