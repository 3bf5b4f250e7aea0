package tipfleet.protocol.leader;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;

/**
 * Notices that the block which the tip needs next has stopped spreading, as when most replicas cannot reach its feed. For a while, every
 * block that most lack is then wanted at the other feeds too. Blocks that merely wait behind others are not, or each backlog would be copied.
 */
final class StrandedBlocks {
    /** Twice what a full-size block takes to reach the first replica. */
    private static final long PATIENCE = 1_500 * Timing.MILLISECOND;

    private static final long SUSPICION = 30 * Timing.SECOND;

    private @Nullable BlockInfo awaited;
    private long awaitedHolders;
    private long awaitedSince;
    private long suspectedUntil = Timing.LONG_AGO;

    /** Those of the unserved blocks, which come parents first, that should not rely on the feeds that have them. */
    List<BlockInfo> among(List<BlockInfo> unserved, Collection<Member> replicas, long now) {
        long live = replicas.stream()
                .filter(replica -> replica.state != ReplicaState.GONE)
                .count();
        Predicate<BlockInfo> isScarce = block -> 2 * holders(block, replicas) < Math.max(1, live);
        BlockInfo next = unserved.stream().findFirst().filter(isScarce).orElse(null);
        long holders = next == null ? 0 : holders(next, replicas);
        if (next == null || !next.equals(awaited) || holders > awaitedHolders) {
            awaited = next;
            awaitedHolders = holders;
            awaitedSince = now;
        } else if (now - awaitedSince >= (holders == 0 ? PATIENCE : 2 * PATIENCE)) {
            suspectedUntil = now + SUSPICION;
        }
        return now < suspectedUntil ? unserved.stream().filter(isScarce).toList() : List.of();
    }

    private static long holders(BlockInfo block, Collection<Member> replicas) {
        return replicas.stream()
                .filter(replica -> replica.hasUnserved(block.digest()))
                .count();
    }
}
