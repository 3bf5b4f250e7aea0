package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.blockfile.RandomBlocks;

class BlockExportTest {
    private final RandomBlocks names = new RandomBlocks(1, 8, 100);
    private final Block first = names.block(10, Stores.ORIGIN, 5);
    private final Block abandoned = names.child(first, 5);
    private final Block second = names.child(first, 5);
    private final Block tip = names.child(second, 5);

    @TempDir
    Path fleet;

    @BeforeEach
    void fillTwoReplicas() throws IOException {
        for (String replica : List.of("replica-0", "replica-1")) {
            try (BlockStore store = Stores.open(fleet.resolve(replica))) {
                Stores.addAndSettle(store, first, false);
                Stores.addAndSettle(store, second, false);
                Stores.addAndSettle(store, abandoned, true);
                Stores.add(store, tip);
            }
        }
    }

    @Test
    void finalAbandonedAndUnsettledBlocksAreExportedWhileTheStoreIsOpen() throws IOException {
        try (BlockStore _ = Stores.open(fleet.resolve("replica-0"))) {
            BlockExport archive = BlockExport.from(fleet.resolve("replica-0"), null);
            for (Block block : List.of(first, abandoned, tip)) {
                assertThat(archive.block(block.hash())).isEqualTo(block);
            }
        }
    }

    @Test
    void aDamagedCopyGivesWayToAnotherReplicasAndIsNeverPrinted() throws IOException {
        Stores.flipBit(file("replica-0", abandoned), 500);
        assertThat(BlockExport.from(fleet, null).block(abandoned.hash())).isEqualTo(abandoned);

        Files.delete(file("replica-1", abandoned));
        assertThatThrownBy(() -> BlockExport.from(fleet, null).block(abandoned.hash()))
                .hasMessageContainingAll("replica-0", "checksum");
    }

    @Test
    void aChainIsWholeOrRefused() throws IOException {
        Files.delete(file("replica-0", second));
        assertThat(BlockExport.from(fleet, null).chain(tip.hash()))
                .containsExactly(first.hash(), second.hash(), tip.hash());
        assertThat(BlockExport.from(fleet, null).chain(abandoned.hash()))
                .containsExactly(first.hash(), abandoned.hash());

        Files.delete(file("replica-1", second));
        assertThatThrownBy(() -> BlockExport.from(fleet, null).chain(tip.hash()))
                .hasMessageEndingWith("has block " + second.hash());
    }

    @Test
    void aFolderWithNoReplicaIsNamed() throws IOException {
        Path empty = Files.createDirectory(fleet.resolve("empty"));
        assertThatThrownBy(() -> BlockExport.from(empty, null))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining(empty.toString());
    }

    private Path file(String replica, Block block) {
        return StoreFolder.in(fleet.resolve(replica)).block(block.hash());
    }
}
