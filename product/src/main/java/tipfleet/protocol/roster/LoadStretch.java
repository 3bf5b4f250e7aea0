package tipfleet.protocol.roster;

/**
 * Where one gateway's requests lie when those of all gateways are laid end to end, on a line from 0 to 1.
 *
 * @param gateways how many the node that dealt it knows of
 * @param inZone how many of those are in this one's zone, and so share its line. A node of release 0.8.0 leaves it 0
 * @param standAside whether it should turn unready, so that its clients go to other gateways
 */
public record LoadStretch(double from, double to, int gateways, int inZone, boolean standAside) {
    public static final LoadStretch WHOLE = new LoadStretch(0, 1, 1);

    public LoadStretch(double from, double to, int gateways) {
        this(from, to, gateways, gateways, false);
    }

    /** The part of this stretch that lies between those points. */
    public double partBetween(double start, double end) {
        return Math.max(0, Math.min(to, end) - Math.max(from, start)) / (to - from);
    }
}
