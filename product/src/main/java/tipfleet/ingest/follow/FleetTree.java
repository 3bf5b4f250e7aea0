package tipfleet.ingest.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.reader.NodeHeaders;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The fleet's recent blocks on every branch, and how the node's chain stands to them. */
final class FleetTree {
    /** How many blocks are read ahead of the fleet at once. */
    static final int STRIDE = 16;

    /** The longest branch that the tip can cross in one step, unless it takes more to outgrow the head. */
    static final int WHOLE_BRANCH = PostRules.MAX_STAGED_RUN + 1;

    /** A node that is further below the head, on the head's own branch, does not count as one that can be followed. */
    private static final int MAX_LAG = 6;

    /** Blocks that are further apart are mined on demand, and their spacing says nothing about a node's health. */
    private static final long LONGEST_INTERVAL_SECONDS = 20;

    sealed interface Gap {}

    /** The next blocks to publish, oldest first; none when the node's head is the fleet's, or a little below it. */
    record Missing(List<BlockHeader> blocks) implements Gap {}

    /** The node is well below the head: on its branch, or so low that the recent blocks cannot tell. */
    record NodeFarBehind() implements Gap {}

    /** The node's head is a block that the fleet has abandoned. */
    record Returned() implements Gap {}

    /** The node is on another chain, or forked below the final height. Its block {@code lowest} hangs from nothing. */
    record Unrelated(BlockHeader lowest) implements Gap {}

    private final Map<Hash, BlockHeader> blocks = new HashMap<>();
    private final Set<Hash> headBranch = new HashSet<>();
    private final BlockHeader head;
    private final long lowest;
    private final long highest;

    FleetTree(BlockHeader head, List<BlockHeader> known) {
        this.head = head;
        known.forEach(block -> blocks.put(block.hash(), block));
        for (BlockHeader block = head; block != null; block = blocks.get(block.parent())) {
            headBranch.add(block.hash());
        }
        var heights = known.stream().mapToLong(BlockHeader::height).summaryStatistics();
        lowest = heights.getMin();
        highest = heights.getMax();
    }

    BlockHeader head() {
        return head;
    }

    /** The median, since a first block's time may be anything. */
    static long blockIntervalSeconds(List<BlockHeader> known) {
        var times = known.stream().mapToLong(BlockHeader::time).sorted().toArray();
        var steps = IntStream.range(1, times.length)
                .mapToLong(i -> times[i] - times[i - 1])
                .sorted()
                .toArray();
        return Math.clamp(steps.length == 0 ? 0 : steps[(steps.length - 1) / 2], 1, LONGEST_INTERVAL_SECONDS);
    }

    /** Whether the recent blocks reach down to that height. */
    boolean covers(long height) {
        return height >= lowest;
    }

    Stance stance(BlockHeader nodeHead, Gap gap) {
        return switch (gap) {
            case Missing(List<BlockHeader> next)
            when next.isEmpty() -> nodeHead.hash().equals(head.hash()) ? Stance.HAS_HEAD : Stance.LAGS;
            case Missing(List<BlockHeader> next) ->
                next.getFirst().parent().equals(head.hash()) ? Stance.HAS_HEAD : Stance.ELSEWHERE;
            case NodeFarBehind _ -> Stance.LAGS;
            case Returned _ -> Stance.RETURNED;
            case Unrelated _ -> Stance.ELSEWHERE;
        };
    }

    /** Whether the head's branch has another block at the height of this one. */
    boolean hasRivalOf(BlockHeader block) {
        return covers(block.height()) && block.height() <= head.height() && !headBranch.contains(block.hash());
    }

    /** The tip never steps back along a branch, so it cannot return to such a block. */
    boolean hasChildOf(BlockHeader block) {
        return blocks.values().stream().anyMatch(known -> known.parent().equals(block.hash()));
    }

    /** The height of the newest block that the head's branch shares with a branch that begins with this block. */
    long forkHeight(BlockHeader first) {
        BlockHeader block = blocks.get(first.parent());
        while (block != null && !headBranch.contains(block.hash())) {
            block = blocks.get(block.parent());
        }
        return block == null ? lowest : block.height();
    }

    Gap gapTo(BlockHeader nodeHead, NodeHeaders node) throws InterruptedException {
        if (!covers(nodeHead.height())) {
            return new NodeFarBehind();
        } else if (headBranch.contains(nodeHead.hash())) {
            return nodeHead.height() < head.height() - MAX_LAG ? new NodeFarBehind() : new Missing(List.of());
        } else if (blocks.containsKey(nodeHead.hash())) {
            return new Returned();
        }
        Gap gap = walkDown(highest + STRIDE, nodeHead, node);
        if (gap instanceof Missing(List<BlockHeader> next) && stance(nodeHead, gap) == Stance.ELSEWHERE) {
            // A payment of the old branch may be in any block of the new one, so take as many as the tip can cross.
            long whole = Math.max(next.getFirst().height() + WHOLE_BRANCH - 1, head.height() + 1);
            long top = Math.min(nodeHead.height(), whole);
            return top == next.getLast().height() ? gap : walkDown(top, nodeHead, node);
        }
        return gap;
    }

    /** Goes by parent hash, never by height, so the result is one branch even if the node forks meanwhile. */
    private Gap walkDown(long top, BlockHeader nodeHead, NodeHeaders node) throws InterruptedException {
        BlockHeader block = nodeHead.height() <= top ? nodeHead : node.header(top);
        Deque<BlockHeader> missing = new ArrayDeque<>();
        while (!blocks.containsKey(block.hash())) {
            missing.addFirst(block);
            if (blocks.containsKey(block.parent())) {
                break;
            }
            if (block.height() <= lowest + 1) {
                return new Unrelated(block);
            }
            BlockHeader parent = node.header(block.parent());
            if (parent.height() != block.height() - 1) {
                throw new NodeException("the node gave " + parent + " as the parent of " + block);
            }
            block = parent;
        }
        return new Missing(List.copyOf(missing));
    }
}
