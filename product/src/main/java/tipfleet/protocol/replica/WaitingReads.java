package tipfleet.protocol.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Tip;

/** Batches of requests that wait for the leader's word, oldest first. None waits longer than {@link #MAX_WAIT}. */
final class WaitingReads {
    /** Long enough to ride out an election, and short enough to leave the client time for another replica. */
    static final long MAX_WAIT = 700 * Timing.MILLISECOND;

    /** @param renewal the first renewal sent after the requests arrived; no earlier one says anything about them */
    private record Batch(Consumer<Confirmation> callback, long renewal, long deadline) {}

    /** The leader has confirmed the tip for renewals up to this one, but it may not be used before {@code notBefore}. */
    private record Promise(long renewal, Tip tip, long notBefore) {}

    private final Deque<Batch> batches = new ArrayDeque<>();
    private @Nullable Promise promise;

    void add(Consumer<Confirmation> callback, long nextRenewal, long now) {
        batches.add(new Batch(callback, nextRenewal, now + MAX_WAIT));
    }

    /** Whether some batch arrived after this renewal was sent. */
    boolean needRenewalAfter(long renewal) {
        return !batches.isEmpty() && batches.getLast().renewal() > renewal;
    }

    void confirm(long renewal, Tip tip, long notBefore) {
        promise = new Promise(renewal, tip, notBefore);
    }

    void decideAll(Confirmation decision) {
        decideWhile(batch -> true, decision);
    }

    /** Releases the batches whose confirmed tip has started, and refuses those that have waited too long. */
    void advance(long now) {
        Promise due = promise;
        if (due != null && now >= due.notBefore()) {
            promise = null;
            decideWhile(batch -> batch.renewal() <= due.renewal(), new Confirmation.Confirmed(due.tip()));
        }
        decideWhile(batch -> now >= batch.deadline(), Confirmation.Refusal.CUT_OFF);
    }

    long nextDeadline() {
        if (batches.isEmpty()) {
            return Timing.NEVER;
        }
        return Math.min(batches.getFirst().deadline(), promise == null ? Timing.NEVER : promise.notBefore());
    }

    private void decideWhile(Predicate<Batch> condition, Confirmation decision) {
        while (!batches.isEmpty() && condition.test(batches.getFirst())) {
            batches.removeFirst().callback().accept(decision);
        }
    }
}
