package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;

/** Connections that send nothing, of which a balancer may have closed some. */
final class IdleConnections implements AutoCloseable {
    private final List<Wire> wires = new ArrayList<>();

    /** Returns the last one. */
    Wire open(int count, int port, String from) throws IOException {
        int wanted = wires.size() + count;
        while (wires.size() < wanted) {
            try {
                wires.add(new Wire(port, from));
            } catch (SocketException e) {
                // HAProxy's rejection can arrive before connect() returns.
                assertThat(e).hasMessageContaining("reset");
                assertThat(wires.size()).isGreaterThan(4490);
            }
        }
        return wires.getLast();
    }

    @Override
    public void close() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
    }
}
