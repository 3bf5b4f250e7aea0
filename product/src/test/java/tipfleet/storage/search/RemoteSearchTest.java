package tipfleet.storage.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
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
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchiveTurns;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.Segment;

class RemoteSearchTest {
    private static final List<String> IDS = List.of("a", "b");
    private static final Duties DUTIES = new Duties("a", Owners.of(IDS), IDS);
    private static final Hash HASH = new Hash(1, 2, 3, 4);
    private static final Shards SHARDS = new Shards(1);
    private static final Segment SEGMENT = new Segment(
            List.of(new Settled(0, new BlockInfo(new BlockHeader(0, HASH, HASH, 0, 0), 1000, HASH), false)));
    private static final Catalog CATALOG =
            Catalog.EMPTY.with(SEGMENT, SHARDS, RunPolicy.DEFAULT.cut(SEGMENT, SHARDS, true, true));

    @ParameterizedTest
    @CsvSource({"false,32", "true,16"})
    void aSaturatedArchiveGetsFewSearchesAndFewerWhileTheirPartsAreDownloaded(
            boolean repairing, long admitted, @TempDir Path folder) throws IOException {
        FakeObjectStore bucket = new FakeObjectStore();
        bucket.setDelay(Duration.ofSeconds(3));
        LongAdder reads = new LongAdder();
        RemoteSearch remote = new RemoteSearch(
                new LocalRuns(folder, 8, Indexes.STANDARD),
                new ArchivedRuns(bucket, reads, new ArchiveTurns(() -> false)),
                catalogs(),
                HistoryTiming.DEFAULT,
                PeerSearch.NONE,
                () -> repairing,
                () -> false);

        Parallel.map(LongStream.range(0, 50).boxed().toList(), 50, key -> searchInVain(remote, key));

        assertThat(reads.sum()).isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource({"false,100,100", "true,1,20"})
    void peersAreSeldomAskedForWhatTheWholeFleetHasEvicted(
            boolean outgrown, long least, long most, @TempDir Path folder) throws IOException {
        LongAdder asked = new LongAdder();
        PeerSearch peers = (owners, search) -> {
            asked.increment();
            return PeerSearch.NONE.ask(owners, search);
        };
        RemoteSearch remote = new RemoteSearch(
                new LocalRuns(folder, 8, Indexes.STANDARD),
                new ArchivedRuns(new FakeObjectStore(), new LongAdder(), new ArchiveTurns(() -> false)),
                catalogs(),
                HistoryTiming.DEFAULT,
                peers,
                () -> false,
                () -> outgrown);

        LongStream.range(0, 100).forEach(key -> searchInVain(remote, key));

        assertThat(asked.sum()).isBetween(least, most);
    }

    private static ArchivedCatalogs catalogs() {
        FakeObjectStore archive = new FakeObjectStore();
        return new ArchivedCatalogs(
                archive, new FleetStanding(archive, _ -> LogWitness.Testimony.CANNOT_SAY), CATALOG, Indexes.STANDARD);
    }

    private static long searchInVain(RemoteSearch remote, long key) {
        Search search = new Search(
                Indexes.BALANCES,
                new RunKey(key, Bytes.wrap(new Address(0, key, 0).toBytes())),
                0,
                Search.WHOLE_BLOCK,
                0,
                1);
        assertThatThrownBy(() -> SlowReads.allow(
                        System.nanoTime() + Duration.ofMinutes(1).toNanos(),
                        () -> remote.finish(search, new Findings(List.of(), 0), DUTIES)))
                .isInstanceOf(HistoryUnavailableException.class);
        return key;
    }
}
