package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunPolicy;

class StaggeredMergesTest {
    private static final RunPolicy EIGHT_SEGMENTS_MERGE = new RunPolicy(6, 0, 8, 2 << 10, 7, 3);

    @Test
    void aBusyReplicaPutsOffAMergeButNotForEver(@TempDir Path own) throws IOException {
        try (StoreFleet fleet = new StoreFleet(own, 1, 0, 1L << 32, new RunPolicy(2, 0, 4, 1 << 20, 7, 3))) {
            fleet.paced = true;
            fleet.busy = true;
            fleet.start("replica-0");
            fleet.grow(11);
            fleet.rest();
            assertThat(new ArchivedCatalogs(fleet.archive).read().runs(Indexes.HISTORY))
                    .hasSize(4);

            fleet.rest();

            assertThat(new ArchivedCatalogs(fleet.archive).read().runs(Indexes.HISTORY))
                    .hasSize(1);
        }
    }

    @Test
    void replicasMergeOneAfterAnother(@TempDir Path folder) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 1, 0, 1L << 32, EIGHT_SEGMENTS_MERGE)) {
            fleet.paced = true;
            for (String id : List.of("a", "b", "c")) {
                fleet.start(id);
            }
            fleet.skippedTasks.add("merge");
            // Another source would give the hashes that the fleet gives to its rivals.
            RandomBlocks names = fleet.names;
            Stream.iterate(names.block(5, Stores.ORIGIN, 40), block -> names.child(block, 40))
                    .limit(50)
                    .forEach(block -> fleet.repost(new Block(
                            block.height(),
                            block.hash(),
                            block.parent(),
                            2 * block.height(),
                            block.transactions(),
                            block.accounts(),
                            block.ethereum())));
            fleet.grow(50);
            fleet.rest();
            fleet.skippedTasks.clear();

            List<Long> merged = new ArrayList<>();
            for (int round = 0; round < 8; round++) {
                fleet.round();
                merged.add(fleet.stores.keySet().stream()
                        .filter(id -> hasMerged(fleet, id))
                        .count());
            }

            assertThat(merged).containsSubsequence(1L, 2L, 3L);
            assertThat(new ArchivedCatalogs(fleet.archive).read().runs(Indexes.HISTORY))
                    .hasSize(1);
        }
    }

    private static boolean hasMerged(StoreFleet fleet, String id) {
        try (Stream<Path> parts = Files.list(StoreFolder.in(fleet.data(id)).runs())) {
            return parts.anyMatch(
                    part -> part.getFileName().toString().startsWith("HISTORY-%016x-%016x".formatted(5, 52)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
