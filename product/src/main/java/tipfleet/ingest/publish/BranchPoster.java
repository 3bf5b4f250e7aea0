package tipfleet.ingest.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * Posts one branch a piece at a time, parents first, so that the tip crosses it in one step. Belongs to one thread.
 *
 * <p>A branch that is too long to stage becomes the head on the way, but never before it has outgrown the old one.
 */
public final class BranchPoster {
    /** Posts the next piece of the branch. */
    public interface Piece {
        Receipt post(PostTerms placement) throws IOException, InterruptedException;
    }

    private final FeedClient client;
    private final PostTerms last;
    private @Nullable Hash after;
    private boolean movedHead;

    /** @param last how to place the last block. Its {@code after} is the head that the whole branch replaces */
    public BranchPoster(FeedClient client, PostTerms last) {
        this.client = client;
        this.last = last;
        after = last.after();
    }

    /** Stages the block of that height, which is not the last. */
    public Receipt add(long height, Piece piece) throws IOException, InterruptedException {
        try {
            return addOrRefuse(height, piece);
        } catch (RefusedException e) {
            return reportIfDetached(piece, e);
        }
    }

    /** Like {@link #add}, for a caller that may yet reach the branch by a rewind. */
    Receipt addOrRefuse(long height, Piece piece) throws IOException, InterruptedException {
        try {
            return piece.post(last.forAncestors().onlyAfter(after));
        } catch (RefusedException e) {
            if (last.staged() || !e.code().equals("too_many_staged") || !isAboveHead(height)) {
                throw e;
            }
        }
        Receipt head =
                piece.post(new PostTerms(false, after, last.forAncestors().finality()));
        movedHead = true;
        after = after == null ? null : head.hash();
        return head;
    }

    /** A staged block says nothing of the ledger, so the fleet must hear that this branch was to be the head. */
    Receipt reportIfDetached(Piece piece, RefusedException e) throws IOException, InterruptedException {
        if (last.staged() || !e.isDetached()) {
            throw e;
        }
        return piece.post(
                PostTerms.PLAIN.onlyAfter(after).with(last.forAncestors().finality()));
    }

    private boolean isAboveHead(long height) throws IOException, InterruptedException {
        BlockHeader head = client.ledger().head();
        return head == null || height > head.height();
    }

    /** Whether a piece has become the head on the way. */
    boolean hasMovedHead() {
        return movedHead;
    }

    public Receipt finish(Piece piece) throws IOException, InterruptedException {
        return piece.post(last.onlyAfter(after));
    }
}
