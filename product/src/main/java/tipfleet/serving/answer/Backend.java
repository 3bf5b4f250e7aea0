package tipfleet.serving.answer;

/** What stands behind a port on one event loop: a replica's own snapshots, or a gateway's replicas. */
public interface Backend {
    /** Answers from a block that was the tip at some moment after this was called (P2), or refuses in bounded time. */
    void answer(Call call, Recipient recipient);

    /** Whether a query would be answered now. */
    boolean ready();

    /** Whether the ledger has left the tip's chain by a fork that the fleet cannot follow. */
    default boolean ledgerLost() {
        return false;
    }

    /** Frees what it holds. Nothing may be answered afterwards. */
    default void release() {}
}
