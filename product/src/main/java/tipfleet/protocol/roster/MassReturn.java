package tipfleet.protocol.roster;

import java.util.List;
import tipfleet.protocol.ReplicaState;

/**
 * Notices that a replica is joining a serving fleet together with many others, as when its zone returns. A whole fleet that starts has no
 * queries to spare, so that does not count. Pure; one thread owns it.
 */
public final class MassReturn {
    /** A quarter of the fleet is many, and so is a quarter that serves. */
    private static final int ONE_IN = 4;

    private static final int FEWEST = 4;

    private final String self;
    private boolean isOut;
    private boolean foundOthersServing;

    public MassReturn(String self) {
        this.self = self;
    }

    /** Takes each new roster's replicas, and says whether this replica is now one of many that return. */
    public boolean isUnderWay(List<RosterEntry> replicas) {
        List<String> out = replicas.stream()
                .filter(entry -> entry.state() != ReplicaState.SERVING)
                .map(RosterEntry::id)
                .toList();
        boolean wasOut = isOut;
        isOut = out.contains(self);
        if (isOut && !wasOut) {
            foundOthersServing = ONE_IN * (replicas.size() - out.size()) >= replicas.size();
        }
        return isOut && foundOthersServing && out.size() >= FEWEST && ONE_IN * out.size() >= replicas.size();
    }
}
