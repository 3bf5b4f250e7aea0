package tipfleet.serving.http;

/** Times how long one client keeps the server waiting. It is sampled by a timer, so requests read no clock for it. */
final class ClientTimeouts {
    /** What the server waits for the client to do. */
    enum Wait {
        NOTHING,
        NEXT_REQUEST,
        REST_OF_REQUEST,
        READING,
        CLOSING
    }

    private Wait current = Wait.NOTHING;
    private long sinceNanos;

    /** A whole request was taken. Single bytes do not count, or a trickle would hold a connection for ever. */
    void progressed() {
        current = Wait.NOTHING;
    }

    boolean ranOut(Wait wait, int unsentBytes, long nowNanos, QueryLimits limits) {
        if (wait != current) {
            current = wait;
            sinceNanos = nowNanos;
        }
        long waitedNanos = nowNanos - sinceNanos;
        return switch (wait) {
            case NOTHING -> false;
            case NEXT_REQUEST -> waitedNanos >= limits.idleTimeout().toNanos();
            case REST_OF_REQUEST, CLOSING ->
                waitedNanos >= limits.stallTimeout().toNanos();
            case READING -> waitedNanos >= limits.stallTimeout().toNanos() + QueryLimits.readingNanos(unsentBytes);
        };
    }
}
