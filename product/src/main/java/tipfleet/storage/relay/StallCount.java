package tipfleet.storage.relay;

/** Of some replicas, how many have lately been stopped by their hypervisors while they received a block. */
record StallCount(int stalled, int replicas) {
    static final StallCount NONE = new StallCount(0, 0);

    StallCount plus(StallCount other) {
        return new StallCount(stalled + other.stalled, replicas + other.replicas);
    }

    /** A few machines on bad hosts are for the gateway's hedges to hide. A tenth means that the machines are small. */
    boolean callsForPacing() {
        return stalled > 0 && 10L * stalled >= replicas;
    }
}
