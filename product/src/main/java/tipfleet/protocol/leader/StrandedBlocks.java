package tipfleet.protocol.leader;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;

/**
 * Notices that no replica gets the block that the tip needs next, as when they cannot reach its feed. For a while, every block that no
 * replica has is then wanted at the other feeds too. Blocks that merely wait behind others are not, or each backlog would be copied.
 */
final class StrandedBlocks {
    /** Twice what a full-size block takes to reach the first replica. */
    private static final long PATIENCE = 1_500 * Timing.MILLISECOND;

    private static final long SUSPICION = 30 * Timing.SECOND;

    private @Nullable BlockInfo awaited;
    private long awaitedSince;
    private long suspectedUntil = Timing.LONG_AGO;

    /** Those of the unserved blocks, which come parents first, that should not rely on the feeds that have them. */
    List<BlockInfo> among(List<BlockInfo> unserved, Collection<Member> replicas, long now) {
        Predicate<BlockInfo> isNowhere =
                block -> replicas.stream().noneMatch(replica -> replica.hasUnserved(block.digest()));
        BlockInfo next = unserved.stream().findFirst().filter(isNowhere).orElse(null);
        if (next == null || !next.equals(awaited)) {
            awaited = next;
            awaitedSince = now;
        } else if (now - awaitedSince >= PATIENCE) {
            suspectedUntil = now + SUSPICION;
        }
        return now < suspectedUntil ? unserved.stream().filter(isNowhere).toList() : List.of();
    }
}
