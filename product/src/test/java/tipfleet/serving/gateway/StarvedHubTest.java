package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.http.Wire;

class StarvedHubTest {
    private static final String QUERY = Wire.request("GET", "/v1/tip");

    private final ScriptedReplica replica = new ScriptedReplica("replica");
    private final TestGateway front =
            new TestGateway(2, () -> new TipId(1, 1, 1, new Hash(0, 0, 0, 1)), replica.endpoint());
    private final List<Wire> clients = new ArrayList<>();

    @BeforeEach
    void awaitReplica() {
        front.awaitReady(1);
    }

    @AfterEach
    void stop() throws IOException {
        for (Wire client : clients) {
            client.close();
        }
        front.close();
        replica.close();
    }

    @Test
    void clientsAreRefusedWithoutWaitingForTheHubAndAnsweredOnceItHasCaughtUp() throws Exception {
        try (var _ = front.stall()) {
            eventually().until(() -> {
                ask();
                return !front.send(Wire.request("GET", "/metrics")).body().contains("tipfleet_query_shed_total 0.0");
            });
        }

        List<String> codes = new ArrayList<>();
        for (Wire client : clients) {
            Wire.Response response = client.read();
            codes.add(response.status() == 200 ? "" : response.at("/error/code"));
        }
        assertThat(codes).contains("overloaded");
        eventually().until(() -> front.send(QUERY).status() == 200);
    }

    @Test
    void gatewayWhoseHubStaysBehindSaysThatItIsStarved() {
        assertThat(front.gateway.isStarved()).isFalse();

        eventually().until(() -> {
            try (var _ = front.stall()) {
                // One for each of its loops.
                ask();
                ask();
                Thread.sleep(300);
            }
            return front.gateway.isStarved();
        });
    }

    private void ask() throws IOException {
        clients.add(new Wire(front.port()).send(QUERY));
    }
}
