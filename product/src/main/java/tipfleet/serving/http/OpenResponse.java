package tipfleet.serving.http;

import org.jspecify.annotations.Nullable;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Turn;

/**
 * A response that has begun, and goes on by {@link Turn}s until its connection ends: an event stream, or a JSON-RPC
 * result in parts. Its event loop owns it.
 */
final class OpenResponse {
    /** A part that is refused is asked for again each second, since the client can no longer be told to retry. */
    private static final int MOST_REFUSALS_IN_A_ROW = 10;

    /** What each turn asks again. */
    final ParsedRequest request;

    final @Nullable Gzip gzip;

    private String position = "";
    private boolean due;
    private int refusals;

    OpenResponse(ParsedRequest request, @Nullable Gzip gzip) {
        this.request = request;
        this.gzip = gzip;
    }

    boolean isEventStream() {
        return request.route() instanceof Route.Stream;
    }

    String position() {
        return position;
    }

    void took(Turn turn) {
        position = turn.position();
        due |= turn.behind();
        refusals = 0;
    }

    /** Counts a refusal, and returns whether the part may be asked for again. */
    boolean outlivesRefusal() {
        return ++refusals <= MOST_REFUSALS_IN_A_ROW;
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
