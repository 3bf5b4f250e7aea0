package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * What a publisher asks for along with a block.
 *
 * @param staged true to store and spread the block without making it the head
 * @param after the head that the block may replace; null for any
 * @param finality the marks that were given. The others are the parent's
 * @param current the publisher's word on where the ledger stands now: on this block, even if it is spent, or with {@code
 *     staged} no longer on it
 * @param afterOrder the order of the head that the block may replace; null for any. A block can be the head twice, but never with one order
 * @param mayWait true if the publisher has not said whether the block ends its branch, so that a fork may wait for more
 */
public record PostTerms(
        boolean staged,
        @Nullable Hash after,
        Finality finality,
        boolean current,
        @Nullable Long afterOrder,
        boolean mayWait) {
    public static final PostTerms HEAD = new PostTerms(false, null, Finality.NONE);
    public static final PostTerms STAGED = new PostTerms(true, null, Finality.NONE);

    /** A post with no parameters. */
    public static final PostTerms PLAIN = new PostTerms(false, null, Finality.NONE, false, null, true);

    public PostTerms(boolean staged, @Nullable Hash after, Finality finality) {
        this(staged, after, finality, false, null, false);
    }

    /** Says that the ledger stands on the block, where the fleet has that head. */
    public static PostTerms inPlaceOf(Hash head) {
        return new PostTerms(false, head, Finality.NONE, true, null, false);
    }

    /** Like {@link #inPlaceOf}, and with the head's order a spent block becomes the head again, if it can. */
    public static PostTerms returning(Hash head, @Nullable Long headOrder) {
        return new PostTerms(false, head, Finality.NONE, true, headOrder, false);
    }

    /** For the head itself: says that the ledger has left it. */
    public static PostTerms leaving(Hash head) {
        return new PostTerms(true, head, Finality.NONE, true, null, false);
    }

    /** Whether it names that block as the head, and says whether the ledger stands on it. A publisher needs no file for that. */
    public boolean reportsOn(Hash block) {
        return current && block.equals(after);
    }

    public PostTerms onlyAfterOrder(@Nullable Long order) {
        return new PostTerms(staged, after, finality, current, order, mayWait);
    }

    public PostTerms onlyAfter(@Nullable Hash head) {
        return new PostTerms(staged, head, finality, current, afterOrder, mayWait);
    }

    /**
     * How to post the blocks below this one, when a branch is posted whole. Safe and finalized come only with the last. Each names the
     * head to replace, which tells a late branch from a fork that is too deep.
     */
    public PostTerms forAncestors() {
        return new PostTerms(true, after, new Finality(null, null, finality.stateFrom())).onlyAfterOrder(afterOrder);
    }

    /**
     * How to post the blocks below this one in the same request. If nothing says that the branch ends there, the log makes those provisional
     * that are no higher than the head. Else the last would seem to end a run of {@code head=false}.
     */
    public PostTerms forAncestorsInRequest(Chain chain) {
        PostTerms below = forAncestors();
        return new PostTerms(
                true, after, below.finality, false, afterOrder, mayWait && chain.level() >= FeatureLevel.TWO);
    }

    /** A request's first block takes the place of the provisional one that it names, so the others name the head. */
    public PostTerms pastFirstInRequest(Chain chain) {
        Registered head = chain.head();
        return head != null && after != null && after.equals(chain.provisional()) ? onlyAfter(head.hash()) : this;
    }

    public PostTerms with(Finality marks) {
        return new PostTerms(staged, after, marks, current, afterOrder, mayWait);
    }
}
