package tipfleet.serving.gateway;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.shard.Owners;

/**
 * The part of the fleet that one gateway uses.
 *
 * @param linked the query ports to keep links to
 * @param cellParts for each cell, the part of this gateway's calls that should go there. A cell that is linked and has
 *     none is a spare, for hedges and faults
 * @param coldSinceNanos when each replica that has lately started began to serve
 */
record FleetShare(List<Endpoint> linked, Owners owners, List<Double> cellParts, Map<String, Long> coldSinceNanos) {
    static final FleetShare NONE = new FleetShare(List.of(), Owners.NONE, List.of(1.0), Map.of());

    /** A new process answers several times slower until its code is compiled and its files are cached. */
    static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final double LEAST_WARMTH = 0.1;

    /** The cell for a call, given a random number from 0 to 1. */
    int cellAt(double draw) {
        double left = draw;
        int last = 0;
        for (int cell = 0; cell < cellParts.size() && left >= 0; cell++) {
            last = cellParts.get(cell) > 0 ? cell : last;
            left -= cellParts.get(cell);
        }
        return last;
    }

    /** The part of a full load that the replica should get, up to 1. */
    double warmth(String replicaId, long nowNanos) {
        Long since = coldSinceNanos.get(replicaId);
        return since == null ? 1 : Math.clamp((double) (nowNanos - since) / SLOW_START_NANOS, LEAST_WARMTH, 1);
    }
}
