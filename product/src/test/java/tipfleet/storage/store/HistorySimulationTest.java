package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tipfleet.testing.HistoryBug;
import tipfleet.testing.Mutant;

/** {@code -Dhistory.seed=N} replays a seed, and {@code -Dhistory.seeds=N} runs so many from there. */
class HistorySimulationTest {
    @TempDir
    Path folder;

    /** All but the first have found a defect. */
    static LongStream seeds() {
        Long first = Long.getLong("history.seed");
        return first == null
                ? LongStream.of(1, 4, 5, 10, 82)
                : LongStream.range(first, first + Long.getLong("history.seeds", 1));
    }

    static Stream<Arguments> runs() {
        return LevelPlan.withEach(seeds());
    }

    @ParameterizedTest
    @MethodSource("runs")
    void noFaultGivesAWrongAnswerOrLosesHistory(long seed, LevelPlan levels) {
        new HistorySimulation(levels).accept(folder, seed);
    }

    static LongStream foldingSeeds() {
        return System.getProperty("history.seed") == null ? LongStream.rangeClosed(1, 4) : seeds();
    }

    @ParameterizedTest
    @MethodSource("foldingSeeds")
    void foldsSurviveEveryFault(long seed) {
        new HistorySimulation(seed % 4 < 2 ? LevelPlan.ONE : LevelPlan.RISING, true).accept(folder, seed);
    }

    @ParameterizedTest
    @MethodSource("foldingSeeds")
    void rewindsSurviveEveryFault(long seed) {
        new HistorySimulation(LevelPlan.ONE, seed % 4 < 2).withRewinds().accept(folder, seed);
    }

    @Test
    void historyHostsSurviveEveryFault() {
        new HistorySimulation(LevelPlan.ONE, true).withHosts().accept(folder, Long.getLong("history.seed", 1) | 1);
    }

    @ParameterizedTest
    @EnumSource
    void aPlantedBugIsCaught(HistoryBug bug) {
        BiConsumer<Path, Long> simulation = new Mutant(bug.edits).instantiate(HistorySimulation.class);

        assertThatThrownBy(() -> LongStream.rangeClosed(1, 12).forEach(seed -> simulation.accept(folder, seed)))
                .isInstanceOf(AssertionError.class)
                .cause()
                .isInstanceOfAny(AssertionError.class, IllegalStateException.class);
    }
}
