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
    private final Policy policy;
    private final Set<String> known;
    private final Set<String> unheard;

    /** Those that the operator counts and the log does not. Each may have joined the electorate, or not. */
    private int unnamed;

    private int blank;

    /** The electorate, if all of the unnamed that have not spoken for themselves had joined it and been in the quorum. */
    private int electorate;

    Majority(Policy policy, ReplicatedState state) {
        this.policy = policy;
        known = new HashSet<>(state.electorate());
        unheard = new TreeSet<>(known);
        unnamed = Math.max(0, policy.fleetSize() - known.size());
        electorate = known.size() + unnamed;
        if (policy.minShare() == 0 || state.chain().version() == 0) {
            excuse();
        }
    }

    /** @param isBlank it is on an empty disk, and so could have been in any quorum */
    void accountFor(String replica, boolean isBlank) {
        boolean wasUnnamed = known.add(replica) && unnamed > 0;
        unnamed -= wasUnnamed ? 1 : 0;
        electorate -= wasUnnamed && !isBlank ? 1 : 0;
        blank += (unheard.remove(replica) || wasUnnamed) && isBlank ? 1 : 0;
    }

    /** The log is known to be whole in another way. */
    void excuse() {
        unheard.clear();
        unnamed = 0;
    }

    /** At least how many more replicas must be heard or drained. It never rises. */
    int missing() {
        int absent = unheard.size() + unnamed;
        int quorum = Math.max(policy.minCopies(), policy.quorumOf(electorate));
        return Math.clamp(absent + blank - (quorum - 1), 0, absent);
    }

    List<String> absent() {
        return List.copyOf(unheard);
    }
}
