package tipfleet.serving.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Read;

/** A query with {@code at=}, which is answered as if the tip's chain ended at that block. */
record AtRoute<T>(Route.Query<T> query, BlockName at) implements Route.Query<T> {
    /** How many blocks may be named, with the tip. A count may have to read all that are above its own. */
    private static final int NEWEST_BLOCKS = 16;

    private static final RestAbsence TOO_OLD = RestAbsence.conflict(
            "block_too_old", "at: the block is not one of the " + NEWEST_BLOCKS + " newest; start again from the tip");
    private static final RestAbsence ABANDONED = RestAbsence.conflict(
            "block_abandoned", "at: the tip's chain has another block at that height; start again from the tip");

    @Override
    public Read<T> read() {
        return query.read();
    }

    @Override
    public Object form() {
        return List.of(query.form(), at);
    }

    @Override
    public Answer answer(ChainView chain, String position, Bodies bodies) {
        if (!position.isEmpty()) {
            // A later part names its own block, and must follow however far the tip has moved.
            return query.answer(chain, position, bodies);
        }
        if (at.height() > chain.tip().height()) {
            throw new RefusalException(Refusals.AHEAD_OF_TIP);
        }
        if (chain.tip().height() - at.height() >= NEWEST_BLOCKS) {
            return bodies.absent(TOO_OLD, chain);
        }
        return bodies.answer(
                chain.block(new BlockId.ByHeight(at.height())),
                chain,
                block -> block.hash().equals(at.hash())
                        ? query.answer(chain.upTo(block), position, bodies)
                        : bodies.absent(ABANDONED, chain));
    }

    @Override
    public Answer notIndexed(String message, Bodies bodies) {
        return query.notIndexed(message, bodies);
    }

    @Override
    public @Nullable Answer askForLess(Bodies bodies) {
        return query.askForLess(bodies);
    }
}
