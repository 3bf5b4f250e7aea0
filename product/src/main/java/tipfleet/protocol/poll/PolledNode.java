package tipfleet.protocol.poll;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/** What a front has asked one coordinator node or merger, and the last thing that it replied. */
final class PolledNode {
    /** A node that falls behind gets fewer polls, and so can catch up. */
    private static final int MOST_UNANSWERED = 4;

    /** After this long, unanswered polls count as lost. */
    private static final long LOST_AFTER = 100 * Timing.MILLISECOND;

    final String name;

    private boolean linked;
    private long asked;
    private long askedAt;
    private int unanswered;
    private long owingSince;
    private long answered;
    private long roundTripNanos;
    private PollReply reply = PollReply.SILENT;

    PolledNode(String name) {
        this.name = name;
    }

    void linkChanged(boolean open) {
        linked = open;
        asked = answered();
        unanswered = 0;
    }

    boolean mayAsk(long poll, long now) {
        return linked && asked < poll && (unanswered < MOST_UNANSWERED || now - askedAt >= LOST_AFTER);
    }

    void asked(long poll, long now) {
        owingSince = unanswered++ == 0 ? now : owingSince;
        asked = poll;
        askedAt = now;
    }

    /** Returns whether its answer has changed. A reply that a later one has overtaken is ignored. */
    boolean replied(long poll, PollReply latest, long now) {
        if (poll <= answered()) {
            return false;
        }
        boolean changed = !Objects.equals(latest.answer(), reply.answer());
        answered = poll;
        reply = latest;
        roundTripNanos = poll == asked ? now - askedAt : roundTripNanos;
        unanswered = Math.clamp(asked - poll, 0, Math.max(0, unanswered - 1));
        owingSince = now;
        return changed;
    }

    /** Whether it can be expected to reply within this time. */
    boolean isPrompt(long patience, long now) {
        return linked && (unanswered == 0 || now - owingSince < patience);
    }

    boolean wasAsked(long poll) {
        return asked >= poll;
    }

    /** The last that it took, with no later poll under way. */
    long roundTripNanos() {
        return roundTripNanos;
    }

    /** What it has asked for, if it is among those that answer the latest polls. */
    long wantedSpacing(long poll) {
        return poll - answered() <= MOST_UNANSWERED ? reply.spacingNanos() : 0;
    }

    boolean leads() {
        return reply.leading();
    }

    /** The newest poll that it has replied to. */
    long answered() {
        return answered;
    }

    @Nullable
    PollAnswer answer() {
        return reply.answer();
    }
}
