package tipfleet.storage.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.run.WrittenParts;

class HistorySearchTest {
    private static final List<String> IDS = List.of("a", "b");
    private static final Duties DUTIES = new Duties("a", Owners.of(IDS), IDS);
    private static final int BRANCH = 7;
    private static final Hash HASH = new Hash(1, 2, 3, 4);
    private static final Shards SHARDS = new Shards(1);
    private static final Segment SEGMENT = new Segment(
            List.of(new Settled(0, new BlockInfo(new BlockHeader(0, HASH, HASH, 0, 0), 1000, HASH), false)));
    private static final Catalog CATALOG =
            Catalog.EMPTY.with(SEGMENT, SHARDS, RunPolicy.DEFAULT.cut(SEGMENT, SHARDS, true, true));

    @ParameterizedTest
    @CsvSource({"false,100,100", "true,1,20"})
    void peersAreSeldomAskedForWhatTheWholeFleetHasEvicted(
            boolean outgrown, long least, long most, @TempDir Path folder) throws IOException {
        HeldNeeds source = HeldNeeds.after(Duration.ZERO);
        source.supply = need -> need instanceof Need.AtOwners asked
                ? new Supply.Entries(Findings.none(asked.search()), Supply.Extras.NONE)
                : Supply.Failure.UNAVAILABLE;
        HistorySearch remote = search(folder, source, outgrown);

        LongStream.range(0, 100).forEach(key -> searchInVain(remote, key));

        assertThat(source.rounds.stream()
                        .filter(round -> round.needs().getFirst() instanceof Need.AtOwners)
                        .count())
                .isBetween(least, most);
    }

    @Test
    void findingsThatAreIncompleteNeverProveAbsenceAndOwnersAreAskedOnTheReplicasBranch(@TempDir Path folder)
            throws IOException {
        HeldNeeds source = HeldNeeds.after(Duration.ZERO);
        source.supply = _ -> new Supply.Entries(new Findings(List.of(), 0), Supply.Extras.NONE);

        searchInVain(search(folder, source, false), 1);

        assertThat(source.rounds)
                .flatMap(HeldNeeds.Asked::needs)
                .satisfiesExactly(
                        first -> assertThat(((Need.AtOwners) first).search().branch())
                                .isEqualTo(BRANCH),
                        second -> assertThat(((Need.InRun) second).run())
                                .isEqualTo(CATALOG.runs(Indexes.BALANCES)
                                        .getFirst()
                                        .run()));
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,1"})
    void nobodyIsAskedForARunWhoseSizeShowsThatItIsEmpty(int entries, int rounds, @TempDir Path folder)
            throws IOException {
        SortedRun run = CATALOG.runs(Indexes.EVENTS).getFirst().run();
        RunKey key = RunKey.of(SHARDS, new Address(1, 2, 3));
        var entry = new WrittenParts.Keyed(key, new RunEntry(0, 0, Bytes.EMPTY));
        long bytes = WrittenParts.of(run, SHARDS, Collections.nCopies(entries, entry), folder).length;
        Catalog catalog = Catalog.EMPTY.with(
                SEGMENT,
                SHARDS,
                CATALOG.runs().stream().map(each -> each.withBytes(bytes)).toList());
        HeldNeeds source = HeldNeeds.after(Duration.ZERO);
        source.supply = _ -> new Supply.Entries(new Findings(List.of(), -1), Supply.Extras.NONE);
        HistorySearch remote = search(folder, source, false, catalog);

        var found = Suspensions.run(
                null, () -> remote.find(new Search(Indexes.EVENTS, key, ScanRange.down(0, 0, 1)), SHARDS, DUTIES));

        assertThat(found.rounds()).hasSize(rounds);
    }

    /** A page of a history searches its second list before it knows how far down, and again when it does. */
    @Test
    void twoSearchesThatReachABaseOnThisDiskAskTheOwnersOnce(@TempDir Path folder) throws IOException {
        var base = new SortedRun(Indexes.EVENTS.base(), 0, 9, 1, 0, RunFormat.unfiltered(0));
        var newer = new SortedRun(Indexes.EVENTS, 10, 19, 2, 0);
        Files.write(folder.resolve(base.localName() + ".0"), WrittenParts.of(base, SHARDS, List.of(), folder));
        Catalog catalog =
                CATALOG.with(List.of(new SizedRun(base, MergePlanner.BASE_LEVEL, 1), new SizedRun(newer, 0, 1)));
        HeldNeeds source = HeldNeeds.after(Duration.ZERO);
        source.supply = _ -> new Supply.Entries(new Findings(List.of(), -1), Supply.Extras.NONE);
        HistorySearch remote = search(folder, source, false, catalog);
        RunKey key = RunKey.of(SHARDS, new Address(1, 2, 3));

        var found = Suspensions.run(
                null,
                () -> LongStream.of(0, 5)
                        .mapToObj(bottom -> new Search(Indexes.EVENTS, key, ScanRange.down(19, bottom, 8)))
                        .map(search -> remote.find(search, SHARDS, DUTIES))
                        .toList());

        assertThat(found.rounds()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"50,0,5", "95,90,100"})
    void ownersAreAskedForABaseOnlyWhileTheyHaveMostOfIt(int percentKept, int leastPercent, int mostPercent) {
        AtomicLong clock = new AtomicLong();
        PeerMisses misses = new PeerMisses(clock::get);
        Index base = Indexes.HISTORY.base();
        Random random = new Random(1);
        int asked = 0;

        for (int search = 0; search < 10_000; search++, clock.addAndGet(5_000_000)) {
            if (misses.isWorthAsking(base)) {
                asked++;
                if (random.nextInt(100) < percentKept) {
                    misses.hit(base);
                } else {
                    misses.missed(base);
                }
            }
        }

        assertThat(asked / 100).isBetween(leastPercent, mostPercent);
    }

    private static HistorySearch search(Path folder, NeedSource source, boolean outgrown) throws IOException {
        return search(folder, source, outgrown, CATALOG);
    }

    private static HistorySearch search(Path folder, NeedSource source, boolean outgrown, Catalog catalog)
            throws IOException {
        return new HistorySearch(
                new LocalRuns(folder, 8, Indexes.STANDARD),
                new ArchivedRuns(new FakeObjectStore()),
                catalogs(catalog),
                HistoryTiming.DEFAULT,
                source,
                () -> BRANCH,
                () -> outgrown);
    }

    private static ArchivedCatalogs catalogs(Catalog catalog) {
        FakeObjectStore archive = new FakeObjectStore();
        return new ArchivedCatalogs(
                archive, new FleetStanding(archive, _ -> LogWitness.Testimony.CANNOT_SAY), catalog, Indexes.STANDARD);
    }

    private static void searchInVain(HistorySearch remote, long key) {
        Search search = new Search(
                Indexes.BALANCES,
                new RunKey(key, Bytes.wrap(new Address(0, key, 0).toBytes())),
                0,
                Search.WHOLE_BLOCK,
                0,
                1);
        assertThatThrownBy(() -> QueryReads.waiting(
                        System.nanoTime() + Duration.ofMinutes(1).toNanos(), () -> remote.find(search, SHARDS, DUTIES)))
                .isInstanceOf(HistoryUnavailableException.class);
    }
}
