package tipfleet.serving.admission;

/** How a replica keeps up with the ledger. */
public enum ImportState {
    CURRENT,

    /** It lacks a block, but is storing them fast enough. */
    GAINING,

    /** If its processor is full, queries must give way. */
    LATE
}
