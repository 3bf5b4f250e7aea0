package tipfleet.ingest.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import tipfleet.ingest.reader.EthereumNode;
import tipfleet.protocol.ledger.BlockHeader;

/** How much of a deep branch the feeds have, so that a failed round does not begin again. Belongs to one {@link ChainCopier}. */
final class SentPieces {
    private final BlockHeader replaced;

    /** The base, and then the last block of each piece. */
    private final Deque<BlockHeader> ends = new ArrayDeque<>();

    private long highest;

    SentPieces(BlockHeader base, BlockHeader replaced) {
        this.replaced = replaced;
        ends.add(base);
    }

    boolean isOf(BlockHeader base, BlockHeader head) {
        return ends.getFirst().equals(base) && replaced.equals(head);
    }

    BlockHeader last() {
        return ends.getLast();
    }

    /** Returns whether the branch has never come so far. */
    boolean add(BlockHeader end) {
        ends.add(end);
        boolean further = end.height() > highest;
        highest = Math.max(highest, end.height());
        return further;
    }

    /** Forgets the pieces that reach that height, and those that the node has left. */
    void keepBelow(long height, EthereumNode node) throws InterruptedException {
        while (ends.size() > 1
                && (last().height() >= height || !node.header(last().height()).equals(last()))) {
            ends.removeLast();
        }
    }
}
