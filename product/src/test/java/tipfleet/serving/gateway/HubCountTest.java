package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HubCountTest {
    private final HubCount count = new HubCount(8, 0);
    private long requests;
    private long nowNanos;

    @Test
    void loadThatASmallHostCanCarryNeverGetsASecondHub() {
        assertThat(afterASecondAt(0)).isEqualTo(1);
        assertThat(afterASecondAt(25_000)).isEqualTo(1);
    }

    @Test
    void hubsFollowARiseAtOnceUpToTheLoops() {
        assertThat(afterASecondAt(60_000)).isEqualTo(3);
        assertThat(afterASecondAt(1_000_000)).isEqualTo(8);
    }

    @Test
    void hubsOutlastALullButNotALastingFall() {
        afterASecondAt(100_000);

        for (int second = 0; second < 5; second++) {
            assertThat(afterASecondAt(100)).isEqualTo(4);
        }
        assertThat(afterASecondAt(100)).isEqualTo(1);
    }

    private int afterASecondAt(int rate) {
        requests += rate;
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        return count.update(requests, nowNanos);
    }
}
