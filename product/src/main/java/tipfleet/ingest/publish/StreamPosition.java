package tipfleet.ingest.publish;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * Where a stream of blocks stands, and what it may tell the fleet from there. It is immutable, and does no I/O.
 *
 * <p>A producer may send old lines again at any time, so a replay and a ledger that goes back can give the same bytes. A block that has
 * been served therefore moves nothing, unless a file ends on it. If it is off the head's branch it is reported, since a report can only
 * end in a refusal. No report is ever withdrawn: that would end other publishers' too. {@code PipeModel} checks these rules.
 *
 * @param first the block with which the branch of {@code last} began
 * @param last the stream's newest block
 * @param kind what that is to the fleet
 * @param head the fleet's, when the branch began
 * @param rests whether the ledger may be on {@code last} with no more to come
 */
public record StreamPosition(
        BlockHeader first,
        BlockHeader last,
        Kind kind,
        @Nullable BlockHeader head,
        boolean rests) {
    public enum Kind {
        NEW,
        STAGED,
        /** The head or an ancestor. */
        FOLLOWED,
        /** The fleet has left it for another branch. */
        LEFT,
        /** Likewise, but the stream has brought the head before it, as an old file would not. */
        RETURN
    }

    /**
     * The position after a block that extends no held branch.
     *
     * @param hasPassedHead whether the stream has brought the view's head
     */
    public static StreamPosition begin(BlockHeader block, LedgerView view, boolean hasPassedHead) {
        Kind kind = kindIn(view, block, view.staged().contains(block) ? Kind.STAGED : Kind.NEW);
        boolean returns = kind == Kind.LEFT && hasPassedHead && block.height() > view.finalHeight();
        return new StreamPosition(block, block, returns ? Kind.RETURN : kind, view.head(), false);
    }

    /** The position after a held branch's next block, given the blocks that were staged when the branch began. */
    public StreamPosition extend(BlockHeader child, List<BlockHeader> staged) {
        return new StreamPosition(first, child, staged.contains(child) ? Kind.STAGED : Kind.NEW, head, false);
    }

    /** The fleet has answered that {@code last} is no rival which waits. Only it knows the fate of a block that its view lacks. */
    public StreamPosition judged(Receipt.Status status) {
        return isLeft() ? this : as(status == Receipt.Status.ABANDONED ? Kind.LEFT : Kind.FOLLOWED);
    }

    /** The first view lagged, and a later one has that head. */
    StreamPosition against(@Nullable BlockHeader now) {
        return new StreamPosition(first, last, kind, now, rests);
    }

    /** The stream has made {@code last} the head. */
    public StreamPosition ended() {
        return new StreamPosition(last, last, Kind.FOLLOWED, last, rests);
    }

    /** A pipe may fall silent here, or the stream goes on elsewhere. */
    public StreamPosition resting() {
        return new StreamPosition(first, last, kind, head, true);
    }

    /** Another publisher may have followed or left {@code last} since. A view that lacks it changes nothing. */
    public StreamPosition seenIn(LedgerView view) {
        Kind now = kindIn(view, last, kind);
        return now == Kind.LEFT && isLeft() ? this : as(now);
    }

    /** Whether a held branch ends with its newest block, whatever comes next. */
    public boolean endsAtOnce(boolean saysHead) {
        return saysHead || head == null || head.hash().equals(last.parent());
    }

    /** Whether a pause or another line ends a held branch. Staged blocks may be a replay from when the head was higher. */
    public boolean hasOutgrownHead() {
        return kind == Kind.NEW && head != null && last.height() > head.height();
    }

    /** Whether a file that ends here takes the fleet back to a left block. */
    public boolean returnsAtEnd() {
        return kind == Kind.RETURN;
    }

    /** Whether a pipe that runs dry or ends here must report at once, since its publisher may not live for another second. */
    public boolean restsOnRival() {
        return rests && kind != Kind.FOLLOWED;
    }

    /** Whether a pipe that ends here may have lost its producer in a replay, so that its end must not move the head. */
    public boolean mayBeCutReplay() {
        return rests && (kind == Kind.RETURN || kind == Kind.STAGED);
    }

    /** What to tell a fleet with that view, or null. */
    public @Nullable ForkReport report(LedgerView view) {
        BlockHeader now = view.head();
        if (now == null
                || kind == Kind.FOLLOWED
                || now.hash().equals(last.parent())
                || (!rests && (kind == Kind.LEFT || isOvertaken(view)))) {
            return null;
        }
        return new ForkReport(
                now.hash(),
                first.height(),
                first.hash(),
                first.parent(),
                rests || kind == Kind.RETURN,
                view.turn(),
                rests ? new ForkReport.Newest(last.height(), last.hash(), last.parent()) : null);
    }

    /** Whether the head has moved since the branch began. */
    public boolean isOvertaken(LedgerView view) {
        return !Objects.equals(head, view.head());
    }

    public boolean isLeft() {
        return kind == Kind.LEFT || kind == Kind.RETURN;
    }

    private StreamPosition as(Kind now) {
        return new StreamPosition(first, last, now, head, rests);
    }

    private static Kind kindIn(LedgerView view, BlockHeader block, Kind otherwise) {
        if (view.blocks().stream().noneMatch(known -> known.hash().equals(block.hash()))) {
            return otherwise;
        }
        return view.branchOf(view.head()).contains(block.hash()) ? Kind.FOLLOWED : Kind.LEFT;
    }
}
