package tipfleet.serving.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestSamplerTest {
    private final RequestSampler sampler = new RequestSampler();

    @Test
    void quietLoopTimesEveryRequest() {
        assertThat(IntStream.rangeClosed(1, 100).map(i -> sampler.weightOf(i * 5_000_000L)))
                .containsOnly(1);
    }

    @Test
    void busyLoopTimesFewWhichStandForAll() {
        int[] timed = IntStream.rangeClosed(1, 6400)
                .map(i -> sampler.weightOf(i * 1_000L))
                .filter(weight -> weight > 0)
                .toArray();

        assertThat(timed).hasSize(100);
        assertThat(IntStream.of(timed).sum()).isEqualTo(6400);
    }
}
