package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;

/**
 * The decision for the requests that arrived before a poll was sent.
 *
 * @param poll that poll's number. A request's ticket is the number of the first poll sent after it arrived
 * @param tip was the tip at some moment after the poll was sent; null if no majority agreed in time
 * @param leased whether the number is that of a question to a witness, and the proof a lease
 */
public record PollResult(long poll, @Nullable TipId tip, boolean leased) {
    /** Covers no ticket. */
    public static final PollResult NONE = new PollResult(0, null);

    public PollResult(long poll, @Nullable TipId tip) {
        this(poll, tip, false);
    }

    public boolean covers(long ticket) {
        return ticket <= poll;
    }
}
