package tipfleet.protocol.poll;

import java.util.HashMap;
import java.util.Map;

/** A node's wait of {@link TipLease#WAIT}, on its own clock and on that of any one peer. A fast clock cannot shorten it. */
final class Countdown {
    final long since;

    /** Whether the lease's holder is on another machine, so that the peer must be too. */
    final boolean remote;

    private final long firstPoll;
    private final Map<ClockId, Long> firstReadings = new HashMap<>();

    /** @param firstPoll the node's next poll. A reply to an earlier one may have been read before the wait began */
    Countdown(long firstPoll, boolean remote, long now) {
        this.firstPoll = firstPoll;
        this.remote = remote;
        since = now;
    }

    /** Takes a peer's reply to one of the node's polls, and returns whether the wait is over. */
    boolean endsWith(ClockId peer, PollReceipt receipt, long now) {
        if (receipt.poll() < firstPoll) {
            return false;
        }
        long first = firstReadings.computeIfAbsent(peer, _ -> receipt.reading());
        return receipt.reading() - first >= TipLease.WAIT && now - since >= TipLease.WAIT;
    }
}
