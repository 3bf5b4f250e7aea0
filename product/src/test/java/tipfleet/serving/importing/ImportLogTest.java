package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.message.Holdings;

class ImportLogTest {
    private static final Chain CHAIN = new Chain(1, null, List.of(), List.of(), null, 0, 200, List.of());
    private static final Holdings HELD = new Holdings(0, 0, List.of(), true, 0);

    private final List<String> lines = new ArrayList<>();
    private final ImportLog log = new ImportLog(lines::add, 0);

    @Test
    void aCatchUpThatEndsBetweenTwoSamplesIsSeenToStartAndEnd() {
        at(0, null, 0, "no peer is known");
        at(20, null, 0, null);
        at(900, null, 150, null);
        at(1_500, HELD, 190, null);
        at(9_000, HELD, 200, null);

        assertThat(lines)
                .containsExactly("catching up: 0 of 200 settled blocks (0%)", "caught up: 200 settled blocks in 1.5 s");
    }

    @Test
    void aLongCatchUpShowsItsProgressAndItsTroubleOnceAnInterval() {
        at(0, null, 20, null);
        at(1_000, null, 50, null);
        at(2_000, null, 100, null);
        at(3_000, null, 100, "the disk is full");
        at(4_000, null, 100, "the disk is full");
        at(6_000, null, 100, "the disk is full");
        at(7_000, HELD, 200, null);

        assertThat(lines)
                .containsExactly(
                        "catching up: 20 of 200 settled blocks (10%)",
                        "catching up: 100 of 200 settled blocks (50%)",
                        "the disk is full",
                        "caught up: 180 settled blocks in 7.0 s");
    }

    @Test
    void troubleThatComesAndGoesIsSampledAndItsEndIsWritten() {
        for (int millis = 0; millis < 1_000; millis += 20) {
            at(millis, HELD, 200, "cannot merge");
            at(millis + 10, HELD, 200, null);
        }
        at(2_000, HELD, 200, null);

        assertThat(lines).containsExactly("cannot merge", "importing normally");
    }

    private void at(long millis, Holdings holdings, long applied, String trouble) {
        log.update(
                new Importer.Progress(CHAIN, holdings, applied, 0, 0, List.of(), trouble),
                Duration.ofMillis(millis).toNanos());
    }
}
