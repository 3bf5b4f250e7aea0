package tipfleet.protocol.shard;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.roster.Zones;

/**
 * Divides a fleet into cells, each of which has one whole copy of history, so that a gateway need talk to only a few. A cell lies in one
 * zone. A zone of over 56 replicas is divided by a hash of the ids, and its cells split in halves as it grows, which keeps every owner.
 *
 * <p>A fleet in one zone is one cell up to 113 replicas. That cell has two copies.
 */
public final class Cells {
    /** With more, each link brings a small replica so few calls that packets fill its core, and an overload may outlast its cause. */
    public static final int MOST_GATEWAYS = 12;

    /** A gateway sends to every replica of its cell in turn. So a smaller cell needs fewer packets for the same wait, but each replica owns more. */
    private static final double REPLICAS_PER_CELL = 40;

    /** The replicas of a smaller zone, such as one whose name is mistyped, would each own too much of history. */
    private static final double LEAST_ZONE_SHARE = 1 / 3.0;

    private final Zones zones;

    /** For each zone, its first cell. The last element is the number of cells. */
    private final int[] firstCells;

    private final Map<String, Integer> byReplica = new HashMap<>();

    public Cells(Map<String, Site> sites) {
        zones = Zones.of(sites.values().stream().map(Site::zone).toList(), LEAST_ZONE_SHARE);
        int[] sizes = new int[zones.count()];
        sites.values().forEach(site -> sizes[zones.numberOf(site.zone())]++);
        firstCells = new int[sizes.length + 1];
        for (int zone = 0; zone < sizes.length; zone++) {
            int cells = 1 << Math.round(Math.log(Math.max(1, sizes[zone] / REPLICAS_PER_CELL)) / Math.log(2));
            firstCells[zone + 1] = firstCells[zone] + (sizes.length == 1 && cells == 2 ? 1 : cells);
        }
        sites.forEach((id, site) -> byReplica.put(id, cellIn(zones.numberOf(site.zone()), id)));
    }

    /**
     * How many gateways send their calls to each of the cells that a gateway of that zone uses.
     *
     * @param inZone how many gateways name that zone
     * @param all how many there are. Those of a zone with no cells use all cells
     */
    public double gatewaysEach(@Nullable String zone, int inZone, int all) {
        long own = IntStream.range(0, count())
                .filter(cell -> zone != null && zone.equals(zone(cell)))
                .count();
        return own == 0 ? (double) all / count() : (double) inZone / own;
    }

    int count() {
        return firstCells[zones.count()];
    }

    /** A replica that is not in the fleet gets a cell of the first zone. */
    int of(String replica) {
        Integer cell = byReplica.get(replica);
        return cell != null ? cell : cellIn(0, replica);
    }

    int zoneNumber(int cell) {
        int zone = 0;
        while (cell >= firstCells[zone + 1]) {
            zone++;
        }
        return zone;
    }

    @Nullable
    String zone(int cell) {
        return zones.name(zoneNumber(cell));
    }

    private int cellIn(int zone, String replica) {
        return firstCells[zone]
                + (int) Math.unsignedMultiplyHigh(Shards.seed(replica), firstCells[zone + 1] - firstCells[zone]);
    }
}
