package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.disk.Eviction;

/** On a disk full of unsealed blocks, the importer and a cut both make room, and choose the same block. One refusal undoes a whole cut. */
class RacingEvictionsTest {
    private static final String ID = "replica-0";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLoserGetsItsRoomAtWhicheverCallItIsOvertaken(boolean blocksAreArchived) throws IOException {
        int call = 0;
        while (race(call, blocksAreArchived)) {
            call++;
        }

        assertThat(call).as("the calls of an offloading").isGreaterThan(3);
    }

    /** Returns false if the first request had its room before that call to the archive. */
    private boolean race(int call, boolean blocksAreArchived) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder.resolve("at-" + call), 3, 1, SharedHistoryTest.BARE)) {
            fleet.skippedTasks.addAll(blocksAreArchived ? Upkeep.SEALING : Set.of(Upkeep.SEAL, "upload"));
            fleet.grow(8);
            fleet.round();
            BlockStore store = fleet.stores.get(ID);
            long free = freeBytes(store);
            try (Resources winners = new Resources()) {
                AtomicBoolean overtaken = new AtomicBoolean();
                // The winner's block takes all the room that its eviction has made, so the loser must evict another.
                fleet.line(ID).interruptAfter(call, () -> {
                    overtaken.set(true);
                    assertThatCode(() -> {
                                reserve(store, free + 1).close();
                                winners.add(reserve(store, freeBytes(store) - free));
                            })
                            .doesNotThrowAnyException();
                });

                assertThatCode(() -> reserve(store, free + 1).close())
                        .as("overtaken at call " + call)
                        .doesNotThrowAnyException();

                fleet.line(ID).heal();
                fleet.round();
                assertThat(fleet.refusals(ID)).isZero();
                return overtaken.get();
            }
        }
    }

    /** In whole blocks of the file system. */
    private static long freeBytes(BlockStore store) {
        long bytes = store.usage().budgetBytes() - store.usage().usedBytes();
        return DiskBudget.onDisk(bytes + 1) - DiskBudget.onDisk(1);
    }

    private static StagedFile reserve(BlockStore store, long bytes) throws IOException {
        BlockHeader header = new BlockHeader(0, Stores.ORIGIN, Stores.ORIGIN, 0, 0);
        return store.stage(new BlockInfo(header, bytes, Stores.ORIGIN), Eviction.ANY);
    }
}
