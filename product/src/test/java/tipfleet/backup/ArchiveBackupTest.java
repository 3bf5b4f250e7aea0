package tipfleet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.node.SpareRecord;
import tipfleet.coordinator.raft.CloneIds;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchiveRefusedException;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.archive.StagedMark;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogPages;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.PairIndex;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;

/** Backups of an archive that a small fleet is writing. */
class ArchiveBackupTest extends BackedUpFleet {
    @Test
    void aFoundingDuringTheBackupCostsTheCopyNoCatalog() throws IOException {
        chain = chain.inGeneration(2);
        serve(7);
        AtomicBoolean recorded = new AtomicBoolean();
        ObjectStore changing = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (arguments != null && "catalogs/1/".equals(arguments[0]) && !recorded.getAndSet(true)) {
                        record();
                    }
                    return method.invoke(source, arguments);
                });

        assertThat(backUp(changing).chain()).isEqualTo(chain);

        Catalog sealed = new ArchivedCatalogs(source).read();
        assertThat(sealed.settledCount()).isPositive();
        assertThat(new ArchivedCatalogs(copy).read()).isEqualTo(sealed);
    }

    @Test
    void theRunsOfAnIndexThatThisReleaseLacksAreCopiedToo() throws IOException {
        store.close();
        StoreSettings tiny = Stores.TINY;
        RunPolicy later = tiny.policy().with(Indexes.STANDARD.with(PairIndex.PAIRS));
        store = Stores.open(
                folder.resolve("replica"),
                new StoreSettings(tiny.budgetBytes(), 0, 8, false, later, tiny.timing()),
                archive,
                () -> {});
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        serve(4);
        record();

        assertThat(backUp(source).losses()).isZero();

        assertThat(new ArchivedCatalogs(copy).read()).isEqualTo(new ArchivedCatalogs(source).read());
        assertThat(source.keys())
                .filteredOn(key -> key.contains(PairIndex.PAIRS.name()))
                .isNotEmpty()
                .isSubsetOf(copy.keys());
    }

    @Test
    void aCopyKeepsOnlyTheNewestBasesAndANewReplicaAnswersFromIt() throws IOException {
        store.close();
        StoreSettings folding = new StoreSettings(
                Stores.TINY.budgetBytes(), 0, 8, false, new RunPolicy(1, 0, 2, 48 << 10, 3, 2), Stores.TINY.timing());
        store = Stores.open(folder.resolve("replica"), folding, archive, () -> {});
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        transactions = 3;
        for (int backup = 0; backup < 2; backup++) {
            for (int i = 0; i < 17; i++) {
                serve(1);
            }
            record();
            assertThat(backUp(source).losses()).isZero();
            SortedRun base = new ArchivedCatalogs(source)
                    .read()
                    .runs(Indexes.HISTORY.base())
                    .getFirst()
                    .run();
            assertThat(copy.keys())
                    .filteredOn(key -> key.contains(base.kind().name()))
                    .isEqualTo(base.parts().map(ArchivedRuns::key).toList());
        }

        try (BlockStore restored = Stores.open(folder.resolve("restored"), folding, Archives.over(copy), () -> {})) {
            restored.upkeep().allowSkip(chain.settledCount());
            Stores.work(restored);
            Stores.add(restored, head);
            assertThat(Stores.refusals(restored, ledger, names, new Random(1))).isZero();
        }
    }

    @Test
    void theCopyGivesUpAMoveOnlyIfARestoreHasDeletedIt() throws IOException {
        String deleted = ArchiveKeys.move(1, 1);
        String kept = ArchiveKeys.move(2, 2);
        source.put(deleted, new byte[1], TIMEOUT);
        source.put(kept, new byte[1], TIMEOUT);
        backUp(source);
        source.delete(deleted, TIMEOUT);
        backUp(source);
        assertThat(copy.keys()).contains(deleted, kept);

        chain = chain.restoredBy(7).inGeneration(2);
        record();
        backUp(source);

        assertThat(copy.keys()).contains(kept).doesNotContain(deleted);
    }

    @Test
    void aCloneRenewsItsOwnCopyButNotTheFleets() throws IOException {
        Chain fleets = backUp(source).chain();
        chain = chain.restoredBy(CloneIds.from(7)).inGeneration(2);
        serve(2);
        record();

        assertThatThrownBy(() -> backUp(source))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("the source is a clone of");

        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(fleets);
        FakeObjectStore own = new FakeObjectStore();
        for (int backups = 0; backups < 2; backups++) {
            serve(1);
            record();
            ArchiveBackup backup = new ArchiveBackup(source, own);
            assertThat(backup.run(folder, Duration.ZERO, Duration.ZERO).chain()).isEqualTo(chain);
            backup.release();
        }
    }

    @Test
    void norDoesItWriteToTheFleetsLiveArchive() throws IOException {
        serve(1);
        record();
        for (String key : source.keys()) {
            copy.put(key, source.get(key, TIMEOUT).orElseThrow(), TIMEOUT);
        }
        List<String> live = copy.keys();
        chain = chain.restoredBy(CloneIds.from(7)).inGeneration(2);
        serve(2);
        record();

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("the source is a clone of");

        assertThat(copy.keys()).isEqualTo(live);
    }

    @Test
    void aRecordThatTheStoreRefusesIsNotPassedOverAsDamaged() throws IOException {
        serve(1);
        record();
        source.refuse(RecoveryKeys.RECORDS.all(source, TIMEOUT).getFirst()::equals);

        assertThatThrownBy(new ArchiveRecords(archive, Runnable::run).newestSoundRecord()::join)
                .hasCauseInstanceOf(ArchiveRefusedException.class);
    }

    @Test
    void aCopyThatHasLostItsRecordSaysWhereTheSpareBelongs() throws IOException {
        String key = backUpAndLoseTheCopysRecord();

        assertThatThrownBy(
                        () -> new ArchiveBackup(copy, new FakeObjectStore()).run(folder, Duration.ZERO, Duration.ZERO))
                .hasMessageEndingWith("copy spare-record to " + key);

        copy.put(key, copy.get(ArchiveKeys.SPARE_RECORD, TIMEOUT).orElseThrow(), TIMEOUT);
        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(chain);
    }

    @Test
    void aRestoreOfSuchACopyFindsTheSpare() throws IOException {
        backUpAndLoseTheCopysRecord();

        SpareRecord.reinstate(Archives.over(copy));

        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(chain);
    }

    @Test
    void theSpareIsStaleOnceAFleetHasRunOnTheCopy() throws IOException {
        backUpAndLoseTheCopysRecord();
        copy.put(ArchiveKeys.claim(2, "2".repeat(16)), new byte[1], TIMEOUT);

        SpareRecord.reinstate(Archives.over(copy));

        assertThat(ArchiveRecords.newestChain(copy)).isNull();
    }

    /** Returns the key that the record had. */
    private String backUpAndLoseTheCopysRecord() throws IOException {
        backUp(source);
        String key = RecoveryKeys.RECORDS.all(copy, TIMEOUT).getFirst();
        copy.delete(key, TIMEOUT);
        return key;
    }

    /** The copy would give it the chain's stamp, which a new replica takes for proof. */
    @Test
    void aCatalogOfAHistoryThatRelease050EndedIsNotCopied() throws IOException {
        serve(3);
        putBack(endHistoryAsRelease050Did(), source);
        serveBeyondTheChainsMemory();

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("of another history");
        assertThat(new ArchivedCatalogs(copy).list()).isEmpty();
    }

    /** The runs of two catalogs are joined, and only the longer one's last entry is left to tell by. */
    @ParameterizedTest
    @ValueSource(strings = {"in place of the source's", "beside the source's", "beside the copy's"})
    void norIsItJoinedToALongerCatalog(String where) throws IOException {
        serve(6);
        Map<String, byte[]> lost = endHistoryAsRelease050Did();
        // Of two runs with the same heights, a join keeps the smaller.
        transactions = 2;
        serve(11);
        transactions = 0;
        serveBeyondTheChainsMemory();
        backUp(source);
        Catalog own = new ArchivedCatalogs(copy).read();
        if (where.startsWith("in place")) {
            new ArchivedCatalogs(source).deleteBeyond(0);
        }
        FakeObjectStore mixed = where.endsWith("copy's") ? copy : source;
        putBack(lost, mixed);
        Catalog joined = own.join(new ArchivedCatalogs(mixed).read());
        assertThat(joined.top()).isEqualTo(own.top());
        assertThat(joined.runs()).isNotEqualTo(own.runs());
        List<ArchivedCatalogs.Listed> before = new ArchivedCatalogs(copy).list();

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("of another history");

        assertThat(new ArchivedCatalogs(copy).list()).isEqualTo(before);
        for (String key : lost.keySet()) {
            mixed.delete(key, TIMEOUT);
        }
        assertThat(backUp(source).losses()).isZero();
        assertThat(new ArchivedCatalogs(copy).read()).isEqualTo(own);
    }

    /** No entry follows it, so no parent can tell against it. */
    @Test
    void norIsItKeptInACopyWhoseLogEndsWithIt() throws IOException {
        serve(3);
        long sealed = new ArchivedCatalogs(source).read().settledCount();
        Map<String, byte[]> lost = endHistoryAsRelease050Did();
        while (chain.settledCount() < sealed) {
            serveUnsealed(1);
        }
        record();
        backUp(source);
        putBack(lost, copy);

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("of another history");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void swappedPlacesAreRefusedThoughNoTipHasComeSinceTheBackup(boolean spareIsDamaged) throws IOException {
        serve(3);
        record();
        backUp(source);
        if (spareIsDamaged) {
            copy.put(ArchiveKeys.SPARE_RECORD, new byte[1], TIMEOUT);
        }
        List<String> live = List.copyOf(source.keys());

        assertThatThrownBy(() -> new ArchiveBackup(copy, source).run(folder, Duration.ZERO, Duration.ZERO))
                .hasMessageContaining("the wrong way round");

        assertThat(source.keys()).containsExactlyInAnyOrderElementsOf(live);
    }

    @Test
    void butACopyOfACopyMayBeMadeAndRenewed() throws IOException {
        FakeObjectStore second = new FakeObjectStore();
        for (int blocks : List.of(3, 0, 3, 0)) {
            serve(blocks);
            record();
            backUp(source);

            assertThat(new ArchiveBackup(copy, second)
                            .run(folder, Duration.ZERO, Duration.ZERO)
                            .chain())
                    .isEqualTo(chain);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"put records/", "put spare-record", "delete records/"})
    void aCopyOfACopyThatEndedAmongItsLastWritesCanBeRepeated(String fatal) throws IOException {
        FakeObjectStore second = new FakeObjectStore();
        serve(3);
        record();
        backUp(source);
        new ArchiveBackup(copy, second).run(folder, Duration.ZERO, Duration.ZERO);
        serve(3);
        record();
        backUp(source);
        ObjectStore dying = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (arguments != null && (method.getName() + " " + arguments[0]).startsWith(fatal)) {
                        throw new ArchiveAwayException("killed");
                    }
                    return method.invoke(second, arguments);
                });
        assertThatThrownBy(() -> new ArchiveBackup(copy, dying).run(folder, Duration.ZERO, Duration.ZERO))
                .hasMessage("killed");

        assertThat(new ArchiveBackup(copy, second)
                        .run(folder, Duration.ZERO, Duration.ZERO)
                        .chain())
                .isEqualTo(chain);
    }

    /** The chain has forgotten the copy's generation, so only the logs can tell its history from a lost one. */
    @Test
    void aCopyThatIsOver64FoundingsOldIsRenewed() throws IOException {
        serve(3);
        record();
        backUp(source);
        foundAgainAndAgain();

        assertThat(backUp(source).chain()).isEqualTo(chain);
    }

    @Test
    void butNotIfItsHistoryWasLost() throws IOException {
        serve(3);
        record();
        backUp(source);
        endHistoryAsRelease050Did();
        serve(8);
        foundAgainAndAgain();

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("not in the source's history");
    }

    @Test
    void aBackupMakesGoodAnyOneSealedObjectThatTheSourceHasLost() throws IOException {
        serve(9);
        record();
        assertEachIsDispensable(source, key -> key.contains("/BLOCKS-") || key.equals(firstBlockKey()));
    }

    @Test
    void aCopyOutlastsTheLossOfAnyBlockOrPartOfBlockRecords() throws IOException {
        for (int backup = 0; backup < 3; backup++) {
            serve(5);
            record();
            backUp(source);
        }

        assertEachIsDispensable(copy, key -> key.matches("blocks/.*|parity/.*|.*/BLOCKS-.*"));
        assertThat(copy.keys()).contains(firstBlockKey()).doesNotContain(firstBlockKey() + ArchiveKeys.SPARE);
    }

    @Test
    void aCopyOutlastsTheLossOfAPageThatNoRunHas() throws IOException {
        serveBeyondTheChainsMemory();
        backUp(source);

        copy.delete(copy.listAll(LogPages.PREFIX, TIMEOUT).getFirst().key(), TIMEOUT);

        assertThat(LogPage.firstRemembered(chain)).isPositive();
        assertThat(new ArchivedLog(copy, chain).from(0)).isEqualTo(new ArchivedLog(source, chain).from(0));
    }

    /** Without any one of those objects, a backup of the store still has every block. */
    private void assertEachIsDispensable(FakeObjectStore from, Predicate<String> among) throws IOException {
        List<String> blocks = from.keys().stream()
                .filter(key -> key.startsWith(ArchiveKeys.BLOCKS))
                .toList();
        for (String key : from.keys().stream().filter(among).toList()) {
            FakeObjectStore to = new FakeObjectStore();
            from.flipBit(key);
            assertThat(new ArchiveBackup(from, to)
                            .run(folder, Duration.ZERO, Duration.ZERO)
                            .losses())
                    .as(key)
                    .isZero();
            assertThat(to.keys()).as(key).containsAll(blocks);
            from.flipBit(key);
        }
    }

    private String firstBlockKey() {
        BlockInfo first = chain.recentSettled().getFirst().block();
        return ArchiveKeys.block(first.hash(), first.digest());
    }

    private void foundAgainAndAgain() {
        for (int generation = 3; generation <= 68; generation++) {
            chain = chain.inGeneration(generation);
        }
        record();
    }

    @Test
    void aCopyIsRenewedAfterARewindButNotDuringIt() throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        transactions = 3;
        serve(14);
        record();
        backUp(source);

        RewindPlan plan = beginRewind(5);
        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("in the middle of a rewind");

        finishRewind(plan);
        assertThat(backUp(source).losses()).isZero();

        try (BlockStore restored =
                Stores.open(folder.resolve("restored"), Stores.TINY, Archives.over(copy), () -> {})) {
            restored.upkeep().allowSkip(chain.settledCount());
            Stores.work(restored);
            Stores.add(restored, head);
            assertThat(Stores.refusals(restored, ledger, names, new Random(1))).isZero();
        }
    }

    @Test
    void aBlockThatWasOnlyStagedForARewindIsStillSoInTheCopy() throws IOException {
        BlockInfo staged =
                new ArchivedBlocks(archive).stage(EncodedBlock.of(names.child(head, 3)), StagedMark.PLAIN, TIMEOUT);

        assertThat(backUp(source).losses()).isZero();

        assertThat(new ArchivedBlocks(copy).isOnlyStaged(staged, TIMEOUT)).isTrue();
    }

    @Test
    void aBlockUnderAnotherNameDoesNotCountAsCopied() throws IOException {
        BlockInfo tip = chain.tip().block();
        String key = ArchiveKeys.block(tip.hash(), tip.digest());
        source.put(
                key.replace(ArchiveKeys.BLOCKS, ArchiveKeys.BLOCKS + "old/"),
                source.get(key, TIMEOUT).orElseThrow(),
                TIMEOUT);
        source.delete(key, TIMEOUT);

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("that its tip needs");
    }

    @Test
    void strayObjectsAmongRunsPagesAndBlocksStopNothing() throws IOException {
        serve(68);
        record();
        List<String> strays = new ArrayList<>(List.of("runs/Thumbs.db", "runs/1/Thumbs.db", "log/1/Thumbs.db"));
        source.keys().stream()
                .filter(key -> key.matches("(runs|log|blocks)/.*"))
                .forEach(key -> strays.add(key + ".partial"));
        for (String stray : strays) {
            source.put(stray, new byte[1], TIMEOUT);
        }
        long sealed = store.inventory().sealedCount();
        serve(6);
        record();

        assertThat(backUp(source).losses()).isZero();

        assertThat(store.inventory().sealedCount()).isGreaterThan(sealed);
        assertThat(copy.keys()).doesNotContainAnyElementsOf(strays);
        for (ObjectStore either : List.of(source, copy)) {
            List<Settled> log = new ArrayList<>();
            new ArchivedLog(either, chain).forEach(0, Long.MAX_VALUE, log::add);
            assertThat(log).hasSize((int) chain.settledCount());
        }
    }

    /** Begins another history, with no lineage. Returns the last one's runs and catalogs, which lose their stamps. */
    private Map<String, byte[]> endHistoryAsRelease050Did() throws IOException {
        Map<String, byte[]> lost = new TreeMap<>();
        for (String key : List.copyOf(source.keys())) {
            if (key.matches("(runs|catalogs)/.*")) {
                lost.put(key.replaceFirst("-g.*", ""), source.get(key, TIMEOUT).orElseThrow());
                source.delete(key, TIMEOUT);
            }
        }
        store.close();
        store = Stores.open(folder.resolve("restored"), Stores.TINY, archive, () -> {});
        chain = Chain.EMPTY.inGeneration(2);
        head = null;
        return lost;
    }

    private static void putBack(Map<String, byte[]> objects, ObjectStore into) throws IOException {
        for (Map.Entry<String, byte[]> object : objects.entrySet()) {
            into.put(object.getKey(), object.getValue(), TIMEOUT);
        }
    }
}
