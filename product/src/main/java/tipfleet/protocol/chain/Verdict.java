package tipfleet.protocol.chain;

/** What becomes of a block that is offered to the chain. */
public enum Verdict {
    /** New, and now the head. */
    REGISTERED,
    /** Registered before with the same content. The head stays. */
    KNOWN,
    UNKNOWN_PARENT,
    /** Not one above its parent. */
    WRONG_HEIGHT,
    /** A known hash with other content. */
    CONFLICTING_BLOCK,
    /** It would replace a final block, unless it is an old block that only the replicas remember. */
    FORK_TOO_DEEP,
    /** The fleet is too far behind; the same block will be accepted once the tip has moved. */
    TOO_FAR_AHEAD
}
