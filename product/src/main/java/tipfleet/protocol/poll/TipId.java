package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;

/**
 * Names a tip that has been started. Compare whole ids: two generations may give one epoch to different blocks.
 *
 * @param epoch 0 if the generation has started with no block yet, and then the height and the hash mean nothing
 */
public record TipId(long generation, long epoch, long height, Hash hash) {
    private static final Hash NO_BLOCK = new Hash(0, 0, 0, 0);

    public static TipId of(long generation, @Nullable Tip tip) {
        return tip == null
                ? new TipId(generation, 0, 0, NO_BLOCK)
                : new TipId(
                        generation,
                        tip.epoch(),
                        tip.block().height(),
                        tip.block().hash());
    }

    /** Names no tip, because the fleet has left one branch and has not reached the end of the other. */
    public static TipId rewinding(long generation) {
        return new TipId(generation, 0, -1, NO_BLOCK);
    }

    public boolean isRewinding() {
        return height < 0;
    }

    /** False until the first block becomes the tip, and while the fleet rewinds. */
    public boolean exists() {
        return epoch > 0;
    }
}
