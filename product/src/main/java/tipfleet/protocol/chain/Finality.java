package tipfleet.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's own marks as of one block: the heights that it calls safe and finalized. They are no part of the block's
 * content, and have nothing to do with the fleet's final height. A mark is null until a publisher has given it.
 *
 * @param stateFrom the first height at which every account is known, for a ledger whose starting state is spread over
 *     its first blocks; 0 if none was given. Unlike the others, it may be above the block
 * @param past what had been imported when the block first became the tip. Only a tip has this mark
 */
public record Finality(
        @Nullable Long safe,
        @Nullable Long finalized,
        long stateFrom,
        @Nullable ImportedPast past) {
    public static final Finality NONE = new Finality(null, null);

    public Finality(@Nullable Long safe, @Nullable Long finalized, long stateFrom) {
        this(safe, finalized, stateFrom, null);
    }

    public Finality(@Nullable Long safe, @Nullable Long finalized) {
        this(safe, finalized, 0);
    }

    /** A stored chain that predates the marks has none. */
    static Finality orNone(@Nullable Finality stored) {
        return stored == null ? NONE : stored;
    }

    /** What the last of a line of blocks has, if they were given those marks. */
    public static Finality atEndOf(List<Finality> given) {
        return given.stream().reduce(NONE, (below, own) -> own.inheriting(below));
    }

    /** These marks, with the parent's in place of each that is missing. */
    public Finality inheriting(Finality parent) {
        return new Finality(
                safe == null ? parent.safe : safe,
                finalized == null ? parent.finalized : finalized,
                stateFrom == 0 ? parent.stateFrom : stateFrom);
    }

    /** These marks, but with that height finalized, and so safe, if it is higher. */
    Finality finalizedAtLeast(@Nullable Long height) {
        if (height == null || (finalized != null && finalized >= height)) {
            return this;
        }
        return new Finality(safe == null ? null : Long.valueOf(Math.max(safe, height)), height, stateFrom);
    }

    /** A tip's marks, as of its ancestor at that height. A finalized mark that is given up falls as far as the new branch says. */
    Finality rewoundTo(long height, Finality branch) {
        long floor = finalized != null && finalized > height && branch.finalized != null
                ? Math.min(height, branch.finalized)
                : height;
        return new Finality(atMost(safe, height), atMost(finalized, floor), stateFrom);
    }

    private static @Nullable Long atMost(@Nullable Long mark, long height) {
        return mark == null ? null : Long.valueOf(Math.min(mark, height));
    }

    Finality with(@Nullable ImportedPast imported) {
        return new Finality(safe, finalized, stateFrom, imported);
    }

    /** Whether every account is known as of that height. */
    public boolean hasWholeStateAt(long height) {
        return height
                >= (past != null && height < past.ownFirstHeight()
                        ? past.stateAt(height).stateFrom()
                        : stateFrom);
    }

    /** The height from which no state is incomplete. */
    public long wholeStateFrom() {
        return past == null
                ? stateFrom
                : past.states().stream().mapToLong(StartingState::stateFrom).reduce(stateFrom, Math::max);
    }

    /** Whether no mark is above a block of this height, and the finalized one is not above the safe one. */
    public boolean fits(long height) {
        long limit = safe == null ? height : safe;
        return limit <= height && (finalized == null || finalized <= limit);
    }
}
