package tipfleet.protocol.leader;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.Hash;

/**
 * When most coordinator nodes restart, their volumes may have been rolled back without a trace, and a few replicas may
 * have gone on alone in the history that was lost. A witness rules out that the log lacks a block: the feed, through which
 * every block has passed, or so many replicas that the rest are too few to have made a tip.
 *
 * <p>None rules out that a block which the log has as newer than the tip was served. So nothing is served until the tip
 * has reached the newest that could have been.
 */
final class Witnesses {
    /** The feed stores in the background. One that is more events than this behind the last block has an old disk. */
    private static final int FEED_LAG = 8;

    private final int minCopies;
    private final Replay log;
    private boolean lacking = true;
    private long oldestServable;

    Witnesses(Policy policy, Replay log) {
        this.minCopies = policy.minCopies();
        this.log = log;
        oldestServable = log.chain().headOrder();
    }

    boolean areLacking() {
        return lacking;
    }

    /** No tip of a lower order may be served. It only falls, so undoing a drain cannot stop a fleet that serves. */
    long oldestServable() {
        return oldestServable;
    }

    /** The log is known to be whole in another way. */
    void excuse() {
        lacking = false;
        oldestServable = 0;
    }

    /** A feed that does not remember the tip's block has an old disk, since it stored that before the bytes left it. */
    void feedHasSeen(long chainVersion) {
        long lag = chainVersion == 0 ? 0 : FEED_LAG;
        lacking &= chainVersion < Math.max(log.tipOrder(), log.chain().headOrder() - lag);
    }

    /** How many more replicas must speak for them to be a witness. One on an empty disk could have held any block. */
    int missing(int unheard, int blank) {
        return Math.max(0, unheard - Math.max(0, minCopies - 1 - blank));
    }

    /** @param held for each replica that has been heard, the blocks beyond its tip that it has */
    void replicasHaveSpoken(int unheard, int blank, Collection<List<Hash>> held) {
        Chain chain = log.chain();
        if (missing(unheard, blank) > 0 || (!lacking && oldestServable <= chain.tipOrder())) {
            return;
        }
        lacking = false;
        Map<Hash, Integer> holders = new HashMap<>();
        held.forEach(blocks -> blocks.forEach(block -> holders.merge(block, 1, Integer::sum)));
        int enough = Math.max(1, minCopies - unheard - blank);
        long newest = chain.successors().stream()
                .filter(block -> holders.getOrDefault(block.hash(), 0) >= enough)
                .mapToLong(Registered::order)
                .max()
                .orElse(0);
        oldestServable = Math.min(oldestServable, newest);
    }
}
