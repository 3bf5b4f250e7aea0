package tipfleet.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ledger.Hash;

/** One step of a {@link Chain}. Copies that apply the same events in the same order are equal. */
public sealed interface ChainEvent {
    /**
     * A new head, which may have been staged. Its staged ancestors join the tree with it.
     *
     * @param finality the marks that were posted with it
     */
    record BlockRegistered(BlockInfo block, Finality finality) implements ChainEvent {}

    /** A new block that leaves the head where it is. */
    record BlockStaged(BlockInfo block, Finality finality, boolean provisional) implements ChainEvent {}

    /** A spent block is the head again. */
    record HeadReturned(Hash block) implements ChainEvent {}

    /** A chain that had settled entries before {@link FeatureLevel#ONE} learns the hash of all that it has. */
    record LogHashed(LogHash hash) implements ChainEvent {}

    /** The archive has these blocks and their runs. */
    record PastImported(ImportedPast past) implements ChainEvent {}

    record RewindPermitted(RewindPermit permit) implements ChainEvent {}

    record AlarmCopied(@Nullable LedgerStatus alarm) implements ChainEvent {}

    /** The chain waits for the next generation, which carries the rewind out. */
    record Frozen(Rewind rewind) implements ChainEvent {}

    /** The next piece of a {@link RewindPlan}. */
    sealed interface RewindStep extends ChainEvent {}

    /** Served blocks that a rewind has given up join the settled log, from that entry on. */
    record BlocksAbandoned(long sequence, List<BlockInfo> blocks) implements RewindStep {}

    /** A line of blocks on top of the head. The last becomes the head, and the others are skipped. From feature level 2 on, each has the marks that it was posted with. */
    record BranchExtended(List<BlockInfo> blocks, List<Finality> marks) implements RewindStep {}

    /** The fleet has reached this {@link FeatureLevel}. */
    record LevelRaised(int level, ImportedPast.@Nullable Import oldImports, long salt) implements ChainEvent {
        public LevelRaised(int level) {
            this(level, null, 0);
        }
    }

    /**
     * The tip has moved to this block.
     *
     * @param applied how many entries of the settled log every holder of the block knows to be sealed
     * @param marks those to serve; null in a move of release 0.5.0 or earlier, which served the block's own
     */
    record TipMoved(
            Hash block,
            long finalHeight,
            long applied,
            @Nullable Finality marks) implements ChainEvent {}
}
