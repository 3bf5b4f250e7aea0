package tipfleet.ingest.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Hash;

/**
 * Posts one branch a piece at a time, parents first, so that the tip crosses it in one step. Belongs to one thread.
 *
 * <p>A branch that is too long to stage becomes the head on the way, as seldom as the fleet allows.
 */
public final class BranchPoster {
    /** Posts the next piece of the branch. */
    public interface Piece {
        Receipt post(PostTerms placement) throws IOException, InterruptedException;
    }

    private final PostTerms last;
    private @Nullable Hash after;
    private boolean movedHead;

    /** @param last how to place the last block. Its {@code after} is the head that the whole branch replaces */
    public BranchPoster(PostTerms last) {
        this.last = last;
        after = last.after();
    }

    /** Stages a piece that is not the last. */
    public Receipt add(Piece piece) throws IOException, InterruptedException {
        try {
            return piece.post(last.forAncestors().onlyAfter(after));
        } catch (RefusedException e) {
            return addRefused(piece, e);
        }
    }

    /** Goes on with a piece that could not be staged. */
    Receipt addRefused(Piece piece, RefusedException e) throws IOException, InterruptedException {
        if (!last.staged() && e.isDetached()) {
            // A staged block says nothing of the ledger, so the fleet must hear that this branch was to be the head.
            return piece.post(
                    PostTerms.PLAIN.onlyAfter(after).with(last.forAncestors().finality()));
        } else if (last.staged() || !e.code().equals("too_many_staged")) {
            throw e;
        }
        Receipt head =
                piece.post(new PostTerms(false, after, last.forAncestors().finality()));
        movedHead = true;
        after = after == null ? null : head.hash();
        return head;
    }

    /** Whether a piece has become the head on the way. */
    boolean hasMovedHead() {
        return movedHead;
    }

    public Receipt finish(Piece piece) throws IOException, InterruptedException {
        return piece.post(last.onlyAfter(after));
    }
}
