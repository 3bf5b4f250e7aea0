package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void portsThatWereGivenOutAreLeftToTheirNodeAndNeverGivenAgain() {
        int first = FreePorts.findRange(3);

        for (int port = first; port < first + 3; port++) {
            assertThat(FreePorts.isFree("127.0.0.1", port)).isTrue();
            assertThat(FreePorts.claim(port, 1)).isFalse();
        }
    }

    @Test
    void aPortThatSomethingListensOnIsNotGiven() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(FreePorts.claim(listener.getLocalPort(), 1)).isFalse();
        }
    }
}
