package tipfleet.storage.store;

import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Ddisaster.seed=N} replays a seed, and {@code -Ddisaster.seeds=N} runs so many from there. */
class DisasterSimulationTest {
    @TempDir
    Path folder;

    /** The second has found a defect. */
    static LongStream seeds() {
        Long first = Long.getLong("disaster.seed");
        return first == null
                ? LongStream.of(2, 45)
                : LongStream.range(first, first + Long.getLong("disaster.seeds", 1));
    }

    static Stream<Arguments> runs() {
        return LevelPlan.withEach(seeds());
    }

    @ParameterizedTest
    @MethodSource("runs")
    void noStepBackGivesAWrongAnswerOrLosesWhatHadACopy(long seed, LevelPlan levels) {
        new DisasterSimulation(false, levels).accept(folder, seed);
    }

    @ParameterizedTest
    @MethodSource("runs")
    void norDoesABackupOfALostHistoryThatIsPutBack(long seed, LevelPlan levels) {
        new DisasterSimulation(true, levels).accept(folder, seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesAStepBackAcrossFolds(long seed) {
        new DisasterSimulation(true, seed % 4 < 2 ? LevelPlan.ONE : LevelPlan.RISING, Stores.FOLDING)
                .accept(folder, seed);
    }
}
