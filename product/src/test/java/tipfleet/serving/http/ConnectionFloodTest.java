package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.serving.gateway.TestGateway;

class ConnectionFloodTest {
    /** More than one turn of a loop accepts. */
    private static final int CROWD = 300;

    private static final String REQUEST = Wire.request("GET", "/health/live");

    private final TestGateway gateway = new TestGateway(1, () -> null);
    private final List<Wire> clients = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (Wire client : clients) {
            client.close();
        }
        gateway.close();
    }

    @Test
    void aClientBehindACrowdThatHasGivenUpIsRefusedAtOnceAndThenServed() throws Exception {
        try (AutoCloseable _ = gateway.stall()) {
            for (int i = 0; i < CROWD; i++) {
                new Wire(gateway.port()).send(REQUEST).close();
            }
            clients.add(new Wire(gateway.port()).send(REQUEST));
        }

        Wire.Response refusal = clients.getFirst().read();

        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.headers()).containsKey("Retry-After").containsEntry("Connection", "close");
        assertThat(refusal.at("/error/code")).isEqualTo("too_many_connections");
        TestServer.eventually().until(() -> gateway.send(REQUEST).status() == 200);
    }

    @Test
    void aCrowdThatStillWaitsIsServed() throws Exception {
        try (AutoCloseable _ = gateway.stall()) {
            for (int i = 0; i < CROWD; i++) {
                clients.add(new Wire(gateway.port()).send(REQUEST));
            }
        }

        for (Wire client : clients) {
            assertThat(client.read().status()).isEqualTo(200);
        }
    }
}
