package tipfleet.bulk;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.StartingState;
import tipfleet.runtime.os.SetupException;

/** The starting states that the marks of an import's blocks describe, as those are read in order. */
final class StartingStates {
    private final List<StartingState> states = new ArrayList<>();

    private boolean isFirstMarked;

    StartingStates(long firstHeight) {
        states.add(new StartingState(firstHeight, 0));
    }

    /** Returns whether that block's marks say anything new. */
    boolean take(LoadedInput.Entry entry) {
        long height = entry.block().height();
        StartingState before = last();
        isFirstMarked |= entry.stateBegins() && height == states.getFirst().height();
        if (entry.stateBegins() && height > before.height()) {
            states.add(new StartingState(height, entry.stateFrom()));
            requireFew(states);
        } else if (entry.stateFrom() > before.stateFrom()) {
            states.set(states.size() - 1, new StartingState(before.height(), entry.stateFrom()));
        }
        return !last().equals(before);
    }

    StartingState last() {
        return states.getLast();
    }

    /** A first block with no mark may be any block of a chain that was split into files. */
    List<StartingState> known() {
        return List.copyOf(states.subList(isFirstMarked || states.getFirst().stateFrom() != 0 ? 0 : 1, states.size()));
    }

    static void requireFew(List<StartingState> states) {
        if (states.size() > ImportedPast.MAX_STATES) {
            throw new SetupException("a ledger may have at most " + ImportedPast.MAX_STATES
                    + " starting states, and each import brings one");
        }
    }
}
