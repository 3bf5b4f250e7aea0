package tipfleet.chain;

import tipfleet.ledger.Hash;

/** One step of a {@link Chain}. Copies that apply the same events in the same order are equal. */
public sealed interface ChainEvent {
    record BlockRegistered(BlockInfo block) implements ChainEvent {}

    record TipMoved(Hash block, long finalHeight) implements ChainEvent {}
}
