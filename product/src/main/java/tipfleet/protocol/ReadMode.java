package tipfleet.protocol;

import java.util.Locale;

/** How a replica learns that its tip is the present one. A fleet may mix the two. */
public enum ReadMode {
    /** Answers at once while a lease runs. Assumes that clocks keep running, at a bounded rate. */
    LEASE,
    /** Asks the leader for each batch of requests. Needs no clock. */
    CONFIRM;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
