package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import org.junit.jupiter.api.Test;

class SocketBacklogTest {
    @Test
    void twoPausesOfAQuietPortAreNoFlood() {
        var backlog = new SocketBacklog();

        assertThat(backlog.isTooOld(0, SECOND)).isFalse();
        assertThat(backlog.isTooOld(60 * SECOND, 61 * SECOND)).isFalse();
    }
}
