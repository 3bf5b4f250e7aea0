package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.NETWORK;
import static tipfleet.serving.http.TestServer.eventually;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;

class ReplicaPoolTest {
    @Test
    void replicaThatIsLeftOutForAMomentKeepsItsLink() {
        try (var steady = new ScriptedReplica("steady", NETWORK);
                var late = new ScriptedReplica("late", NETWORK);
                var front = new TestGateway(
                        1, () -> new TipId(1, 1, 1, new Hash(0, 0, 0, 1)), steady.endpoint(), late.endpoint())) {
            front.awaitReady(2);
            int opened = late.linksOpened.get();

            front.gateway.setReplicas(List.of(steady.endpoint()));
            front.awaitReady(1);
            front.gateway.setReplicas(List.of(steady.endpoint(), late.endpoint()));
            front.awaitReady(2);

            assertThat(late.linksOpened).hasValue(opened);
            front.gateway.setReplicas(List.of(steady.endpoint()));
            eventually().until(() -> late.links() == 0);
        }
    }
}
