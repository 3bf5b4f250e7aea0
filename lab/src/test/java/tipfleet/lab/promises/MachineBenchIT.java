package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineBenchIT {
    @Test
    void missedGoalEndsWithOneAndSaysWhatEachPartUsed(@TempDir Path folder) throws Exception {
        String options = "--rate 200 --warm-up 1s --duration 2s --block-size 20KB --replicas 1 --wait-goal 0s";

        var result = Launcher.run((Object[]) ("bench machine --dir " + folder + " " + options).split(" ", -1));

        assertThat(result.out())
                .contains("0 wrong, 0 stale", "Missed: 200 requests/s", "Full: ")
                .containsPattern("(?s)\nclient .*\ncoordinator .*\nfeed .*\ngateway .*\nreplica ");
        assertThat(result.status()).isEqualTo(1);
        assertThat(folder).isEmptyDirectory();
    }
}
