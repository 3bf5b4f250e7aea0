package tipfleet.serving.http;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Turn;

/**
 * A response that has begun, and goes on by {@link Turn}s until its connection ends: an event stream, or a large
 * result in parts. Its event loop owns it.
 */
final class OpenResponse {
    /** A part that is refused is asked for again each second, since the client can no longer be told to retry. By default that lasts a minute. */
    private static final int PATIENCE_IN_STALLS = 6;

    /** What each turn asks again. */
    final ParsedRequest request;

    final @Nullable Gzip gzip;

    /** Set for a stream that watches accounts. */
    final @Nullable Watch watch;

    private String position = "";
    private boolean due;
    private long refusedSinceNanos = Timing.NEVER;

    OpenResponse(ParsedRequest request, @Nullable Gzip gzip, @Nullable Watch watch) {
        this.watch = watch;
        this.request = request;
        this.gzip = gzip;
    }

    boolean isEventStream() {
        return request.route() instanceof Route.Stream;
    }

    /** A result comes in chunks, so that HTTP shows whether it is whole. An event stream has no end to show. */
    static boolean isChunked(ParsedRequest request) {
        return !(request.route() instanceof Route.Stream) && request.takesChunks();
    }

    /** Whether the client has only a part of a stream's last event. */
    boolean isMidEvent() {
        return position.equals(Crowd.MID_EVENT);
    }

    String position() {
        return position;
    }

    void took(Turn turn) {
        position = turn.position();
        due |= turn.behind();
        refusedSinceNanos = Timing.NEVER;
    }

    /** Counts a refusal, and returns whether the part may be asked for again. */
    boolean outlivesRefusal(long nowNanos, QueryLimits limits) {
        refusedSinceNanos = Math.min(refusedSinceNanos, nowNanos);
        return nowNanos - refusedSinceNanos
                < PATIENCE_IN_STALLS * limits.stallTimeout().toNanos();
    }

    /** A turn that is under way may be too early for a new tip, so another follows it. */
    void wake() {
        due = true;
    }

    boolean takeDue() {
        boolean was = due;
        due = false;
        return was;
    }
}
