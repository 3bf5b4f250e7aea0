package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.Claimants;
import tipfleet.coordinator.raft.Generation;
import tipfleet.coordinator.raft.Lineage;
import tipfleet.coordinator.raft.Lineage.Point;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.coordinator.raft.RecoveryArchive.Listing;
import tipfleet.coordinator.raft.ReplicaChain;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.RosterTable;
import tipfleet.runtime.net.Codec;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RecordCollector;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogPages;

class ArchiveRecordsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Generation OWN = new Generation(7, 1);

    private final FakeObjectStore store = new FakeObjectStore();
    private final Archive archive = Archives.over(store);
    private final ArchiveRecords records = new ArchiveRecords(archive, Runnable::run);
    private final GrowingChain ledger = new GrowingChain(1);

    @Test
    void theNewestRecordIsThatOfTheHighestPositionInWhateverOrderWritesLand() {
        Checkpoint newest = write(3, 2, 2);
        write(2, 9, 300);
        write(3, 1, 1000);

        assertThat(list(LogPosition.START).record()).isEqualTo(newest);
        assertThat(list(newest.position()).record()).isNull();
    }

    @Test
    void aFounderSeesARivalWithItsOwnNumberButNotItself() {
        records.writeClaim(new Generation(4, -1)).join();
        records.writeClaim(OWN).join();
        assertThat(list(LogPosition.START).highestRival()).isEqualTo(4);

        records.writeClaim(new Generation(7, 2)).join();
        assertThat(list(LogPosition.START).highestRival()).isEqualTo(7);
    }

    @Test
    void theHighestClaimNamesItsClaimantsAlsoAfterALeaderHasRepeatedIt() throws IOException {
        archive.put(
                ArchiveKeys.claim(4, "0".repeat(16)),
                "tipfleet claim, version 1".getBytes(StandardCharsets.UTF_8),
                TIMEOUT);
        assertThat(records.lastClaimants()).isCompletedWithValue(Claimants.NONE);
        Claimants claimants =
                new Claimants(StartNumbers.NONE.with("c", 9), StartNumbers.NONE.with("b", 3), List.of(5L));

        records.writeClaim(OWN, claimants).join();
        records.writeClaim(OWN).join();

        assertThat(records.lastClaimants()).isCompletedWithValue(claimants);
    }

    @Test
    void aClaimIsFoundByItsNumberAlone() {
        records.writeClaim(new Generation(4, -1)).join();
        records.writeClaim(OWN).join();

        assertThat(List.of(0, 3, 4, 5, 7, 8))
                .filteredOn(number -> records.hasClaim(number).join())
                .containsExactly(4, 7);
    }

    @Test
    void aStateNamesTheGenerationsThatItHasRunInAndItsLastTipInEach() {
        ledger.serve(ledger.add(ledger.serve(ledger.add(null))));
        Hash third = ledger.add(ledger.get().tip().block()).hash();
        Chain chain = ledger.get().inGeneration(4).inGeneration(9);
        Bytes state =
                StateEncoding.encode(ReplicatedState.Snapshot.of(chain.apply(chain.moveTip(third, 1, 0)), List.of()));

        assertThat(new StateEncoding().lineage(state))
                .isEqualTo(new Lineage(List.of(new Point(0, 2), new Point(4, 2), new Point(9, 3)), false, Point.NONE));
    }

    @Test
    void andWhetherItHasForgottenSomeAndWhereItLastStartedATip() {
        Chain chain = Chain.EMPTY;
        for (int generation = 1; generation <= 70; generation++) {
            chain = chain.inGeneration(generation);
        }
        TipId started = new TipId(68, 5, 5, new Hash(0, 0, 0, 5));
        Bytes state = StateEncoding.encode(new ReplicatedState.Snapshot(
                0, chain, started, RosterTable.Contents.EMPTY, List.of(), null, null, false, null, false));

        assertThat(new StateEncoding().lineage(state))
                .isEqualTo(new Lineage(
                        IntStream.rangeClosed(6, 70)
                                .mapToObj(generation -> new Point(generation, 0))
                                .toList(),
                        true,
                        new Point(68, 5)));
    }

    @Test
    void noClaimIsStoredBelowAHigherOneButForATestOfWriting() {
        records.writeClaim(OWN).join();

        assertThat(records.writeClaim(new Generation(4, 1)).join()).isEqualTo(OWN.number());
        records.writeClaim(new Generation(0, 0)).join();

        assertThat(List.of(0, 4))
                .filteredOn(number -> records.hasClaim(number).join())
                .containsExactly(0);
    }

    @Test
    void aLeaderLearnsOfAHigherClaimWithItsRecord() {
        Checkpoint record = write(OWN.number(), 2, 2);
        records.writeClaim(OWN).join();
        assertThat(records.writeRecord(record).join()).isEqualTo(OWN.number());

        records.writeClaim(new Generation(9, 1)).join();
        assertThat(records.writeRecord(record).join()).isEqualTo(9);
    }

    @Test
    void aRecordOutlastsAHangOfEachOfItsRequests() {
        Set<String> asked = ConcurrentHashMap.newKeySet();
        AtomicBoolean hanging = new AtomicBoolean();
        CountDownLatch end = new CountDownLatch(1);
        ArchiveRecords leader = watched(request -> {
            if (hanging.get() && asked.add(request)) {
                end.await();
            }
        });
        leader.writeClaim(OWN).join();
        Checkpoint record = write(OWN.number(), 2, 2);
        leader.writeRecord(record).join();

        hanging.set(true);

        assertThat(leader.writeRecord(record))
                .succeedsWithin(Duration.ofMinutes(1))
                .isEqualTo(OWN.number());
        end.countDown();
        assertThat(asked).hasSize(4);
    }

    @Test
    void aRecordDoesNotCountIfTheBucketWasEmptiedBeforeItsClaimsWereListed() {
        AtomicBoolean emptying = new AtomicBoolean();
        ArchiveRecords leader = watched(request -> {
            if (emptying.get() && request.equals("list " + ArchiveKeys.CLAIMS)) {
                store.wipe();
            }
        });
        leader.writeClaim(OWN).join();
        Checkpoint record = write(OWN.number(), 2, 2);
        leader.writeRecord(record).join();

        emptying.set(true);

        assertThatThrownBy(() -> leader.writeRecord(record).join()).hasMessageContaining("has no marker");
    }

    /** The watcher runs before each request, and is given its method and key. */
    private ArchiveRecords watched(ThrowingConsumer<String> watcher) {
        InvocationHandler forwarding = (_, method, arguments) -> {
            watcher.accept(method.getName() + " " + (arguments == null ? "" : arguments[0]));
            return method.invoke(store, arguments);
        };
        Object bucket =
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, forwarding);
        return new ArchiveRecords(Archives.over((ObjectStore) bucket), Thread::startVirtualThread);
    }

    @Test
    void aNewestRecordThatIsCutFlippedOrMisplacedFailsTheListing() throws IOException {
        write(1, 2, 3);
        write(1, 2, 4);
        String key = ArchiveKeys.record(1, 2, 4);
        byte[] sound = archive.get(key, TIMEOUT).orElseThrow();
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            assertDamaged(key, flipped);
            assertDamaged(key, Arrays.copyOf(sound, at));
        }
        assertDamaged(key, archive.get(ArchiveKeys.record(1, 2, 3), TIMEOUT).orElseThrow());
    }

    @Test
    void objectsWithOtherNamesAmongTheClaimsAndRecordsChangeNothing() throws IOException {
        for (String name : List.of("0", "README", "Thumbs.db", "ffff", "0000000000000000-0000000000000000")) {
            archive.put(ArchiveKeys.CLAIMS + name, new byte[0], TIMEOUT);
            archive.put(ArchiveKeys.RECORDS + name, new byte[0], TIMEOUT);
        }
        archive.put(ArchiveKeys.record(7, 2, 3) + ".partial", new byte[0], TIMEOUT);
        records.writeClaim(new Generation(4, 1)).join();
        records.writeClaim(OWN).join();

        Checkpoint record = write(7, 2, 2);

        assertThat(list(LogPosition.START)).isEqualTo(new Listing(4, record));
    }

    @Test
    void theRecordBeforeADamagedOneStillNamesTheRestores() throws IOException {
        Checkpoint sound = write(1, 2, 3);
        archive.put(ArchiveKeys.record(1, 2, 4), new byte[1], TIMEOUT);

        assertThat(records.newestSoundRecord().join()).contains(sound);
    }

    @Test
    void soDoesTheOneBeforeARecordThatTheStoreCannotRead() {
        Checkpoint sound = write(1, 2, 3);
        write(1, 2, 4);
        store.makeUnreadable(ArchiveKeys.record(1, 2, 4));

        assertThat(records.newestSoundRecord().join()).contains(sound);
        assertThatThrownBy(() -> list(sound.position())).hasMessageContaining("is damaged");
    }

    @Test
    void aRestoreRefusesAGapInTheLogThatNoReplicaThatAnsweredCanFill() throws IOException {
        serve(10, 1);
        Chain old = ledger.get();
        Checkpoint seed = goOnAndLoseThePages();

        assertThat(objectionToRestoring(seed, old, old.settledCount())).isPresent();
        assertThat(objectionToRestoring(seed, ledger.get(), ledger.get().settledCount()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aReplicaThatHasHeardTheChainFillsOnlyWhatItHolds(long heldEntries) throws IOException {
        serve(10, 1);
        Checkpoint seed = goOnAndLoseThePages();

        assertThat(objectionToRestoring(seed, ledger.get(), heldEntries))
                .get(STRING)
                .contains("lacks entry " + heldEntries + " of");
    }

    @Test
    void aReplicaOfRelease050IsTakenToHoldNothingAndItsCoordinatorReadsOurOffer() {
        serve(10, 1);
        StampedChain copy = new StampedChain(1, ledger.get());
        Codec<ToCoordinator> ours = new Codec<>(ToCoordinator.class);
        Codec<Of050> theirs = new Codec<>(Of050.class);

        assertThat(ours.decode(theirs.encode(new Of050.ChainOffer(copy))))
                .isEqualTo(new ToCoordinator.ChainOffer(copy, 0, null));
        assertThat(theirs.decode(ours.encode(new ToCoordinator.ChainOffer(copy, 7, "r1"))))
                .isEqualTo(new Of050.ChainOffer(copy));
    }

    sealed interface Of050 {
        record ChainOffer(StampedChain copy) implements Of050 {}
    }

    private Optional<String> objectionToRestoring(Checkpoint seed, Chain heard, long heldEntries) {
        ReplicaChain offer =
                new ReplicaChain(1, heard.version(), heard.restores(), StateEncoding.encode(heard), heldEntries, "r1");
        return records.admit(seed, new Founder(true, List.of(offer))).join();
    }

    private Checkpoint goOnAndLoseThePages() throws IOException {
        BlockInfo tip = ledger.get().tip().block();
        for (int index = 0; index < 300; index++) {
            tip = ledger.serve(ledger.add(tip));
            write(1, 2, index);
        }
        for (StoredObject page : archive.listAll(LogPages.PREFIX, TIMEOUT)) {
            archive.delete(page.key(), TIMEOUT);
        }
        return record(1, 2, 300);
    }

    @Test
    void anEmptiedArchiveIsAwayAndNotWithoutRecords() {
        write(1, 2, 3);
        store.wipe();

        assertThatThrownBy(() -> list(LogPosition.START)).hasMessageContaining("no marker");
    }

    @Test
    void collectionKeepsTheNewestRecordsAndEveryClaim() throws IOException {
        records.writeClaim(OWN).join();
        int last = 10 * ArchiveRecords.WRITES_BETWEEN_COLLECTIONS;
        for (int index = 1; index <= last; index++) {
            write(7, 2, index);
        }

        assertThat(archive.listAll(ArchiveKeys.RECORDS, TIMEOUT)).hasSize(RecordCollector.KEPT);
        assertThat(archive.listAll(ArchiveKeys.CLAIMS, TIMEOUT)).hasSize(1);
        assertThat(list(LogPosition.START).record().position().index()).isEqualTo(last);
    }

    @Test
    void theNewestRecordAndThePagesGiveEveryEntryThatTheChainHasForgotten() throws IOException {
        List<Settled> log = serve(300, 1);

        assertThat(archivedLog()).isEqualTo(log);
        assertThat(ledger.get().recentSettled()).hasSizeLessThan(100);
    }

    @Test
    void theNewestRecordOfAnotherNodeCanForbidAWriteAndANodesOwnIsNotRead() {
        Checkpoint others = record(1, 1, 5);
        new ArchiveRecords(archive, Runnable::run).writeRecord(others).join();

        assertThat(records.writeRecordUnless(record(1, 2, 3), others::equals).join())
                .isEmpty();
        assertThat(records.newestSoundRecord().join()).contains(others);

        write(1, 2, 6);
        Checkpoint next = new Checkpoint(new LogPosition(1, 2, 7), others.state(), Map.of("c0", "c0.example:7100"));
        assertThat(records.writeRecordUnless(next, _ -> true).join()).isPresent();
        assertThat(records.newestSoundRecord().join()).contains(next);
    }

    @Test
    void aRecordIsNotReportedAsWrittenUntilItsPagesAre() throws IOException {
        BlockInfo tip = ledger.serve(ledger.add(null));
        for (int i = 0; i < LogPage.ENTRIES; i++) {
            tip = ledger.serve(ledger.add(tip));
        }
        Checkpoint record = record(1, 1, 1);
        ObjectStore refusing = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[0].toString().startsWith(LogPages.PREFIX)) {
                        throw new ArchiveAwayException("access denied");
                    }
                    return method.invoke(store, arguments);
                });

        assertThat(new ArchiveRecords(Archives.over(refusing), Runnable::run).writeRecord(record))
                .isCompletedExceptionally();
        assertThat(ArchiveRecords.newestChain(archive)).isEqualTo(ledger.get());
    }

    @Test
    void aLaterGenerationReplacesThePagesOfAHistoryThatWasLost() throws IOException {
        GrowingChain lost = new GrowingChain(1);
        lost.block(0, new Hash(0, 0, 0, 0));
        BlockInfo tip = null;
        for (int index = 1; index <= 200; index++) {
            tip = lost.serve(lost.add(tip));
            Bytes state = StateEncoding.encode(ReplicatedState.Snapshot.of(lost.get(), List.of()));
            records.writeRecord(new Checkpoint(new LogPosition(1, 1, index), state))
                    .join();
        }

        List<Settled> log = serve(200, 2);

        assertThat(archivedLog()).isEqualTo(log);
    }

    /** Each release refuses any version above its own level. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "2, 2", "3, 3"})
    void theRecordShutsOutTheReleasesThatLackTheChainsLevel(int level, int version) throws IOException {
        Chain chain = level == 0 ? Chain.EMPTY : Chain.EMPTY.apply(new ChainEvent.LevelRaised(level));
        Bytes state = StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of()));
        archive.requireLevel(level, TIMEOUT);

        records.writeRecord(new Checkpoint(new LogPosition(1, 1, 1), state)).join();

        assertThat(store.get(ArchiveKeys.record(1, 1, 1), TIMEOUT).orElseThrow())
                .asString()
                .contains("tipfleet record, version " + version);
        assertThat(ArchiveRecords.newestChain(archive)).isEqualTo(chain);
    }

    /** Serves blocks, with a record after each, and returns the entries that they settle. */
    private List<Settled> serve(int blocks, int generation) {
        Set<Settled> log = new LinkedHashSet<>();
        BlockInfo tip = null;
        for (int index = 1; index <= blocks; index++) {
            tip = ledger.serve(ledger.add(tip));
            log.addAll(ledger.get().recentSettled());
            write(generation, 1, index);
        }
        return List.copyOf(log);
    }

    private List<Settled> archivedLog() throws IOException {
        List<Settled> read = new ArrayList<>();
        new ArchivedLog(archive, ArchiveRecords.newestChain(archive)).forEach(0, Long.MAX_VALUE, read::add);
        return read;
    }

    private void assertDamaged(String key, byte[] content) throws IOException {
        archive.put(key, content, TIMEOUT);
        assertThatThrownBy(() -> list(LogPosition.START)).hasMessageContaining(key + ", is damaged");
    }

    private Checkpoint record(int generation, int term, long index) {
        Bytes state = StateEncoding.encode(ReplicatedState.Snapshot.of(ledger.get(), List.of()));
        return new Checkpoint(new LogPosition(generation, term, index), state);
    }

    private Checkpoint write(int generation, int term, long index) {
        Checkpoint record = record(generation, term, index);
        records.writeRecord(record).join();
        return record;
    }

    private Listing list(LogPosition have) {
        return records.list(OWN, have).join();
    }
}
