package tipfleet.serving.answer;

import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.storage.search.NeedSource;

/** One call's own place for its outcome. It gets at most one, on its event loop, and perhaps at once. */
public interface Recipient {
    /** A longer body is never reused by its maker, and is sent on in pieces of this size. */
    int PIECE_BYTES = 64 << 10;

    /** Turning false cancels the call, and an outcome that still comes is ignored. Any thread may ask. */
    boolean isWaiting();

    /**
     * Gives the answer.
     *
     * @param tip null if the answer names no block, as for malformed JSON-RPC
     * @param answer its body is valid only during this call, unless it is longer than {@link #PIECE_BYTES}
     */
    void answered(@Nullable TipName tip, Answer answer);

    void refused(Refused refused);

    /**
     * Asked before an answer is built on that tip which may not name it, and may do what cannot be undone. After a no, the call gets no
     * outcome.
     */
    default boolean takes(TipName tip) {
        return true;
    }

    /** Where the call's needs go: the link of the gateway that sent it. Null if the replica meets them by itself. Ask on the call's loop. */
    default @Nullable NeedSource needs() {
        return null;
    }

    /** The call now waits for an owner or the archive, and takes none of this machine's time meanwhile. */
    default void waitsElsewhere() {}

    /** The call has turned out to be a great deal of work, and may take up to ten seconds more. */
    default void turnedCostly() {}
}
