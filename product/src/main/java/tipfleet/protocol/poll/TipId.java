package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;

/**
 * Names a tip that has been started. Compare whole ids: two generations may give one epoch to different blocks.
 *
 * @param epoch 0 if the generation has started with no block yet, and then the height and the hash mean nothing
 * @param issuer stands for the fleet since its last restore, within which tips never go back. A restored fleet or a clone may use a
 *     generation's number again, but has another issuer. Only polls have one, from feature level 3
 */
public record TipId(long generation, long epoch, long height, Hash hash, long issuer) {
    public static final long NO_ISSUER = 0;

    private static final Hash NO_BLOCK = new Hash(0, 0, 0, 0);

    public TipId(long generation, long epoch, long height, Hash hash) {
        this(generation, epoch, height, hash, NO_ISSUER);
    }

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

    /**
     * This tip as the nodes of that fleet tell polls of it. The id alone cannot name a fleet, so there is no issuer until the chain has a
     * salt. By then no node of an earlier release is left, which would name none and so disagree.
     */
    public TipId issuedBy(long fleet, Chain chain) {
        long restore = chain.restores().isEmpty() ? 0 : chain.restores().getLast();
        return chain.salt() == 0 ? this : new TipId(generation, epoch, height, hash, fleet ^ chain.salt() ^ restore);
    }

    public boolean isRewinding() {
        return height < 0;
    }

    /** False until the first block becomes the tip, and while the fleet rewinds. */
    public boolean exists() {
        return epoch > 0;
    }
}
