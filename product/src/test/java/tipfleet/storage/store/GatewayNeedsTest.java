package tipfleet.storage.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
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
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.needs.Keepers;
import tipfleet.storage.needs.NeedMeeter;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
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
    private Catalog catalog;

    private void growAndEvict(int replicas) throws IOException {
        fleet = new StoreFleet(folder, 1, replicas, 1L << 32, Stores.FOLDING);
        fleet.found(1);
        fleet.raiseLevel();
        fleet.grow(37);
        fleet.rest();
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);
        fleet.rest();
        catalog = fleet.catalog();
        NeedMeeter meeter = NeedMeeter.ofGateway(fleet.archive::read, 1 << 20, gatewayReads);
        Duties duties = new Duties(ID, fleet.owners(), fleet.owners().replicas());
        Keepers others =
                Keepers.of(() -> duties, (owners, search) -> completedFuture(aboveBases(owners.getFirst(), search)));
        gateway = (needs, client, deadlineNanos) -> meeter.meet(needs, others, client, deadlineNanos);
        snapshot = fleet.stores.get(ID).pin(fleet.chain.getLast().hash());
    }

    /** Searches an owner whose disk has had no room for bases. */
    private Findings aboveBases(String owner, Search search) {
        Index base = search.kind().base();
        List<SizedRun> bases = base == null ? List.of() : catalog.runs(base);
        long folded = bases.isEmpty() ? -1 : bases.getLast().run().last();
        ScanRange range = search.range();
        if (range.start() <= folded) {
            return Findings.none(search);
        }
        Findings found = fleet.stores.get(owner).search(search.over(range.within(folded + 1, range.top())));
        return range.ascending() || found.entries().size() == search.limit()
                ? found
                : new Findings(found.entries(), Math.max(folded, found.nextHeight()));
    }

    private void checkEveryAnswer() {
        List<Block> known =
                Stream.concat(fleet.chain.stream(), fleet.abandoned.stream()).toList();

        for (Runnable check : new ListLedger(fleet.chain).checks(snapshot, fleet.names, known, new Random(1))) {
            Suspensions.run(gateway, () -> {
                check.run();
                return true;
            });
        }
    }

    @Test
    void aBaseThatOwnersLackIsReadInTheRoundThatAsksThemForTheNewerRuns() throws IOException {
        growAndEvict(2);
        checkEveryAnswer();

        // One search a second finds out whether the owners have the base by now.
        var absent = Stream.of(1, 2, 3)
                .map(n -> Suspensions.run(gateway, () -> snapshot.transaction(new Hash(n, 2, 3, 4))))
                .toList()
                .getLast();

        assertThat(absent.result()).isNull();
        assertThat(absent.rounds()).hasSize(1);
        assertThat(absent.rounds().getFirst()).singleElement().isInstanceOf(Need.AtOwners.class);
    }

    @Test
    void everyAnswerIsRightAndTheReplicaReadsNothingInTheArchive() throws IOException {
        growAndEvict(1);
        long before = fleet.bucket.reads();

        checkEveryAnswer();

        assertThat(fleet.bucket.reads() - before).isPositive().isEqualTo(gatewayReads.sum());
    }

    @Test
    void anOldTransactionComesWithItsHeaderAndBytesInOneRoundAndManyBalancesInTwo() throws IOException {
        growAndEvict(1);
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
    void aQuietAccountsHistoryAsksForTheRunsAndBasesOfBothItsListsInOneRound() throws IOException {
        growAndEvict(1);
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
