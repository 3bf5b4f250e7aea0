package tipfleet.serving.gateway;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.shard.Owners;

/**
 * The part of the fleet that one gateway uses.
 *
 * @param linked the query ports to keep links to
 * @param cellParts for each cell, the part of this gateway's calls that should go there. A cell that is linked and has
 *     none is a spare, for hedges and faults
 * @param cellSizes for each cell, how many replicas its load was meant for
 * @param leftToOthers the replicas of its own cells that are only spares, since those cells have too many gateways
 * @param inOtherZones the replicas that are known to be in another zone than this gateway
 */
record FleetShare(
        List<Endpoint> linked,
        Owners owners,
        List<Double> cellParts,
        List<Integer> cellSizes,
        Set<String> leftToOthers,
        Set<String> inOtherZones) {
    static final FleetShare NONE = new FleetShare(List.of(), Owners.NONE, List.of(1.0), List.of(0), Set.of(), Set.of());

    /** The same with links to the replicas that an operator has listed. Those that are not of this share are spares. */
    FleetShare linkedTo(List<Endpoint> listed) {
        return new FleetShare(listed, owners, cellParts, cellSizes, leftToOthers, inOtherZones);
    }

    /** For a list of only a part of the fleet, which is taken to be spread evenly over the cells. Those replicas of it are only spares. */
    FleetShare limitedTo(List<Endpoint> listed, Set<String> spares) {
        List<Integer> sizes = Collections.nCopies(cellParts.size(), (listed.size() - spares.size()) / cellParts.size());
        return new FleetShare(listed, owners, cellParts, sizes, spares, inOtherZones);
    }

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
}
