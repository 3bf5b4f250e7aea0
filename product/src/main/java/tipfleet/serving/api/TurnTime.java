package tipfleet.serving.api;

import java.util.concurrent.TimeUnit;
import tipfleet.storage.search.QueryReads;

/** Ends a turn early that waits for the archive again and again. One that ran out of time would lose all that it had read. */
public final class TurnTime {
    /** A quarter of a cheap call's time, which leaves the rest for the step that is under way. */
    private static final long USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private TurnTime() {}

    public static boolean isUp() {
        return QueryReads.hasWaitedFor(USUAL_NANOS);
    }
}
