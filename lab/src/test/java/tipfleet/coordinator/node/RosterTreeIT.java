package tipfleet.coordinator.node;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.mesh.RosterTree;

class RosterTreeIT {
    private static final int REPLICAS = 2 * RosterTree.MOST_WITHOUT_TREE;

    @Test
    void allButOneReplicaHearTheRosterFromAnotherAlsoWhenParentsFallSilent(@TempDir Path folder) throws Exception {
        try (HollowFleet fleet = new HollowFleet(folder, 1)) {
            fleet.addReplicas(1);
            fleet.advance();
            fleet.addReplicas(REPLICAS - 1);
            awaitRelayedRosters(fleet.replicas);

            fleet.replicas.subList(0, REPLICAS / 3).forEach(replica -> replica.silent = true);
            awaitRelayedRosters(fleet.replicas.subList(REPLICAS / 3, REPLICAS));
        }
    }

    private static void awaitRelayedRosters(List<HollowReplica> live) {
        HollowFleet.until(
                "the rosters have been passed on",
                () -> live.stream()
                                .filter(replica -> replica.relayed.replicas().size() == live.size())
                                .count()
                        >= live.size() - 1);
    }
}
