package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The {@link RoomSimulation}'s faults, in a fleet that shares its history and is wiped again and again, so that its replicas borrow blocks. */
class BorrowingSimulationTest extends RoomSimulation {
    private static final int ROOM_UNITS = 400;

    private long mostBorrowed;

    static LongStream seeds() {
        return Long.getLong("room.seed") == null ? LongStream.rangeClosed(1, 2) : RoomSimulationTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReplicaReachesTheHeadAndAnswersRightly(long seed, @TempDir Path folder) {
        accept(folder, seed);

        assertThat(mostBorrowed).isPositive();
    }

    @Override
    void begin(ImportFleet fleet) throws IOException {
        fleet.hasStates = true;
        for (int i = 0; i < 9; i++) {
            fleet.join(ROOM_UNITS);
        }
        fleet.grow(5 * ImportFleet.SEGMENT_BLOCKS - 1, 1);
    }

    @Override
    void disturb(ImportFleet fleet) throws IOException {
        ImportNode node = fleet.nodes.get(fleet.random.nextInt(fleet.nodes.size()));
        if (node.isRunning() && fleet.random.nextInt(3) == 0) {
            node.wipe();
            node.downloadsShare = fleet.random.nextBoolean();
        }
        for (ImportNode each : fleet.running().toList()) {
            mostBorrowed = Math.max(mostBorrowed, each.store.usage().borrowedBlocks());
            if (each.store.usage().borrowedBlocks() > 0
                    && each.holds(fleet.chain.get().head())
                    && fleet.servesHead()) {
                int _ = fleet.refusals(each);
            }
        }
    }
}
