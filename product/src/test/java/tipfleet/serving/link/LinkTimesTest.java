package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkTimesTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void replicaThatWaitsForTheArchiveIsPingedOnlyAfterTwoReadsCouldHaveEnded() {
        var times = new LinkTimes();
        times.heard(0);

        assertThat(times.isQuiet(10 * MILLISECOND, false)).isTrue();
        assertThat(times.isQuiet(60 * MILLISECOND, true)).isFalse();
        assertThat(times.isQuiet(100 * MILLISECOND, true)).isTrue();
    }
}
