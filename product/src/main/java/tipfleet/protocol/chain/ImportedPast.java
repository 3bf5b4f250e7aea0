package tipfleet.protocol.chain;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that imports have put below the fleet's own first block. They are no part of the settled log, and their entries have
 * negative numbers.
 *
 * @param firstHeight the lowest of them
 * @param stateFrom as in {@link Finality}, for the starting state at that height
 * @param knownStates their starting states, lowest first. Release 0.7.0 recorded none
 * @param imports those below a running fleet, in the order in which they came. Release 0.7.0 recorded none
 * @param formatThreeBelow the blocks below this height were imported at {@link FeatureLevel#THREE}, and the others before. It is null if all were before
 */
public record ImportedPast(
        long firstHeight,
        long ownFirstHeight,
        long stateFrom,
        List<StartingState> knownStates,
        List<Import> imports,
        @Nullable Long formatThreeBelow) {
    /**
     * Tells one import from another of the same heights, which a restore may have undone.
     *
     * @param fingerprint that of its runs' names, which come from the blocks' content
     */
    public record Import(long firstHeight, long lastHeight, long fingerprint) {}

    /** Every tip carries them. */
    public static final int MAX_STATES = 256;

    /** The JSON of release 0.7.0 has no such lists. */
    public ImportedPast {
        knownStates = List.copyOf(Objects.requireNonNullElse(knownStates, List.of()));
        imports = List.copyOf(Objects.requireNonNullElse(imports, List.of()));
    }

    public ImportedPast(
            long firstHeight,
            long ownFirstHeight,
            long stateFrom,
            List<StartingState> knownStates,
            List<Import> imports) {
        this(firstHeight, ownFirstHeight, stateFrom, knownStates, imports, null);
    }

    public ImportedPast(long firstHeight, long ownFirstHeight, long stateFrom) {
        this(firstHeight, ownFirstHeight, stateFrom, List.of(), List.of());
    }

    /** The blocks from the first of those states on. */
    public static ImportedPast of(List<StartingState> states, long ownFirstHeight) {
        return new ImportedPast(
                states.getFirst().height(), ownFirstHeight, states.getFirst().stateFrom(), states, List.of());
    }

    public ImportedPast madeBy(List<Import> all) {
        return new ImportedPast(firstHeight, ownFirstHeight, stateFrom, knownStates, all, formatThreeBelow);
    }

    public ImportedPast withFormatThreeBelow(@Nullable Long height) {
        return new ImportedPast(firstHeight, ownFirstHeight, stateFrom, knownStates, imports, height);
    }

    public long firstSequence() {
        return firstHeight - ownFirstHeight;
    }

    /** Lowest first, from that of the first block on. */
    public List<StartingState> states() {
        return knownStates.isEmpty() ? List.of(new StartingState(firstHeight, stateFrom, stateFrom == 0)) : knownStates;
    }

    /** Whether it has older blocks than that past, and its imports, and every state that was marked there. */
    public boolean continues(ImportedPast earlier) {
        return firstHeight < earlier.firstHeight
                && imports.containsAll(earlier.imports)
                && earlier.states().stream().allMatch(state -> state.assumed() || knownStates.contains(state));
    }

    /** The one that the balances at that imported height rest on. */
    public StartingState stateAt(long height) {
        return knownStates.reversed().stream()
                .filter(state -> state.height() <= height)
                .findFirst()
                .orElse(new StartingState(firstHeight, stateFrom));
    }
}
