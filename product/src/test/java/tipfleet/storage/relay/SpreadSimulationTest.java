package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.protocol.mesh.Topology;
import tipfleet.storage.relay.SpreadSimulation.Fault;
import tipfleet.storage.relay.SpreadSimulation.Result;
import tipfleet.storage.relay.SpreadSimulation.Scenario;
import tipfleet.storage.relay.SpreadSimulation.Scheme;

/** All times here are simulated. */
class SpreadSimulationTest {
    private static final Scheme MESH = SimulatedMesh.scheme(Topology.RINGS, Topology.FEED_SINKS, true);

    @ParameterizedTest
    @EnumSource(names = {"SLOW", "PAUSED", "DEAD"})
    void faultyRelaysLeaveNoHealthyReplicaNearTheBenchingGrace(Fault fault) {
        Result result = SpreadSimulation.run(MESH, new Scenario(100, fault, 5, 1, 0), 1);

        assertThat(result.lastMillis() - result.medianMillis()).isLessThan(200);
        assertThat(result.lastMillis()).isLessThan(600);
        assertThat(result.feedCopies()).isLessThan(2);
        assertThat(result.copiesPerReplica()).isLessThan(1.05);
        assertThat(result.offersPerReplica()).isLessThan(Topology.RINGS * SpreadSimulation.CHUNKS / 2);
    }

    @Test
    void theMeshBeatsStripedTreesWhenRelaysAreSlow() {
        Scenario scenario = new Scenario(100, Fault.SLOW, 5, 1, 0);

        assertThat(SpreadSimulation.run(MESH, scenario, 1).lastMillis())
                .isLessThan(SpreadSimulation.run(SimulatedTrees.scheme(4, 4), scenario, 1)
                        .lastMillis());
    }
}
