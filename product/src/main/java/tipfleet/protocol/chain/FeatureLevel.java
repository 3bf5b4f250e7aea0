package tipfleet.protocol.chain;

/**
 * What every node of a fleet can be relied on to understand. It is part of the {@link Chain}, and the leader raises it once no node
 * of an older release is left. A node writes a new format, sends a new message or applies a new rule only from the level that brought it.
 */
public final class FeatureLevel {
    /** Release 0.6.0, and whatever an earlier one stored. */
    public static final int BASE = 0;

    /** Release 0.7.0. */
    public static final int ONE = 1;

    /** Release 0.8.0. */
    public static final int TWO = 2;

    /** Release 0.9.0. */
    public static final int THREE = 3;

    /** The highest that this release can work at. */
    public static final int SUPPORTED = THREE;

    /** The least that a node must support to get a link. A stored fleet may be at any level below it. */
    public static final int OLDEST_PEER = TWO;

    private FeatureLevel() {}
}
