package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.ImportsFirst.Lack;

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
    void replicaIsLateIfAFastLedgerOutrunsIt() {
        imports.setLacking(Lack.HEAD, true);
        miss(IntStream.range(0, 20));
        nowNanos += SECOND;

        miss(IntStream.range(1, 20));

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
