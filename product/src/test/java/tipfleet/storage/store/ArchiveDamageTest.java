package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ScratchFiles;
import tipfleet.storage.search.HistoryUnavailableException;

/** No good copy is deleted in favour of a damaged one in the archive, and a loss is reported. */
class ArchiveDamageTest {
    private static final String ID = "replica-0";
    private static final long ROOMY = 1L << 32;

    enum Damage {
        FLIPPED_BIT,
        CUT_SHORT,
        UNREADABLE,
        DELETED
    }

    @TempDir
    Path folder;

    private StoreFleet fleet;

    @AfterEach
    void close() {
        fleet.close();
    }

    @ParameterizedTest
    @EnumSource
    void blocksThatAreDamagedBeforeTheyAreSealedAreMendedFirst(Damage damage) throws IOException {
        uploadWithoutSealing();
        List<Block> served = List.of(fleet.chain.get(3), fleet.abandoned.getFirst());
        for (Block block : served) {
            inflict(damage, key(block));
        }

        fleet.skippedTasks.remove("seal");
        fleet.rest();

        assertThat(fleet.stores.get(ID).usage().sealedHeight()).isGreaterThan(20);
        for (Block block : served) {
            assertThat(exported(block)).isEqualTo(block);
        }
    }

    @Test
    void aReplicaThatRetiresAnAbandonedTipLateMendsItThoughADamagedParityNamesIt() throws IOException {
        uploadWithoutSealing();
        fleet.skippedTasks.remove("seal");
        fleet.skippedTasks.add("retire");
        fleet.rest();
        Path kept = StoreFolder.in(fleet.data(ID)).kept();
        assertThat(kept).isNotEmptyDirectory();
        inflict(Damage.FLIPPED_BIT, key(fleet.abandoned.getFirst()));
        for (String key : fleet.bucket.keys()) {
            if (key.startsWith(ArchiveKeys.PARITY)) {
                inflict(Damage.FLIPPED_BIT, key);
            }
        }

        fleet.skippedTasks.remove("retire");
        fleet.rest();

        assertThat(kept).isEmptyDirectory();
        assertThat(exported(fleet.abandoned.getFirst())).isEqualTo(fleet.abandoned.getFirst());
    }

    @Test
    void anAbandonedTipIsKeptEvenIfTheFolderForThatIsGone() throws IOException {
        uploadWithoutSealing();
        Block abandoned = fleet.abandoned.getFirst();
        inflict(Damage.DELETED, key(abandoned));
        Files.delete(StoreFolder.in(fleet.data(ID)).kept());

        fleet.skippedTasks.remove("seal");
        fleet.rest();

        assertThat(exported(abandoned)).isEqualTo(abandoned);
    }

    @Test
    void aPartOfHeadersThatIsDamagedOnArrivalIsMendedBeforeACatalogNamesIt() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.skippedTasks.add("collect");
        Set<String> damaged = ConcurrentHashMap.newKeySet();
        fleet.bucket.damageOnArrival(key -> key.contains("/BLOCKS-") && damaged.add(key));
        fleet.grow(20);
        fleet.rest();
        fleet.wipe(ID);
        fleet.rest();

