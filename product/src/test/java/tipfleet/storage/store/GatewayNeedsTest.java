package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.needs.Keepers;
import tipfleet.storage.needs.NeedMeeter;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.search.Suspensions;

/** A replica with no history on its disk, whose queries are suspended while a gateway meets their needs in the archive. */
class GatewayNeedsTest {
    private static final String ID = "replica-0";

    @TempDir
    Path folder;

    @AutoClose
    private StoreFleet fleet;

    @AutoClose
    private Snapshot snapshot;

    private final LongAdder gatewayReads = new LongAdder();
    private NeedSource gateway;

    @BeforeEach
    void growAndEvict() throws IOException {
        fleet = new StoreFleet(folder, 1, 1, 1L << 32, Stores.FOLDING);
        fleet.found(1);
        fleet.raiseLevel();
        fleet.grow(37);
        fleet.rest();
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);
        fleet.rest();
        NeedMeeter meeter = NeedMeeter.ofGateway(fleet.archive::read, 1 << 20, gatewayReads);
        Keepers nobody = Keepers.of(() -> Duties.UNKNOWN, PeerSearch.NONE);
        gateway = (needs, client, deadlineNanos) -> meeter.meet(needs, nobody, client, deadlineNanos);
        snapshot = fleet.stores.get(ID).pin(fleet.chain.getLast().hash());
    }

    @Test
    void everyAnswerIsRightAndTheReplicaReadsNothingInTheArchive() {
        long before = fleet.bucket.reads();
        List<Block> known =
                Stream.concat(fleet.chain.stream(), fleet.abandoned.stream()).toList();

        for (Runnable check : new ListLedger(fleet.chain).checks(snapshot, fleet.names, known, new Random(1))) {
            Suspensions.run(gateway, () -> {
                check.run();
                return true;
            });
        }

        assertThat(fleet.bucket.reads() - before).isPositive().isEqualTo(gatewayReads.sum());
    }

    @Test
    void anOldTransactionComesWithItsHeaderAndBytesInOneRoundAndManyBalancesInTwo() {
        Hash old = fleet.chain.stream()
                .flatMap(block -> block.transactions().stream())
                .findFirst()
                .orElseThrow()
                .hash();

        var found = Suspensions.run(gateway, () -> snapshot.transaction(old));
        var absent = Suspensions.run(gateway, () -> snapshot.transaction(new Hash(1, 2, 3, 4)));

        assertThat(found.result().transaction().hash()).isEqualTo(old);
        assertThat(found.rounds()).hasSize(1);
        assertThat(absent.result()).isNull();
        assertThat(absent.rounds()).hasSize(1);

        var accounts = Suspensions.run(
                gateway, () -> OverlappedReads.each(fleet.names.addresses, Integer.MAX_VALUE, snapshot::account));

        assertThat(accounts.rounds()).hasSizeBetween(1, 2);
        assertThat(accounts.rounds().getFirst()).hasSizeGreaterThan(2);
    }

    @Test
    void aQuietAccountsHistoryAsksForTheRunsAndBasesOfBothItsListsInOneRound() {
        ChainView chain = new ChainView(snapshot, Finality.NONE, 0, FeatureLevel.SUPPORTED);
        var route =
                (Route.Query<?>) Router.route(HttpMethod.GET, "/v1/accounts/" + new Address(4, 5, 6) + "/transactions");

        var page = Suspensions.run(gateway, () -> route.read().run(chain));

        assertThat(page.rounds()).hasSize(1);
        assertThat(page.rounds().getFirst())
                .map(need -> ((Need.InRun) need).run().kind())
                .contains(Indexes.HISTORY, Indexes.HISTORY.base(), Indexes.EVENTS, Indexes.EVENTS.base());
    }
}
