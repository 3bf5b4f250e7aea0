package tipfleet.ingest.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The fleet's recent blocks on every branch, and how the node's chain stands to them. */
final class FleetTree {
    /** How many blocks are read ahead of the fleet at once. */
    static final int STRIDE = 16;

    /**
     * A fork abandons at most about this many blocks, so a node that is lower still is more likely stuck on a dead
     * branch than leading a new one. If it does lead one, it is followed once the branch has grown.
     */
    static final int MAX_STEP_DOWN = 6;

    /** Blocks that are further apart are mined on demand, and their spacing says nothing about a node's health. */
    private static final long LONGEST_INTERVAL_SECONDS = 20;

    /** The node's chain. */
    interface Headers {
        BlockHeader header(long height) throws InterruptedException;

        BlockHeader header(Hash hash) throws InterruptedException;
    }

    sealed interface Gap {}

    /** The next blocks to publish, oldest first; none when the fleet knows the node's head. */
    record Missing(List<BlockHeader> blocks) implements Gap {}

    record NodeFarBehind() implements Gap {}

    /** The node is on another chain, or forked below the final height. Its block {@code lowest} hangs from nothing. */
    record Unrelated(BlockHeader lowest) implements Gap {}

    private final Set<Hash> blocks = new HashSet<>();
    private final BlockHeader head;
    private final long lowest;
    private final long highest;
    private final long blockIntervalSeconds;

    FleetTree(BlockHeader head, List<BlockHeader> known) {
        this.head = head;
        known.forEach(block -> blocks.add(block.hash()));
        var heights = known.stream().mapToLong(BlockHeader::height).summaryStatistics();
        lowest = heights.getMin();
        highest = heights.getMax();
        var times = known.stream().mapToLong(BlockHeader::time).sorted().toArray();
        var steps = IntStream.range(1, times.length)
                .mapToLong(i -> times[i] - times[i - 1])
                .sorted()
                .toArray();
        blockIntervalSeconds =
                Math.clamp(steps.length == 0 ? 0 : steps[(steps.length - 1) / 2], 1, LONGEST_INTERVAL_SECONDS);
    }

    BlockHeader head() {
        return head;
    }

    /** The median, since a first block's time may be anything. */
    long blockIntervalSeconds() {
        return blockIntervalSeconds;
    }

    /** Walks down by parent hash, never by height, so the result is one branch even if the node forks meanwhile. */
    Gap gapTo(BlockHeader nodeHead, Headers node) throws InterruptedException {
        if (nodeHead.height() < head.height() - MAX_STEP_DOWN) {
            return new NodeFarBehind();
        }
        BlockHeader block = nodeHead.height() <= highest + STRIDE ? nodeHead : node.header(highest + STRIDE);
        Deque<BlockHeader> missing = new ArrayDeque<>();
        while (!blocks.contains(block.hash())) {
            missing.addFirst(block);
            if (blocks.contains(block.parent())) {
                break;
            }
            if (block.height() <= lowest + 1) {
                return nodeHead.height() < lowest ? new NodeFarBehind() : new Unrelated(block);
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
