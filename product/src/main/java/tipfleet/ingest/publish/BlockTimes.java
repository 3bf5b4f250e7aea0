package tipfleet.ingest.publish;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * Tells from the blocks' own times where a fork ends, on a pipe that is too busy for {@link BranchEnd}. Belongs to one thread.
 *
 * <p>A ledger has a fork's blocks before it sends the first. So a block that was made after that one came is no part of the fork.
 * Old blocks say nothing. Nor does a ledger whose times are ahead of this machine's clock: they are made up, or the clock is behind.
 */
public final class BlockTimes {
    /** Times are whole seconds, and a ledger may give a block its time a little before it is due. */
    private static final long MARGIN_SECONDS = 2;

    private @Nullable Hash lastHeld;
    private long forkCameSeconds;
    private boolean lastWasAhead;
    private boolean trusted;

    /**
     * Notes each block of the stream, and returns whether the branch that is held back has passed the end of its fork.
     *
     * @param held whether the block is held back, as the newest of a branch
     */
    public boolean endsFork(BlockHeader block, boolean held, Instant now) {
        if (!block.parent().equals(lastHeld)) {
            forkCameSeconds = now.getEpochSecond();
            trusted = !lastWasAhead;
        }
        lastHeld = held ? block.hash() : null;
        lastWasAhead = block.time() > now.getEpochSecond();
        trusted &= !lastWasAhead;
        return held && trusted && block.time() > forkCameSeconds + MARGIN_SECONDS;
    }
}
