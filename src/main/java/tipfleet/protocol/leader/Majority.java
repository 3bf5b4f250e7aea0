package tipfleet.protocol.leader;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tipfleet.protocol.log.ReplicatedState;

/**
 * The coordinator's volumes and the feed's can be rolled back together, and then agree. But a {@link Policy#quorumOf
 * quorum} of the replicas stored word of each tip. So after most coordinator nodes have restarted, the leader waits
 * until the replicas that it has not heard are too few to have been one.
 */
final class Majority {
    private final Set<String> known = new HashSet<>();
    private final Set<String> unheard = new TreeSet<>();
    private final int quorum;

    /** Those that the operator counts and the log does not. */
    private int unnamed;

    private int blank;

    Majority(Policy policy, ReplicatedState state) {
        known.addAll(state.electorate());
        unheard.addAll(known);
        unnamed = Math.max(0, policy.fleetSize() - known.size());
        quorum = Math.max(policy.minCopies(), policy.quorumOf(known.size() + unnamed));
        if (policy.minShare() == 0 || state.chain().version() == 0) {
            excuse();
        }
    }

    /** @param isBlank it is on an empty disk, and so could have been in any quorum */
    void accountFor(String replica, boolean isBlank) {
        boolean wasUnnamed = known.add(replica) && unnamed > 0;
        unnamed -= wasUnnamed ? 1 : 0;
        blank += (unheard.remove(replica) || wasUnnamed) && isBlank ? 1 : 0;
    }

    /** The log is known to be whole in another way. */
    void excuse() {
        unheard.clear();
        unnamed = 0;
    }

    /** How many more replicas must be heard or drained. It never rises. */
    int missing() {
        int absent = unheard.size() + unnamed;
        return Math.clamp(absent + blank - (quorum - 1), 0, absent);
    }

    List<String> absent() {
        return List.copyOf(unheard);
    }
}
