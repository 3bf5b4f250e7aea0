package tipfleet.coordinator.raft;

import java.util.Comparator;

/**
 * Where an entry stands among all generations. The state with the highest position is the newest, whatever its epoch:
 * a history that was given up may have gone further than the one that replaced it.
 */
public record LogPosition(int generation, int term, long index) {
    public static final LogPosition START = new LogPosition(0, 0, 0);

    private static final Comparator<LogPosition> ORDER = Comparator.comparingInt(LogPosition::generation)
            .thenComparingInt(LogPosition::term)
            .thenComparingLong(LogPosition::index);

    /** Below every entry of that generation. */
    static LogPosition seedOf(int generation) {
        return new LogPosition(generation, DurableLog.SEED.term(), DurableLog.SEED.index());
    }

    public boolean isAfter(LogPosition other) {
        return ORDER.compare(this, other) > 0;
    }

    /** Release 0.4.0 had no generations, so its entries count as those of generation 0. */
    boolean predatesGenerations() {
        return generation == 0 && index > 0;
    }

    @Override
    public String toString() {
        return "generation " + generation + ", term " + term + ", entry " + index;
    }
}
