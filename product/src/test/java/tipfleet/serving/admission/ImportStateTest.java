package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.ImportsFirst.Lack;
import tipfleet.testing.KnownIssue;

class ImportStateTest {
    private long nowNanos;
    private final ImportsFirst imports = new ImportsFirst(() -> 1, List.of(), () -> nowNanos);

    @Test
    void replicaIsLateOnceItHasStoredNothingForASecond() {
        assertThat(imports.state()).isEqualTo(ImportState.CURRENT);
        for (int stored = 0; stored < 7; stored++) {
            miss(IntStream.range(stored, 7));
            assertThat(imports.state()).isEqualTo(ImportState.GAINING);
            nowNanos += SECOND;
            assertThat(imports.state()).isEqualTo(ImportState.LATE);
        }
    }

    @Test
    void replicaIsLateAtOnceIfOthersWaitForIt() {
        miss(IntStream.of(1));
        imports.setLacking(Lack.TIP, true);
        nowNanos += SECOND / 20;

        assertThat(imports.state()).isEqualTo(ImportState.LATE);
    }

    @Test
    void orIfItIsOverloaded() {
        miss(IntStream.of(1));
        imports.setLacking(Lack.TIP, true);
        imports.overloaded(nowNanos);

        assertThat(imports.state()).isEqualTo(ImportState.LATE);
    }

    @Test
    void replicaIsLateIfAFastLedgerOutrunsIt() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 20));
        nowNanos += SECOND;

        miss(IntStream.range(1, 20));

        assertThat(imports.state()).isEqualTo(ImportState.LATE);
    }

    @Test
    void replicaThatGainsOnTheLedgerIsNotLateWithItsBacklog() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 20));

        for (int step = 1; step < 9; step++) {
            miss(IntStream.range(3 * step, 20 + step));
            nowNanos += 2 * SECOND;
            assertThat(imports.state()).isEqualTo(ImportState.GAINING);
        }

        nowNanos += SECOND;
        assertThat(imports.state()).isEqualTo(ImportState.LATE);
    }

    /** It has stored two blocks in the time of one, but cannot yet know that the ledger is slower. */
    @Test
    void replicaIsNotLateAsItBeginsToGain() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 20));
        nowNanos += 2 * SECOND;

        miss(IntStream.range(2, 21));

        KnownIssue.shows(() -> assertThat(imports.state()).isEqualTo(ImportState.GAINING));
    }

    @Test
    void replicaIsLateAgainOnceItsBacklogStopsShrinking() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 20));

        for (int second = 1; second <= 15; second++) {
            nowNanos += SECOND;
            miss(IntStream.range(3 + second, 20 + second));
            assertThat(imports.state()).isEqualTo(second < 10 ? ImportState.GAINING : ImportState.LATE);
        }
    }

    @Test
    void replicaIsLateOnceItsBacklogGrowsAgain() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 40));
        nowNanos += 10 * SECOND;
        miss(IntStream.range(38, 40));
        nowNanos += 10 * SECOND;

        miss(IntStream.range(39, 59));

        KnownIssue.shows(() -> assertThat(imports.state()).isEqualTo(ImportState.LATE));
    }

    @Test
    void backlogThatHasEndedExcusesNoLaterBlock() {
        miss(IntStream.range(0, 20));
        miss(IntStream.empty());

        miss(IntStream.of(20));
        nowNanos += SECOND;

        assertThat(imports.state()).isEqualTo(ImportState.LATE);
    }

    @Test
    void lostBlockStopsCountingThoughLaterOnesAreStored() {
        for (int later = 1; later <= 15; later++) {
            miss(IntStream.of(0, later));
            miss(IntStream.of(0));
            nowNanos += 2 * SECOND;
        }

        assertThat(imports.state()).isEqualTo(ImportState.CURRENT);
    }

    private void miss(IntStream blocks) {
        imports.setMissing(blocks.mapToObj(i -> new Hash(i, 0, 0, 0)).toList());
    }
}
