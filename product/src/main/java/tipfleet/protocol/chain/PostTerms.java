package tipfleet.protocol.chain;

import java.util.List;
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
     * How to post one block of a line that came in one request with these terms. Its ancestors are staged, unless the line is a piece of a burst:
     * then each block is provisional, or the last would seem to end a run of {@code head=false}.
     */
    public PostTerms within(List<BlockInfo> line, BlockInfo block, Chain chain) {
        boolean isLast = block.equals(line.getLast());
        Registered head = chain.head();
        boolean isBurst = mayWait
                && head != null
                && chain.level() >= FeatureLevel.ONE
                && line.getLast().height() <= head.height()
                && line.stream()
                        .map(each -> chain.findStaged(each.parent()))
                        .allMatch(parent -> parent == null || parent.provisional());
        if (!isBurst) {
            return isLast ? this : forAncestors();
        }
        PostTerms own = isLast ? this : with(forAncestors().finality());
        // Each block takes its parent's place as the newest provisional one.
        return after == null || chain.isHead(after) || block.equals(line.getFirst())
                ? own
                : own.onlyAfter(block.parent());
    }

    public PostTerms with(Finality marks) {
        return new PostTerms(staged, after, marks, current, afterOrder, mayWait);
    }
}
