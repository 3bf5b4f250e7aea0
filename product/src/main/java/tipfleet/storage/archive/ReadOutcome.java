package tipfleet.storage.archive;

import java.util.Optional;

/** How one attempt at a {@link RangeRead} has ended. */
sealed interface ReadOutcome {
    /** Empty if the store has no such object. */
    record Answered(Optional<byte[]> bytes) implements ReadOutcome {}

    record Failed(ArchiveAwayException failure, Setback setback) implements ReadOutcome {}
}