        assertThat(damaged).isNotEmpty();
        assertThat(fleet.refusals(ID)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"blocks/", "/BLOCKS-"})
    void whatIsDamagedOnArrivalAgainAndAgainIsNotLetGo(String kind) throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.skippedTasks.add("collect");
        Map<String, Integer> writes = new ConcurrentHashMap<>();
        fleet.bucket.damageOnArrival(key -> key.contains(kind) && writes.merge(key, 1, Integer::sum) <= 3);
        fleet.grow(20);
        fleet.rest();

        assertThat(fleet.stores.get(ID).usage().sealedHeight()).isGreaterThan(20);
        assertThat(exported(fleet.chain.getFirst())).isEqualTo(fleet.chain.getFirst());
        assertThat(exported(fleet.abandoned.getFirst())).isEqualTo(fleet.abandoned.getFirst());
        fleet.wipe(ID);
        fleet.rest();
        assertThat(fleet.refusals(ID)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void theScrubMendsASealedBlockAndAPart(Damage damage) throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.grow(5);
        fleet.rest();
        Block block = fleet.chain.getFirst();
        inflict(damage, key(block));
        inflict(
                damage,
                fleet.bucket.keys().stream()
                        .filter(key -> key.contains("/BLOCKS-"))
                        .findFirst()
                        .orElseThrow());

        fleet.rest();

        assertThat(fleet.stores.get(ID).counters().archiveMended.sum()).isEqualTo(2);
        assertThat(exported(block)).isEqualTo(block);
    }

    @Test
    void theScrubReportsTheLossOfAnAbandonedTip() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.grow(12);
        fleet.rest();
        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isZero();
        deleteParityAndSpares();
        inflict(Damage.CUT_SHORT, key(fleet.abandoned.getFirst()));

        fleet.rest();
        fleet.rest();

        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isPositive();
    }

    @Test
    void anOutageIsNotDamage() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, SharedHistoryTest.BARE);
        fleet.grow(20);
        fleet.bucket.setAway(true);
        assertThat(fleet.refusals(ID)).isPositive();
        fleet.rest();
        fleet.bucket.setAway(false);
        fleet.rest();

        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isZero();
        assertThat(fleet.stores.get(ID).counters().archiveMended.sum()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aQueryThatMeetsALostBlockRaisesTheAlarmAtOnce(Damage damage) throws IOException {
        queryADamagedBlock(damage, false);

        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isOne();
    }

    private void queryADamagedBlock(Damage damage, boolean withParity) throws IOException {
        fleet = new StoreFleet(folder, 2, 1, SharedHistoryTest.BARE);
        fleet.grow(30);
        Block block = fleet.chain.stream()
                .filter(each -> each.transactions().size() >= 40)
                .findFirst()
                .orElseThrow();
        // The scrub rests for a while after a start, so only the query can lead to the block.
        fleet.stop(ID);
        fleet.start(ID);
        if (!withParity) {
            deleteParityAndSpares();
        }
        inflict(damage, key(block));

        try (Snapshot snapshot = fleet.stores.get(ID).pin(fleet.chain.getLast().hash())) {
            assertThatThrownBy(Stores.waiting(() -> snapshot.transactions(block.header(), 0, 100))::run)
                    .isInstanceOf(HistoryUnavailableException.class);
        }
        fleet.round();
    }

    @ParameterizedTest
    @EnumSource
    void aPartAtWhichAQueryFailsIsMendedOutOfTurn(Damage damage) throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.grow(14);
        fleet.rest();
        // The scrub rests for longer than this after a start.
        fleet.stop(ID);
        Folders.delete(StoreFolder.in(fleet.data(ID)).runs());
        fleet.skippedTasks.addAll(List.of("refill", "merge"));
        fleet.start(ID);
        String key = fleet.bucket.keys().stream()
                .filter(each -> each.contains("/TRANSACTIONS-"))
                .findFirst()
                .orElseThrow();
        inflict(damage, key);

        assertThat(fleet.refusals(ID)).isPositive();
        for (int round = 0; round < 5; round++) {
            fleet.round();
        }

        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void damagedBytesThatAQueryHasMetAreNotRememberedOnceTheBlockIsMended() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, SharedHistoryTest.BARE);
        fleet.grow(14);
        Map<String, byte[]> sound = new HashMap<>();
        for (Block block : fleet.chain.subList(0, 6)) {
            byte[] file = fleet.bucket.get(key(block), Archives.TIMEOUT).orElseThrow();
            sound.put(key(block), file);
            fleet.bucket.put(key(block), new byte[file.length], Archives.TIMEOUT);
        }
        assertThat(fleet.refusals(ID)).isPositive();

        for (Map.Entry<String, byte[]> object : sound.entrySet()) {
            fleet.bucket.put(object.getKey(), object.getValue(), Archives.TIMEOUT);
        }

        assertThat(fleet.refusals(ID)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aQueryThatMeetsADamagedBlockHasItRebuiltAtOnce(Damage damage) throws IOException {
        queryADamagedBlock(damage, true);

        assertThat(fleet.stores.get(ID).counters().archiveMended.sum()).isOne();
        assertThat(fleet.refusals(ID)).isZero();
    }

    /** Each in turn, with no copy on a disk. The scrub must make good each loss, or a later one would be the second in its stripe. */
    @ParameterizedTest
    @EnumSource
    void noSingleObjectIsNeeded(Damage damage) throws IOException {
        growAndEvict();
        List<String> keys = List.of(
                firstKey("parity/.*"),
                key(fleet.chain.getFirst()),
                key(fleet.chain.get(1)),
                key(fleet.abandoned.getFirst()),
                firstKey(".*/BLOCKS-.*spare"),
                firstKey(".*/BLOCKS-.*"));

        for (String key : keys) {
            inflict(damage, key);
            assertEveryBlockIsExported();
            fleet.wipe(ID);
            for (int rest = 0; rest < 3; rest++) {
                fleet.rest();
            }
            assertThat(fleet.stores.get(ID).counters().archiveLost.sum())
                    .as(key)
                    .isZero();
            assertThat(fleet.refusals(ID)).as(key).isZero();
        }
    }

    @Test
    void theScrubProtectsWhatAnEarlierReleaseSealed() throws IOException {
        growAndEvict();
        deleteParityAndSpares();
        for (int rest = 0; rest < 6; rest++) {
            fleet.rest();
        }

        inflict(Damage.DELETED, key(fleet.chain.getFirst()));
        inflict(Damage.DELETED, key(fleet.abandoned.getFirst()));
        inflict(Damage.DELETED, firstKey(".*/BLOCKS-.*"));

        assertEveryBlockIsExported();
        assertThat(fleet.stores.get(ID).counters().archiveMended.sum()).isZero();
    }

    @Test
    void objectsInColdStorageAreNeitherCalledLostNorDeleted() throws IOException {
        growAndEvict();
        List<String> cold = List.of(firstKey("parity/.*"), key(fleet.chain.getFirst()));
        fleet.bucket.refuse(cold::contains);
        for (int rest = 0; rest < 6; rest++) {
            fleet.rest();
        }

        assertThat(fleet.stores.get(ID).counters().archiveRefused.sum()).isPositive();
        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isZero();
        assertThat(fleet.bucket.keys()).containsAll(cold);
    }

    @Test
    void parityThatCannotBeReadForAWhileIsKeptAndStillRebuildsAMissingBlock() throws IOException {
        growAndEvict();
        inflict(Damage.DELETED, key(fleet.chain.getFirst()));
        fleet.bucket.cutAnswers(key -> key.startsWith(ArchiveKeys.PARITY));
        for (int rest = 0; rest < 3; rest++) {
            fleet.rest();
        }

        fleet.bucket.cutAnswers(_ -> false);
        fleet.rest();

        assertThat(fleet.bucket.keys()).contains(key(fleet.chain.getFirst()));
        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isZero();
        assertThat(fleet.stores.get(ID).counters().archiveRefused.sum()).isPositive();
    }

    @Test
    void damagedParityStaysWhileOneOfItsBlocksIsBadToo() throws IOException {
        growAndEvict();
        String parity = firstKey("parity/.*");
        inflict(Damage.CUT_SHORT, parity);
        inflict(Damage.FLIPPED_BIT, key(fleet.chain.getFirst()));
        for (int rest = 0; rest < 3; rest++) {
            fleet.rest();
        }

        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isPositive();
        assertThat(fleet.bucket.keys()).contains(parity);
    }

    /** Each replica checks every other 32 heights, and one of them never gets to it. */
    @ParameterizedTest
    @EnumSource
    void theScrubProtectsAllOfABadStripeAtOnce(Damage damage) throws IOException {
        fleet = new StoreFleet(folder, 2, 2, ROOMY);
        fleet.skippedTasks.add("collect");
        fleet.grow(50);
        fleet.rest();
        deleteParityAndSpares();
        ProtectedBlocks protection = new ProtectedBlocks(fleet.archive);
        List<BlockInfo> stripe = fleet.log.stream()
                .limit(fleet.catalog().settledCount())
                .map(Settled::block)
                .toList();
        protection.protect(stripe, ProtectedBlocks.Originals.NONE, ScratchFiles.in(folder));
        inflict(damage, firstKey("parity/.*"));

        fleet.stuck.add("replica-1");
        fleet.skippedTasks.remove("collect");
        for (int rest = 0; rest < 4; rest++) {
            fleet.rest();
        }

        for (BlockInfo block : stripe) {
            assertThat(protection.rebuild(block, folder.resolve("rebuilt")))
                    .as("%s", block)
                    .isTrue();
        }
    }

    private void growAndEvict() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, SharedHistoryTest.BARE);
        fleet.found(1);
        fleet.grow(18);
        fleet.rest();
    }

    private void assertEveryBlockIsExported() throws IOException {
        long sealed = fleet.stores.get(ID).inventory().sealedCount();
        fleet.remembered = fleet.log.size() - (int) sealed;
        BlockExport export = BlockExport.from(null, fleet.archive, fleet.granted());
        fleet.remembered = Integer.MAX_VALUE;
        assertThat(sealed).isGreaterThan(12);
        for (Settled entry : fleet.log.subList(0, (int) sealed)) {
            assertThat(EncodedBlock.of(export.block(entry.block().hash())).info())
                    .isEqualTo(entry.block());
        }
    }

    private String firstKey(String pattern) {
        return fleet.bucket.keys().stream()
                .filter(key -> key.matches(pattern))
                .findFirst()
                .orElseThrow();
    }

    private void deleteParityAndSpares() throws IOException {
        for (String key : fleet.bucket.keys()) {
            if (key.startsWith(ArchiveKeys.PARITY) || key.endsWith(ArchiveKeys.SPARE)) {
                inflict(Damage.DELETED, key);
            }
        }
    }

    /** Afterwards the replica has had its look at each block, and the scrub stays off. */
    private void uploadWithoutSealing() throws IOException {
        fleet = new StoreFleet(folder, 2, 1, ROOMY);
        fleet.skippedTasks.addAll(List.of("seal", "collect"));
        fleet.grow(30);
        fleet.rest();
    }

    private Block exported(Block block) throws IOException {
        return BlockExport.from(null, fleet.archive).block(block.hash());
    }

    private void inflict(Damage damage, String key) throws IOException {
        switch (damage) {
            case FLIPPED_BIT -> fleet.bucket.flipBit(key);
            case CUT_SHORT -> fleet.bucket.put(key, new byte[100], Archives.TIMEOUT);
            case UNREADABLE -> fleet.bucket.makeUnreadable(key);
            case DELETED -> fleet.bucket.delete(key, Archives.TIMEOUT);
        }
    }

    private static String key(Block block) {
        BlockInfo info = EncodedBlock.of(block).info();
        return ArchiveKeys.block(info.hash(), info.digest());
    }
}
