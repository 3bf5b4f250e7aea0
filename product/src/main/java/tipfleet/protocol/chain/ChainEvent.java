package tipfleet.protocol.chain;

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
    record BlockStaged(BlockInfo block, Finality finality) implements ChainEvent {}

    /**
     * The tip has moved to this block.
     *
     * @param applied how many entries of the settled log every holder of the block knows to be sealed
     */
    record TipMoved(Hash block, long finalHeight, long applied) implements ChainEvent {}
}
