package tipfleet.storage.build;

import java.io.IOException;
import java.util.List;
import tipfleet.storage.run.Part;

/** Where the entries of planned runs come from: a segment's blocks, or narrower runs. */
interface PartSource {
    /** Takes each part as it is finished. */
    @FunctionalInterface
    interface Receiver {
        void accept(PartFiles.Draft draft) throws IOException;
    }

    /** Whether the part can be built from this disk alone. */
    boolean isAtHand(Part part);

    /** Whether this replica takes its turns at the parts. If not, it builds only those that it finds missing when it is to seal them all. */
    default boolean takesTurns() {
        return true;
    }

    /** Whether standing in for another replica costs little beside this one's own build. Then a slow build is no reason to wait longer. */
    default boolean isCheapToStandIn() {
        return false;
    }

    /** How many parts are worth building in one go. */
    int batchSize();

    /** Builds parts, in the order given. */
    void build(List<Part> parts, Receiver receiver) throws IOException;

    /** About how long {@link #archiveTargets} may take. */
    default long archivingNanos() {
        return 0;
    }

    /** Makes sure that the archive has whatever the runs point into. Only the replica that seals them calls it, on any thread. */
    default void archiveTargets() throws IOException {}

    /** Looks for them all once more, just before the runs are sealed, and uploads any that the archive has lost. */
    default void confirmTargets() throws IOException {}
}
