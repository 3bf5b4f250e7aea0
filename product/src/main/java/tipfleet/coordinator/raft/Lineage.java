package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Optional;

/**
 * What a state remembers of the generations that it has run in.
 *
 * @param ends how far it has come in each, oldest first. It has at least the last, or generation 0
 * @param outgrown there have been so many that it has forgotten earlier ones. Release 0.5.0 forgets them all, and gives false
 * @param lastServed the last tip that it has started, or generation 0
 */
public record Lineage(List<Point> ends, boolean outgrown, Point lastServed) {
    /** A tip of one generation. */
    public record Point(int generation, long epoch) {
        public static final Point NONE = new Point(0, 0);
    }

    Optional<Point> endIn(int generation) {
        return ends.stream().filter(end -> end.generation == generation).findFirst();
    }

    /** Its last tip, as the generation that chose it named it. Later ones have only taken it over. */
    Point lastChosen() {
        return ends.stream()
                .filter(end -> end.epoch == ends.getLast().epoch)
                .findFirst()
                .orElseThrow();
    }

    /** Whether it is known to have come so far in that generation. */
    boolean has(Point tip) {
        return endIn(tip.generation).filter(end -> end.epoch >= tip.epoch).isPresent();
    }

    /** Whether it has not come so far in that generation, or has not run in it. */
    boolean lacks(Point tip) {
        return tip.generation > 0
                && endIn(tip.generation)
                        .map(end -> end.epoch < tip.epoch)
                        .orElse(ends.getFirst().generation < tip.generation);
    }

    /** The same, or it has forgotten whether it did. */
    boolean mayLack(Point tip) {
        return lacks(tip)
                || (outgrown && tip.generation > 0 && endIn(tip.generation).isEmpty());
    }
}
