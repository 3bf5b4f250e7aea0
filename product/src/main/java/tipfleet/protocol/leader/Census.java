package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;

/** Who holds what, in a form whose questions cost the same at any size of fleet. Answers are orders, or 0. */
final class Census {
    private final Policy policy;
    private final Replay log;
    private final Map<Member, Count> counted = new HashMap<>();
    private final Tally serving = new Tally();
    /** The serving and the benched. Counting the benched keeps the fleet from being halved again and again. */
    private final Tally fleet = new Tally();

    private final Tally live = new Tally();
    /** The live and undrained, by the newest block in their stored chains. So a fleet that grows holds nothing back. */
    private final Tally informed = new Tally();

    private int complete;

    private record Count(ReplicaState state, boolean drained, long progress, long informedOf, boolean complete) {}

    Census(Policy policy, Replay log) {
        this.policy = policy;
        this.log = log;
    }

    /** Must follow every change to the member's state or holdings, and every fork. */
    void recount(Member member, long lastFork) {
        if (member.state == ReplicaState.GONE) {
            add(counted.remove(member), -1);
            return;
        }
        boolean isComplete = member.holdings != null && member.holdings.complete();
        long progress = member.progress(lastFork);
        // A block is reported as held only once the stored chain has it.
        Count count =
                new Count(member.state, member.drained, progress, Math.max(progress, member.storedHead), isComplete);
        Count old = counted.put(member, count);
        if (!count.equals(old)) {
            add(old, -1);
            add(count, 1);
        }
    }

    long heldByAny() {
        return live.heldBy(1);
    }

    /** The newest block with enough durable copies, wherever they are. */
    long copied() {
        return live.heldBy(policy.minCopies());
    }

    /** The newest such block that a quorum could tell a later leader of. */
    long durable() {
        return quorum() == 0 ? copied() : Math.min(copied(), informed.heldBy(quorum()));
    }

    /** Whether too few are live for a quorum. */
    boolean mostAreGone() {
        return informed.size() < quorum();
    }

    /**
     * The newest block that could be the tip now. With nobody serving that is any durable one, which lets the holders
     * of a successor carry on when the tip's holders are gone.
     */
    long heldByAllServing() {
        return serving.size() == 0 ? durable() : Math.min(durable(), serving.heldBy(serving.size()));
    }

    /** The newest durable block that at least half the fleet holds. */
    long heldByHalf() {
        return Math.min(durable(), fleet.heldBy(Math.ceilDiv(fleet.size(), 2)));
    }

    /** The newest such block that could be the tip with no more than a small share benched in all. */
    long heldByAllButFew() {
        return Math.min(heldByHalf(), serving.heldBy(fleet.size() - few()));
    }

    long shortGraceNanos() {
        return policy.shortShare() * fleet.size() < 1 ? policy.doubleGraceNanos() : policy.shortGraceNanos();
    }

    /** How many more may be benched after the short grace. */
    int roomOnBench() {
        return few() - (fleet.size() - serving.size());
    }

    boolean mostAreBenched() {
        return 2 * serving.size() < fleet.size();
    }

    /** Whether some live replica has every abandoned block. */
    boolean anyComplete() {
        return complete > 0;
    }

    private int quorum() {
        return policy.quorumOf(log.state().electorate().size());
    }

    private int few() {
        return Math.max(1, (int) (policy.shortShare() * fleet.size()));
    }

    private void add(@Nullable Count count, int change) {
        if (count == null) {
            return;
        }
        live.add(count.progress(), change);
        if (!count.drained()) {
            informed.add(count.informedOf(), change);
        }
        complete += count.complete() ? change : 0;
        if (count.state() != ReplicaState.CATCHING_UP && !count.drained()) {
            fleet.add(count.progress(), change);
        }
        if (count.state() == ReplicaState.SERVING) {
            serving.add(count.progress(), change);
        }
    }
}
