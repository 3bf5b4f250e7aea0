package tipfleet.coordinator.raft;

import tipfleet.protocol.ledger.Bytes;

/**
 * The replicated state after every entry up to a position. A member's answer to a founder, a record in the archive and
 * the seed of a generation are each one of these.
 */
public record Checkpoint(LogPosition position, Bytes state) {}
