package tipfleet.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.LogCut;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ArchivedRewinds;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.StagedMark;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.StateMarks;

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
                .extracting(BlockExport.Wanted::hash)
                .containsExactly(first.hash(), second.hash(), tip.hash());
        assertThat(BlockExport.from(fleet, null).chain(abandoned.hash()))
                .extracting(BlockExport.Wanted::hash)
                .containsExactly(first.hash(), abandoned.hash());

        Files.delete(file("replica-1", second));
        assertThatThrownBy(() -> BlockExport.from(fleet, null).chain(tip.hash()))
                .hasMessageEndingWith("has block " + second.hash());
    }

    @Test
    void anArchiveWithNothingSealedGivesAWholeChainOrNamesTheMissingBlock() throws IOException {
        Archive archive = archiveWith(second, tip);
        for (Chain known : List.of(served(first, second, tip), Chain.EMPTY)) {
            assertThatThrownBy(() -> BlockExport.from(null, archive, known).chain(tip.hash()))
                    .hasMessageEndingWith("has block " + first.hash());
        }

        assertThat(BlockExport.from(null, archiveWith(first, second, tip), served(first, second, tip))
                        .chain(tip.hash()))
                .extracting(BlockExport.Wanted::hash)
                .containsExactly(first.hash(), second.hash(), tip.hash());
    }

    @Test
    void ofTwoFilesWithOneHashTheOneThatWasServedIsPrinted() throws IOException {
        Block corrected = new Block(
                second.height(),
                second.hash(),
                second.parent(),
                second.time(),
                second.transactions(),
                List.of(),
                second.ethereum());
        Archive archive = archiveWith(first, second, corrected, tip);

        for (Block block : List.of(second, corrected)) {
            for (Chain known : List.of(served(first, block), served(first, block, tip))) {
                BlockExport export = BlockExport.from(fleet, archive, known);
                assertThat(export.block(block.hash())).isEqualTo(block);
                assertThat(export.block(export.chain(block.hash()).getLast())).isEqualTo(block);
            }
        }
        assertThatThrownBy(() -> BlockExport.from(null, archive).block(second.hash()))
                .hasMessageContaining("different blocks")
                .hasMessageContaining(
                        new ArchivedBlocks(archive).key(EncodedBlock.of(second).info()))
                .hasMessageContaining(new ArchivedBlocks(archive)
                        .key(EncodedBlock.of(corrected).info()));
    }

    @Test
    void aBlockThatWasStagedForARewindIsPrintedOnlyOnceItHasBeenServed() throws IOException {
        Archive archive = archiveWith(first, tip);
        stage(archive, second);

        BlockExport before = BlockExport.from(null, archive, served(first, abandoned));
        assertThatThrownBy(() -> before.block(second.hash())).hasMessageContaining("no record of serving it");
        assertThatThrownBy(() -> before.chain(second.hash())).hasMessageContaining("no record of serving it");
        assertThat(BlockExport.from(null, archive, served(first, second, tip)).block(second.hash()))
                .isEqualTo(second);
    }

    @Test
    void aStagedBlockIsNotPrintedWhileNothingCanSayWhetherItWasServed() throws IOException {
        Archive archive = archiveWith(first);
        stage(archive, abandoned);
        Chain withUnreadableLog = served(Stream.iterate(first, parent -> names.child(parent, 1))
                .limit(300)
                .toArray(Block[]::new));

        for (Chain known : List.of(Chain.EMPTY, withUnreadableLog)) {
            BlockExport export = BlockExport.from(null, archive, known);
            assertThatThrownBy(() -> export.block(abandoned.hash())).hasMessageContaining("cannot be read");
            assertThat(export.block(first.hash())).isEqualTo(first);
        }
    }

    @Test
    void stagingHidesNoTipThatTheLogHasLost() throws IOException {
        Archive archive = archiveWith(first, abandoned);
        BlockExport export = BlockExport.from(null, archive, served(first));
        stage(archive, abandoned);
        assertThat(export.block(abandoned.hash()))
                .as("archived before it was staged")
                .isEqualTo(abandoned);

        stage(archive, second);
        RetiredBlocks retired = new RetiredBlocks(StoreFolder.in(fleet.resolve("replica-0")), archive);
        retired.keep(second.hash());
        while (retired.bytes() > 0) {
            retired.archiveOne();
        }
        assertThat(export.block(second.hash())).as("handed over by a replica").isEqualTo(second);
    }

    @Test
    void aTipThatCameByOneRewindIsPrintedInTheMiddleOfTheNext() throws IOException {
        Archive archive = archiveWith(first);
        stage(archive, second);
        stage(archive, tip);
        BlockInfo end = stage(archive, abandoned);
        Chain chain = served(first, second, tip).apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        List<Settled> kept = chain.recentSettled().subList(0, 1);
        List<Settled> removed = chain.recentSettled().subList(1, 2);
        Hash plan = new ArchivedRewinds(archive).put(RewindPlan.of(chain, removed, List.of(end)));
        Rewind rewind =
                new Rewind(kept.getFirst().block(), end, Finality.NONE, plan, 2, LogCut.of(chain, kept, removed));

        BlockExport export = BlockExport.from(
                null, archive, chain.apply(new ChainEvent.Frozen(rewind)).inGeneration(2));

        assertThat(export.block(second.hash())).isEqualTo(second);
        assertThat(export.block(tip.hash())).isEqualTo(tip);
    }

    @Test
    void theMarkOfAnExportedChainIsReadBackAndIsNoPartOfTheBlock() throws Exception {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BlockJson.write(first, 12, out);
        BlockJson.write(second, out);
        List<BlockJson.Exported> read = new ArrayList<>();

        BlockJson.readEach(new ByteArrayInputStream(out.toByteArray()), read::add);

        assertThat(read)
                .containsExactly(
                        new BlockJson.Exported(first, new StateMarks(true, 12, 0), null),
                        new BlockJson.Exported(second, 0, null));
    }

    @Test
    void aBlockOfAStreamMaySayThatItsBranchGoesOn() throws Exception {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BlockJson.write(first, out);
        String marked = "{\"head\":false," + out.toString(UTF_8).substring(1);
        List<BlockJson.Exported> read = new ArrayList<>();

        BlockJson.readEach(new ByteArrayInputStream(marked.getBytes(UTF_8)), read::add);

        assertThat(read).containsExactly(new BlockJson.Exported(first, 0, false));
    }

    @Test
    void aFolderWithNoReplicaIsNamed() throws IOException {
        Path empty = Files.createDirectory(fleet.resolve("empty"));
        assertThatThrownBy(() -> BlockExport.from(empty, null))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining(empty.toString());
    }

    private Archive archiveWith(Block... blocks) throws IOException {
        Archive archive = Archives.over(new FakeObjectStore());
        for (Block block : blocks) {
            EncodedBlock encoded = EncodedBlock.of(block);
            encoded.writeTo(fleet.resolve("upload"));
            new ArchivedBlocks(archive).upload(encoded.info(), fleet.resolve("upload"), Archives.TIMEOUT);
            Files.delete(fleet.resolve("upload"));
        }
        return archive;
    }

    private static BlockInfo stage(Archive archive, Block block) throws IOException {
        return new ArchivedBlocks(archive).stage(EncodedBlock.of(block), StagedMark.PLAIN, Archives.TIMEOUT);
    }

    /** All but the last are settled. */
    private static Chain served(Block... blocks) {
        GrowingChain chain = new GrowingChain(1);
        for (Block block : blocks) {
            chain.offer(EncodedBlock.of(block).info());
            chain.serve(EncodedBlock.of(block).info());
        }
        return chain.get();
    }

    private Path file(String replica, Block block) {
        return StoreFolder.in(fleet.resolve(replica)).block(block.hash());
    }
}
