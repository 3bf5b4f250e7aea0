package tipfleet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void rehearsalKeepsAnsweringEveryQueryAfterDeletingItsFiles(@TempDir Path parent) throws IOException {
        try (Rehearsal rehearsal = Rehearsal.open(parent)) {
            assertThat(parent).isNotEmptyDirectory();

            // More than one pass over the queries. A round throws at any refusal.
            for (int round = 0; round < 400; round++) {
                rehearsal.round();
            }

            assertThat(parent).isEmptyDirectory();
        }
    }

    @Test
    void rehearsalThatIsStoppedAtOnceLeavesNothing(@TempDir Path parent) throws IOException {
        Rehearsal.open(parent).close();

        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void unfinishedWarmUpKeepsNoReplicaOutPastItsLimit() {
        try (WarmUp warmUp = WarmUp.start(Duration.ofNanos(1))) {
            assertThat(warmUp.isWorthWaitingFor()).isFalse();
        }
    }
}
