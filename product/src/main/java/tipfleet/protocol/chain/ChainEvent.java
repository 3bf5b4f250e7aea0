package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.Hash;

/** One step of a {@link Chain}. Copies that apply the same events in the same order are equal. */
public sealed interface ChainEvent {
    /** A new head. {@code replicas} is how many the coordinator has on its roster, gone ones included. */
    record BlockRegistered(BlockInfo block, int replicas) implements ChainEvent {}

    /**
     * The tip has moved to this block.
     *
     * @param applied how many entries of the settled log every holder of the block has stored
     */
    record TipMoved(Hash block, long finalHeight, long applied) implements ChainEvent {}
}
