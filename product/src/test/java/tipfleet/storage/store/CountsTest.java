package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.search.QueryReads;
import tipfleet.testing.KnownIssue;

/** The lengths of histories, while their blocks are sealed and merged. */
class CountsTest {
    private static final Address PAYER = new Address(9, 9, 9);

    @TempDir
    Path folder;

    @AutoClose
    private StoreFleet fleet;

    @BeforeEach
    void start() throws IOException {
        fleet = new StoreFleet(folder, 1, 1, 1L << 32);
        fleet.found(1);
        fleet.raiseLevel();
    }

    @Test
    void accountsThatShareAPointKeepTheirOwnCountsAndLists() throws IOException {
        Shards shards = Shards.ofFleet(fleet.fleet.toString());
        List<Address> twins = twins(3);
        assertThat(twins.stream().map(shards::point).distinct()).hasSize(1);
        Random random = new Random(1);
        for (int block = 0; block < 20; block++) {
            pay(random.ints(12, 0, twins.size()).mapToObj(twins::get).toList());
        }

        assertThat(fleet.catalog().salt()).isEqualTo(shards.salt());
        try (Snapshot snapshot = pinTip()) {
            ListLedger model = new ListLedger(fleet.chain);
            model.checksOfTotals(snapshot, twins, FeatureLevel.SUPPORTED)
                    .forEach(check -> Stores.waiting(check).run());
            model.checks(snapshot, List.of(), twins, List.of(), random).forEach(Runnable::run);
        }
    }

    @Test
    void theLevelBeforeKeepsItsOwnCountsThroughMergesAndARewind() throws IOException {
        fleet.raiseLevel(FeatureLevel.ONE);
        fleet.grow(20);
        assertThat(fleet.refusedTotals("replica-0")).isZero();

        fleet.rewindTo(10);
        fleet.grow(5);
        fleet.rest();

        assertThat(fleet.refusedTotals("replica-0")).isZero();
        assertThat(fleet.catalog().runs(Indexes.TOTALS)).isEmpty();
    }

    @Test
    void aCrowdAtOnePointIsCountedInPieces() throws IOException {
        List<Address> crowd = twins(40_000);
        for (int block = 0; block < 3; block++) {
            StoreQueries.publish(
                    fleet,
                    PAYER,
                    List.of(crowd.stream()
                            .map(payee -> new Transfer(null, PAYER, payee, Amount.ZERO))
                            .toList()));
        }
        pay(List.of());
        pay(List.of());

        assertThat(fleet.catalog().topHeight()).isEqualTo(2);
        try (Snapshot snapshot = pinTip()) {
            assertThat(List.of(crowd.getFirst(), crowd.get(20_000), crowd.getLast()))
                    .map(each -> snapshot.historyLength(each, FeatureLevel.SUPPORTED))
                    .containsOnly(3L);
        }
    }

    @Test
    void aTipIsCountedAfterSealingHasPassedWhatWasFinalAtItsPin() throws IOException {
        for (int block = 0; block < 4; block++) {
            pay(List.of(PAYER));
        }
        try (Snapshot snapshot = pinTip()) {
            pay(List.of());

            assertThat(fleet.catalog().topHeight()).isEqualTo(2);
            assertThat(snapshot.historyLength(PAYER, FeatureLevel.SUPPORTED)).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartedReplicaParsesTheLogsOfOldFilesBeforeItServesIfAnotherServesMeanwhile(boolean another)
            throws IOException {
        if (another) {
            fleet.start("replica-1");
        }
        restartWithLogs(true);

        assertThat(fleet.stores.get("replica-0").inventory().warming()).isEqualTo(another);
        fleet.round();
        assertThat(fleet.stores.get("replica-0").inventory().warming()).isFalse();
    }

    @Test
    void aBurstThatOutrunsTheParsingOfOldFilesLeavesACountOnlyTwoBlocksToWaitFor() throws IOException {
        fleet.skippedTasks.addAll(List.of("events", "seal"));
        TokenLedger ledger = new TokenLedger(_ -> true);
        for (int block = 0; block < 12; block++) {
            fleet.repost(ledger.next(2_000));
        }
        fleet.grow(12);

        AtomicInteger waits = new AtomicInteger();
        QueryReads.Waiter counting = round -> {
            waits.incrementAndGet();
            return round.await(null, InetAddress.getLoopbackAddress(), System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
        };

        try (Snapshot snapshot = pinTip()) {
            new QueryReads().waiting(counting, () -> snapshot.historyLength(PAYER, FeatureLevel.SUPPORTED));
        }

        assertThat(waits).hasValueLessThanOrEqualTo(2);
    }

    @Test
    void aRestartedReplicaServesAtOnceIfItsFilesHaveTheirLogsIndexed() throws IOException {
        fleet.start("replica-1");
        restartWithLogs(false);

        assertThat(fleet.stores.get("replica-0").inventory().warming()).isFalse();
    }

    @Test
    void aLoneReplicaCountsWithoutWaitingAsSoonAsItHasRestarted() throws IOException {
        restartWithLogs(false);

        try (Snapshot snapshot = pinTip()) {
            assertThatCode(() -> snapshot.historyLength(PAYER, FeatureLevel.SUPPORTED))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aLoneReplicaWithOldFilesCountsWithoutWaitingAsSoonAsItHasRestarted() throws IOException {
        restartWithLogs(true);

        try (Snapshot snapshot = pinTip()) {
            KnownIssue.shows(() -> assertThatCode(() -> snapshot.historyLength(PAYER, FeatureLevel.SUPPORTED))
                    .doesNotThrowAnyException());
        }
    }

    private void restartWithLogs(boolean oldFormat) throws IOException {
        TokenLedger ledger = new TokenLedger(_ -> oldFormat);
        for (int block = 0; block < 3; block++) {
            fleet.repost(ledger.next(2_000));
        }
        fleet.grow(3);
        fleet.stop("replica-0");
        fleet.start("replica-0");
    }

    private List<Address> twins(int count) {
        long salt = Shards.ofFleet(fleet.fleet.toString()).salt();
        return LongStream.range(0, count)
                .mapToObj(word -> new Address(word, Shards.mix(salt, word), 0))
                .toList();
    }

    private Snapshot pinTip() {
        return fleet.stores.get("replica-0").pin(fleet.chain.getLast().hash());
    }

    private void pay(List<Address> payees) throws IOException {
        int height = fleet.chain.size();
        StoreQueries.publish(
                fleet,
                PAYER,
                payees.stream()
                        .map(payee -> List.of(
                                new Transfer(new Address(payee.w0(), 0, height % 7), PAYER, payee, Amount.ZERO)))
                        .toList());
    }
}
