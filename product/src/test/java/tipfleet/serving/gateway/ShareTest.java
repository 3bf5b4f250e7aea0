package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.FleetId;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.Wire;

/** A gateway whose stretch lies in the first of four cells. */
class ShareTest {
    private final Network network = Network.loopback(Credentials.generate());
    private final Map<String, ScriptedReplica> replicas = new TreeMap<>();
    private TestGateway front;
    private Owners owners;

    @BeforeEach
    void start() {
        network.fleet().adopt(new FleetId(7));
        for (int i = 0; i < 150; i++) {
            replicas.put("replica-" + i, new ScriptedReplica("replica-" + i, network));
        }
        owners = Owners.of(replicas.keySet());
        front = new TestGateway(1, network, () -> new TipId(1, 1, 1, new Hash(0, 0, 0, 1)));
        front.gateway.setStretch(new LoadStretch(0, 0.1, 10));
        front.gateway.setRoster(
                Rosters.of(1, replicas.keySet(), id -> replicas.get(id).endpoint()));
        eventually().until(() -> front.metric("replicas_ready") >= inCells(0, 1).size());
    }

    @AfterEach
    void stop() {
        front.close();
        replicas.values().parallelStream().forEach(ScriptedReplica::close);
    }

    @Test
    void callsGoToItsOwnCellThenToItsSpareAndThenFurtherThoughTheRosterStandsStill() throws IOException {
        eventually().until(() -> answeringCells().equals(Set.of(0)));

        inCells(0).forEach(replica -> replica.mood = Mood.UNREADY);
        eventually().until(() -> answeringCells().equals(Set.of(1)));

        inCells(0, 1).parallelStream().forEach(ScriptedReplica::close);
        assertThat(answeringCells()).isSubsetOf(2, 3);
    }

    @Test
    void listOfTheWholeFleetIsDealtLikeTheRosterAndAShortOneIsUsedWhole() {
        front.gateway.setReplicas(endpointsIn(0, 1, 2, 3));
        eventually().until(front.gateway::takesShare);
        eventually().until(() -> answeringCells().equals(Set.of(0)));

        front.gateway.setReplicas(endpointsIn(0, 3));
        eventually().until(() -> !front.gateway.takesShare());
        eventually().until(() -> answeringCells().equals(Set.of(0, 3)));
    }

    @Test
    void shortListAmongVeryManyGatewaysIsUsedOnlyInPart() {
        front.gateway.setStretch(new LoadStretch(0.5, 0.501, 1000));
        front.gateway.setReplicas(endpointsIn(0, 3));
        eventually().until(() -> !front.gateway.takesShare());

        eventually().until(() -> answeringReplicas(200), names -> names.size() <= 4 && !names.contains(""));
    }

    private List<Endpoint> endpointsIn(Integer... cells) {
        return inCells(cells).stream().map(ScriptedReplica::endpoint).toList();
    }

    private List<ScriptedReplica> inCells(Integer... cells) {
        return replicas.values().stream()
                .filter(replica -> List.of(cells).contains(owners.cellOf(replica.name)))
                .toList();
    }

    private Set<Integer> answeringCells() throws IOException {
        return answeringReplicas(10).stream()
                .map(id -> id.isEmpty() ? -1 : owners.cellOf(id))
                .collect(Collectors.toSet());
    }

    /** Of some queries that have owners, and some that have none. A refusal gives the empty name. */
    private Set<String> answeringReplicas(int queries) throws IOException {
        Set<String> names = new TreeSet<>();
        for (int i = 0; i < queries; i++) {
            Hash hash = new Hash(0, 0, 0, ThreadLocalRandom.current().nextLong());
            Wire.Response response =
                    front.send(Wire.request("GET", (i % 2 == 0 ? "/v1/transactions/" : "/v1/blocks/") + hash));
            names.add(response.status() == 200 ? response.body().split(" ", -1)[0] : "");
        }
        return names;
    }
}
