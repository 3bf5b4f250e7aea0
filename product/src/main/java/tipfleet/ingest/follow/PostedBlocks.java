package tipfleet.ingest.follow;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

/**
 * The blocks that this process has lately posted, so that it can post a lost one again while its nodes are away, or
 * after they have dropped it. They give way when memory is short, and are then read again. Safe for any thread.
 */
final class PostedBlocks {
    /** Twice as many as may be ahead of the tip by default. */
    private static final int MAX_BLOCKS = 128;

    private record Kept(long height, SoftReference<Block> block) {}

    private final SequencedMap<Hash, Kept> blocks = new LinkedHashMap<>();

    synchronized void add(Block block) {
        blocks.putLast(block.hash(), new Kept(block.height(), new SoftReference<>(block)));
        if (blocks.size() > MAX_BLOCKS) {
            blocks.pollFirstEntry();
        }
    }

    synchronized Optional<Block> find(Hash hash) {
        return Optional.ofNullable(blocks.get(hash)).map(kept -> kept.block().get());
    }

    synchronized void forgetUpTo(long height) {
        blocks.values().removeIf(kept -> kept.height() <= height);
    }
}
