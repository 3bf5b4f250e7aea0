package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.Hash;

/** An operator's leave to follow any branch that forks at that block. It lapses when a new block becomes the head. */
public record RewindPermit(Hash to, boolean pastFinalized) {}
