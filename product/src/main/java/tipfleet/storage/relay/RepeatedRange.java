package tipfleet.storage.relay;

import tipfleet.protocol.ledger.Hash;

/** A stretch of a new block's file that is the same as one in the file of a block that replicas already hold. */
public record RepeatedRange(int at, int length, Hash base, int atInBase) {}
