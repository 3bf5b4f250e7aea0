package tipfleet.serving.query;

/** Why a read finds nothing. Each is true of the tip on every replica, unlike a failure to read. */
public enum Absence {
    ABOVE_TIP,
    /** The ledger has a block at that height, but the fleet began later. */
    BEFORE_FIRST_BLOCK,
    MARK_BEFORE_FIRST_BLOCK,
    /** The ledger's publisher has not given that mark. The end of the fleet's fork window is no substitute. */
    NO_MARK,
    /** Replicas see only published blocks. */
    NO_PENDING_BLOCK,
    /** No block from the first to the tip has that hash. */
    UNKNOWN_BLOCK,
    /** No transaction from the first block to the tip has that hash, or that place. */
    UNKNOWN_TRANSACTION,
    /** An account that the first blocks have not listed yet would pass for an empty one. */
    STATE_INCOMPLETE,
    CURSOR_ABANDONED,
    /** The account has over {@link AssetsRead#MOST_ASSETS} tokens. */
    TOO_MANY_ASSETS
}
