package tipfleet.protocol.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** Reads of a tip that has been proved before this replica has heard of its choice. */
final class WaitingReads {
    /** The news is on its way, unless the leader has just failed. Then another replica may have had it. */
    static final long MAX_WAIT = 200 * Timing.MILLISECOND;

    private record Read(long epoch, Hash block, Consumer<Confirmation> callback, long deadline) {}

    private final Deque<Read> reads = new ArrayDeque<>();

    void add(long epoch, Hash block, Consumer<Confirmation> callback, long now) {
        reads.add(new Read(epoch, block, callback, now + MAX_WAIT));
    }

    void advance(ServingState standing, long now) {
        for (int left = reads.size(); left > 0; left--) {
            Read read = reads.removeFirst();
            Confirmation decision = standing.decide(read.epoch(), read.block(), now);
            if (decision == null && now < read.deadline()) {
                reads.addLast(read);
            } else {
                read.callback().accept(decision == null ? Confirmation.Refusal.CATCHING_UP : decision);
            }
        }
    }

    long nextDeadline() {
        return reads.isEmpty() ? Timing.NEVER : reads.getFirst().deadline();
    }
}
