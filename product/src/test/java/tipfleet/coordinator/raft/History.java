package tipfleet.coordinator.raft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Everything that any member has applied, and the first broken rule. MicroRaft would swallow a thrown one. */
final class History {
    final List<Long> commands = new ArrayList<>();
    final Set<Integer> termsLed = new HashSet<>();
    long roundsConfirmed;
    String violation;
    private long lastCommand;

    long newCommand() {
        return ++lastCommand;
    }

    void require(boolean holds, String rule) {
        if (!holds && violation == null) {
            violation = rule;
        }
    }

    void applied(int place, long command) {
        if (place == commands.size()) {
            commands.add(command);
        }
        require(place < commands.size() && commands.get(place) == command, "a committed command was replaced");
    }
}
