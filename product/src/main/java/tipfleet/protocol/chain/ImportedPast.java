package tipfleet.protocol.chain;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The blocks that imports have put below the fleet's own first block. They are no part of the settled log, and their entries have
 * negative numbers.
 *
 * @param firstHeight the lowest of them
 * @param stateFrom as in {@link Finality}, for the starting state at that height
 * @param knownStates the starting states that these blocks are known to have, lowest first, from level 2 on. The first block counts as
 *     one even if it is not among them, but only until an older import comes
 */
public record ImportedPast(long firstHeight, long ownFirstHeight, long stateFrom, List<StartingState> knownStates) {
    /** Every tip carries them. */
    public static final int MAX_STATES = 256;

    /** The JSON of release 0.7.0 has no such list. */
    public ImportedPast {
        knownStates = List.copyOf(Objects.requireNonNullElse(knownStates, List.of()));
    }

    public ImportedPast(long firstHeight, long ownFirstHeight, long stateFrom) {
        this(firstHeight, ownFirstHeight, stateFrom, List.of());
    }

    /** The blocks from that height on, which may have a known state there. */
    public static ImportedPast of(long firstHeight, long ownFirstHeight, List<StartingState> known) {
        boolean isKnown = !known.isEmpty() && known.getFirst().height() == firstHeight;
        return new ImportedPast(
                firstHeight, ownFirstHeight, isKnown ? known.getFirst().stateFrom() : 0, known);
    }

    public long firstSequence() {
        return firstHeight - ownFirstHeight;
    }

    /** The first block's and the known ones, lowest first. */
    public List<StartingState> states() {
        return Stream.concat(Stream.of(new StartingState(firstHeight, stateFrom)), knownStates.stream())
                .distinct()
                .toList();
    }

    /** The one that the balances at that imported height rest on. */
    public StartingState stateAt(long height) {
        return knownStates.reversed().stream()
                .filter(state -> state.height() <= height)
                .findFirst()
                .orElse(new StartingState(firstHeight, stateFrom));
    }
}
