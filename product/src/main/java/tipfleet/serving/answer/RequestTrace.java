package tipfleet.serving.answer;

/**
 * Hears what a client's request waits for and uses on its way through a gateway. It decides nothing but {@link #plansNodeCalls}, so pure code may tell it the rest. Whichever thread
 * has the call tells it, one at a time.
 */
public interface RequestTrace {
    RequestTrace NONE = new RequestTrace() {};

    /** A call waits for one of these at a time. The proof of the tip travels beside them. */
    enum Wait {
        NOTHING,
        /** For room at a replica, or for its answer. */
        REPLICA,
        /** For old history, from the archive or the replicas that own it. */
        ARCHIVE,
        UPSTREAM
    }

    default void awaitsProof() {}

    default void proved() {}

    /** Ends the last wait, and begins this one. */
    default void waitsFor(Wait wait) {}

    default void asked(String replicaId) {}

    /** So many calls are to go to the upstream node. Throws a {@code RefusalException} if its client may not make them now. */
    default void plansNodeCalls(int calls) {}

    /** One of the planned calls is next to go. */
    default void callsNode() {}

    /** No more of the planned calls will be made. */
    default void leavesNode() {}

    /** So many accounts have been searched for in a stream's turn that it shared with no other. */
    default void searchedFor(int accounts) {}
}
