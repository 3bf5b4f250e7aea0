package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tipfleet.testing.Mutant;

/** {@code -Droom.seed=N} replays a seed, and {@code -Droom.seeds=N} runs so many from there. */
class RoomSimulationTest {
    @TempDir
    Path folder;

    static LongStream seeds() {
        Long first = Long.getLong("room.seed");
        return first == null
                ? LongStream.rangeClosed(1, 12)
                : LongStream.range(first, first + Long.getLong("room.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReplicaReachesTheHeadWithinItsBudget(long seed) {
        new RoomSimulation().accept(folder, seed);
    }

    static Stream<Arguments> plantedBugs() {
        return Stream.of(
                Arguments.of(new Mutant.Edit("storage.store.WindowRoom", "uploader.archive(block);", ""), "has let go"),
                Arguments.of(new Mutant.Edit("storage.store.BlockStore", "room.offloadOne()", "false"), "stalled"),
                Arguments.of(
                        new Mutant.Edit("storage.disk.DiskBudget", "reserved.addAndGet(more);", ""),
                        "the blocks and parts of"));
    }

    @ParameterizedTest
    @MethodSource("plantedBugs")
    void aPlantedBugIsCaught(Mutant.Edit bug, String complaint) {
        BiConsumer<Path, Long> simulation = new Mutant(List.of(bug)).instantiate(RoomSimulation.class);

        assertThatThrownBy(() -> LongStream.rangeClosed(1, 12).forEach(seed -> simulation.accept(folder, seed)))
                .cause()
                .hasMessageContaining(complaint);
    }
}
