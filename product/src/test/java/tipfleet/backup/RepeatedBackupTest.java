package tipfleet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.replica.FolderProof;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogPages;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.repair.MissingReport;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.store.BlockExport;

/** Backups onto a good copy that are killed, overlap, or find it damaged. */
class RepeatedBackupTest extends BackedUpFleet {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whereverItIsKilledTheCopyRestoresAndCanBeRenewed(boolean afterARewind) throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        serve(4);
        if (afterARewind) {
            // So that a whole page is in no run and no chain.
            serveBeyondTheChainsMemory();
            serveBeyondTheChainsMemory();
        }
        record();
        Chain first = backUp(source).chain();
        List<Settled> firstLog = log(source, first);
        if (afterARewind) {
            finishRewind(beginRewind(2));
        } else {
            serve(1);
            record();
        }
        Map<Chain, List<Settled>> logs = Map.of(first, firstLog, chain, log(source, chain));

        boolean killed = true;
        for (int writes = 0; killed; writes++) {
            FakeObjectStore place = cloneOf(copy);
            AtomicInteger left = new AtomicInteger(writes);
            ObjectStore dying = watched(place, call -> {
                // A block's file is named by its content, so those writes cannot matter.
                if (call.matches("(put|delete) (?!blocks/).*") && left.getAndDecrement() <= 0) {
                    throw new ArchiveAwayException("killed");
                }
            });
            try {
                backUp(source, dying);
                killed = false;
            } catch (ArchiveAwayException e) {
                assertThat(e).hasMessage("killed");
            }

            assertRestoresToOneOf(logs, place);
            assertThat(backUp(source, place).losses()).isZero();
            assertRestoresToOneOf(Map.of(chain, logs.get(chain)), place);
        }
    }

    @Test
    void aLatePageOfTheBranchThatWasGivenUpLeavesNoGap() throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.TWO));
        serveBeyondTheChainsMemory();
        serveBeyondTheChainsMemory();
        Chain givenUp = chain;
        List<Settled> late = log(source, givenUp);
        finishRewind(beginRewind(2));
        List<Settled> expected = log(source, chain);

        new LogPages(source, givenUp).write(late);

        assertThat(log(source, chain)).isEqualTo(expected);
    }

    @Test
    void aDamagedPartIsReportedToTheFleet() throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.TWO));
        serve(24);
        record();
        Part part = new ArchivedCatalogs(source, chain)
                .read()
                .runs(Indexes.BLOCKS)
                .getFirst()
                .run()
                .partOf(0);
        source.flipBit(ArchivedRuns.key(part));
        source.flipBit(ArchivedRuns.spareKey(part));

        assertThat(backUp(source).losses()).isPositive();

        assertThat(MissingReport.read(source).damagedParts(new ArchivedCatalogs(source, chain).read()))
                .containsExactly(part);
    }

    @Test
    void damageThatKeepsAnObjectsSizeIsMended() throws IOException {
        for (String prefix : List.of(ArchiveKeys.MEMBERS, ArchiveKeys.STAGED)) {
            source.put(prefix + "small", ChecksummedFrames.frame(new byte[1]), TIMEOUT);
        }
        serve(5);
        record();
        backUp(source);
        FakeObjectStore sound = cloneOf(copy);
        List<String> keys = copy.keys().stream()
                .filter(key -> key.matches("(blocks|runs|parity|members|staged)/.*"))
                .toList();
        for (String key : keys) {
            byte[] content = copy.get(key, TIMEOUT).orElseThrow().clone();
            content[Long.BYTES] ^= 1;
            copy.put(key, content, TIMEOUT);
        }

        assertThat(backUp(source).losses()).isZero();

        for (String key : keys) {
            assertThat(copy.get(key, TIMEOUT).orElseThrow())
                    .as(key)
                    .isEqualTo(sound.get(key, TIMEOUT).orElseThrow());
        }
    }

    @Test
    void dailyBackupsThatShareTheReadingCoverTheCopyWithinThePeriod() {
        List<String> keys =
                IntStream.range(0, 3000).mapToObj(i -> "blocks/" + i).toList();
        Set<String> read = new HashSet<>();
        Instant since = Instant.ofEpochSecond(1_800_000_000);
        for (int day = 0; day < 30; day++) {
            Recheck recheck = new Recheck(Duration.ofDays(30), since, since.plus(Duration.ofDays(1)));
            List<String> due = keys.stream().filter(recheck::includes).toList();
            assertThat(due).hasSizeLessThan(keys.size() / 20);
            read.addAll(due);
            since = recheck.now();
        }

        assertThat(read).hasSameSizeAs(keys);
    }

    @Test
    void aSecondBackupGivesWayToARunningOneAndLeavesItsHold() throws IOException {
        serve(3);
        record();
        AtomicBoolean tried = new AtomicBoolean();

        backUp(source, watched(copy, call -> {
            if (call.equals("put " + ArchiveKeys.SPARE_RECORD)) {
                await().until(() -> source.keys().contains("hold-heartbeat"));
                ArchiveBackup second = new ArchiveBackup(source, new FakeObjectStore());
                assertThatThrownBy(() -> second.run(folder, Duration.ZERO, Duration.ZERO))
                        .hasMessageStartingWith("another backup");
                second.release();
                tried.set(true);
            }
        }));

        assertThat(tried).isTrue();
        assertThat(source.keys()).contains(ArchiveKeys.HOLD);
    }

    @Test
    void anArchiveThatTakesNoWritesIsBackedUp() throws IOException {
        backUp(source);
        serve(3);
        record();
        source.setFull(true);

        assertThat(backUp(source).losses()).isZero();

        assertRestoresToOneOf(Map.of(chain, log(source, chain)), copy);
    }

    @Test
    void oneWhoseHoldFailedStillSeesThatTheCopyIsTheSource() {
        List<String> before = source.keys();
        ObjectStore failing = watched(source, call -> {
            if (call.equals("put " + ArchiveKeys.HOLD)) {
                throw new ArchiveAwayException("timed out");
            }
        });

        assertThatThrownBy(() -> backUp(failing, source)).hasMessageContaining("is the source itself");

        assertThat(source.keys()).isEqualTo(before);
    }

    @Test
    void oneWithoutAHoldKeepsTheRestorePointIfTheFleetDeletesItsRuns() throws IOException {
        Chain first = backUp(source).chain();
        serve(3);
        record();
        List<String> runs = source.keys().stream()
                .filter(key -> key.matches("runs/.*HISTORY.*"))
                .toList();
        AtomicBoolean merged = new AtomicBoolean();
        ObjectStore slow = watched(readOnly(source), call -> {
            if (call.startsWith("list") && call.endsWith(" blocks/") && !merged.getAndSet(true)) {
                serve(14);
                record();
                Parallel.forEach(runs, 1, key -> source.delete(key, TIMEOUT));
            }
        });

        assertThatThrownBy(() -> backUp(slow)).hasMessageContaining("could not hold");

        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(first);
        assertThat(backUp(readOnly(source)).losses()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoBackupsAreKeptApartThoughOnlyOneCanHoldTheSource(boolean isThePausedOne) throws IOException {
        backUp(source);
        serve(3);
        record();
        AtomicBoolean paused = new AtomicBoolean();
        ObjectStore overtaken = watched(copy, call -> {
            if (call.matches("put .*heartbeat")) {
                throw new ArchiveAwayException("paused");
            } else if (call.startsWith("put catalogs/") && !paused.getAndSet(true)) {
                serve(11);
                record();
                FakeObjectStore snapshot = cloneOf(source);
                snapshot.delete("hold-heartbeat", TIMEOUT);
                backUp(isThePausedOne ? readOnly(snapshot) : source);
            }
        });

        assertThatThrownBy(() -> backUp(isThePausedOne ? source : readOnly(source), overtaken))
                .hasMessageContaining("lost its hold");

        assertRestoresToOneOf(Map.of(chain, log(source, chain)), copy);
    }

    @Test
    void aCopyAmongDeleteMarkersIsRenewedExportedAndRestored() throws IOException {
        serve(5);
        record();
        backUp(source);
        copy.keepVersions(100);
        for (int old = 0; old <= 100; old++) {
            copy.delete("catalogs/1/older/" + old, TIMEOUT);
        }
        serve(5);
        record();

        assertThat(backUp(source).chain()).isEqualTo(chain);

        assertThat(copy.slowListings()).isNotEmpty();
        assertThat(backUp(copy, new FakeObjectStore()).chain()).isEqualTo(chain);
        assertThat(BlockExport.from(null, copy).chain(head.hash())).hasSameSizeAs(ledger);
        assertRestoresToOneOf(Map.of(chain, log(source, chain)), copy);
    }

    @Test
    void aCopyWhoseLogHasAGapIsRenewedAfterARewindIntoIt() throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        serve(4);
        serveBeyondTheChainsMemory();
        serveBeyondTheChainsMemory();
        backUp(source);
        Parallel.forEach(copy.listAll(LogPages.PREFIX, TIMEOUT), 1, page -> copy.delete(page.key(), TIMEOUT));
        finishRewind(beginRewind(20));

        assertThat(backUp(source).chain()).isEqualTo(chain);

        assertRestoresToOneOf(Map.of(chain, log(source, chain)), copy);
    }

    @Test
    void theBackupAfterARewindMendsTheRunsThatItTruncated() throws IOException {
        chain = chain.apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        transactions = 3;
        serve(14);
        record();
        backUp(source);
        finishRewind(beginRewind(5));
        List<String> truncated = new ArchivedCatalogs(source, chain)
                .read().runs().stream()
                        .filter(each -> each.run().truncation() != null)
                        .flatMap(each -> each.run().parts())
                        .map(ArchivedRuns::key)
                        .toList();
        Parallel.forEach(truncated, 1, key -> copy.delete(key, TIMEOUT));

        assertThat(backUp(source).losses()).isZero();

        assertThat(copy.keys()).containsAll(truncated);
        assertThat(truncated).isNotEmpty();
    }

    private static ObjectStore readOnly(ObjectStore place) {
        return watched(place, call -> {
            if (call.matches("(put|delete).*")) {
                throw new ArchiveAwayException("access denied");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"put catalogs/", "put records/", "delete records/"})
    void oneThatWasPausedWhileALaterOneRanDoesNotSpoilItsCopy(String pausedAt) throws IOException {
        serve(3);
        record();
        backUp(source);
        serve(3);
        record();
        AtomicBoolean paused = new AtomicBoolean();
        ObjectStore silent = watched(source, call -> {
            if (call.equals("put hold-heartbeat")) {
                throw new ArchiveAwayException("paused");
            }
        });
        ObjectStore overtaken = watched(copy, call -> {
            if (call.startsWith(pausedAt) && !paused.getAndSet(true)) {
                serve(11);
                record();
                backUp(source);
            }
        });

        assertThatThrownBy(() -> backUp(silent, overtaken)).hasMessageContaining("lost its hold");

        assertThat(new ArchivedCatalogs(copy).read()).isEqualTo(new ArchivedCatalogs(source).read());
        assertRestoresToOneOf(Map.of(chain, log(source, chain)), copy);
    }

    @Test
    void oneThatWasPausedWhileAFleetWasRestoredOnTheCopyLeavesThatFleetAlone() throws IOException {
        serve(3);
        record();
        backUp(source);
        serve(8);
        record();
        source.put(ArchiveKeys.claim(9, "1".repeat(16)), new byte[1], TIMEOUT);
        List<String> before = copy.keys();
        String restores = ArchiveKeys.claim(2, "2".repeat(16));
        ObjectStore restored = watched(copy, call -> {
            if (call.startsWith("put blocks/")) {
                copy.put(restores, new byte[1], TIMEOUT);
            }
        });

        assertThatThrownBy(() -> backUp(source, restored)).hasMessageContaining("a fleet has started");

        assertThat(copy.keys())
                .containsAll(before)
                .filteredOn(key -> !before.contains(key) && !key.matches("(blocks|parity|members)/.*"))
                .containsExactly(restores);
    }

    @Test
    void aCopyMayBeRenewedWhileItIsBackedUpItself() throws IOException {
        serve(3);
        record();
        Chain first = backUp(source).chain();
        FakeObjectStore far = new FakeObjectStore();
        AtomicBoolean paused = new AtomicBoolean();

        ArchiveBackup.Result result = backUp(copy, watched(far, call -> {
            if (call.startsWith("list blocks/") && !paused.getAndSet(true)) {
                serve(14);
                record();
                backUp(source);
            }
        }));

        assertThat(paused).isTrue();
        assertThat(result.losses()).isZero();
        assertRestoresToOneOf(Map.of(first, log(source, first)), far);
    }

    @Test
    void aNewRunOfHeadersThatTheSourceHasLostDoesNotReplaceTheRestorePoint() throws IOException {
        Chain first = backUp(source).chain();
        serve(3);
        record();
        for (String key : source.keys()) {
            if (key.contains("/BLOCKS-") && !copy.keys().contains(key)) {
                source.delete(key, TIMEOUT);
            }
        }

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("still restores");

        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(first);
    }

    @Test
    void aRecordWhosePastNoCatalogHasDoesNotReplaceTheRestorePoint() throws IOException {
        serve(3);
        record();
        Chain first = backUp(source).chain();
        chain = chain.apply(new ChainEvent.PastImported(new ImportedPast(-5, 0, 0)));
        serveUnsealed(1);
        record();

        assertThatThrownBy(() -> backUp(source)).hasMessageContaining("imported past");

        assertThat(ArchiveRecords.newestChain(copy)).isEqualTo(first);
    }

    @Test
    void theMarksThatAnImportDeletesMeanwhileAreNeitherLostNorKept() throws IOException {
        List<String> marks = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            backUp(source);
            BlockInfo block = new ArchivedBlocks(archive).put(EncodedBlock.of(names.child(head, 1)), TIMEOUT);
            marks.add(ArchiveKeys.stagedMark(block.hash(), block.digest()));
            source.put(marks.getLast(), new byte[0], TIMEOUT);
        }
        ObjectStore ending = watched(source, call -> {
            for (String mark : call.equals("download " + marks.getLast()) ? marks : List.<String>of()) {
                source.delete(mark, TIMEOUT);
            }
        });

        assertThat(backUp(ending).losses()).isZero();

        assertThat(copy.keys()).doesNotContainAnyElementsOf(marks);
    }

    @Test
    void aPageOfSealedEntriesThatAnEarlierBackupWroteIsCheckedToo() throws IOException {
        serveBeyondTheChainsMemory();
        serve(0);
        serveBeyondTheChainsMemory();
        backUp(source);
        copy.flipBit(copy.listAll(LogPages.PREFIX, TIMEOUT).getFirst().key());
        assertThatThrownBy(() -> new ArchivedLog(copy, chain).requirePagesFrom(0))
                .hasMessageContaining("entry 0");

        backUp(source);

        assertThatCode(() -> new ArchivedLog(copy, chain).requirePagesFrom(0)).doesNotThrowAnyException();
    }

    @Test
    void aFleetWithNoLineageRenewsItsCopyAfterARewind() throws IOException {
        chain = new Chain(
                        chain.version(),
                        chain.root(),
                        chain.blocks(),
                        chain.staged(),
                        chain.tip(),
                        chain.lastFork(),
                        chain.settledCount(),
                        chain.recentSettled())
                .apply(new ChainEvent.LevelRaised(FeatureLevel.ONE))
                .apply(new ChainEvent.LogHashed(LogHash.EMPTY.plus(chain.recentSettled())));
        serve(8);
        record();
        Chain earlier = backUp(source).chain();

        finishRewind(beginRewind(3));

        assertThat(backUp(source).chain()).isEqualTo(chain);
        assertThat(FolderProof.rewindOf(earlier, earlier.settledCount(), chain))
                .as("for a replica's folder")
                .isNotNull();
    }

    private ArchiveBackup.Result backUp(ObjectStore from, ObjectStore to) throws IOException {
        return new ArchiveBackup(from, to).run(folder, Duration.ZERO, Duration.ZERO);
    }

    /** A restore takes the place, and then finds its record's whole log, every block, and every part that the catalogs name. */
    private static void assertRestoresToOneOf(Map<Chain, List<Settled>> logs, FakeObjectStore place)
            throws IOException {
        FakeObjectStore restored = cloneOf(place);
        ArchiveRecords.Stored record = ArchiveRecords.newestStored(restored, LogPosition.START);
        assertThat(new ArchiveRecords(Archives.over(restored), Runnable::run)
                        .admit(record.record(), new Founder(true, List.of()))
                        .join())
                .isEmpty();
        List<Settled> log = log(restored, record.chain());
        assertThat(log).isEqualTo(logs.get(record.chain()));
        Catalog catalog = new ArchivedCatalogs(restored, record.chain()).read();
        assertThat(catalog.settledCount()).isPositive();
        assertThat(restored.keys())
                .containsAll(log.stream()
                        .map(entry -> ArchiveKeys.block(
                                entry.block().hash(), entry.block().digest()))
                        .toList())
                .containsAll(catalog.allRuns().stream()
                        .flatMap(each -> each.run().parts())
                        .map(ArchivedRuns::key)
                        .toList());
    }

    private static FakeObjectStore cloneOf(FakeObjectStore place) throws IOException {
        FakeObjectStore clone = new FakeObjectStore();
        for (String key : place.keys()) {
            clone.put(key, place.get(key, TIMEOUT).orElseThrow(), TIMEOUT);
        }
        return clone;
    }

    /** Tells of each call before it is made, as the method's name and its key. */
    private static ObjectStore watched(ObjectStore place, Parallel.Action<String> before) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    before.with(method.getName() + " " + (arguments == null ? "" : arguments[0]));
                    try {
                        return method.invoke(place, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
