package tipfleet.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.shard.Owners;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

class ArchiveCollectorTest {
    private static final int RUNS = 20;
    private static final Duration GRACE = Duration.ofMinutes(10);

    @Test
    void sweepFindsALateUploadWithoutListingEveryPart() throws IOException {
        var bucket = new FakeObjectStore();
        List<SizedRun> runs = IntStream.range(0, RUNS)
                .mapToObj(i -> new SizedRun(new SortedRun(Indexes.HISTORY, 10L * i, 10L * i + 9, i, 9), 1, 0))
                .toList();
        SortedRun late = new SortedRun(Indexes.HISTORY, 172, 174, 0, 6);
        for (Part part : Stream.concat(runs.stream().map(SizedRun::run), Stream.of(late))
                .flatMap(SortedRun::parts)
                .toList()) {
            bucket.put(ArchivedRuns.key(part), new byte[1], GRACE);
        }
        var standing = new FleetStanding(bucket, _ -> LogWitness.Testimony.CANNOT_SAY);
        standing.standAlone();
        var catalogs = new ArchivedCatalogs(bucket, standing, Catalog.EMPTY, Indexes.STANDARD);
        catalogs.putTwice(new Catalog(0, null, null, runs));
        var listed = new LongAdder();
        var nanos = new AtomicLong();
        var collector = new ArchiveCollector(
                countingListed(bucket, listed),
                new ArchivedRuns(bucket),
                catalogs,
                new HistoryTiming(nanos::get, GRACE, GRACE, false),
                new HistoryCounters());

        var duties = new Duties("a", Owners.of(List.of("a")), List.of("a"));
        for (int step = 0; step < 2 * RUNS; step++) {
            collector.step(duties);
            nanos.set(GRACE.toNanos());
        }

        assertThat(bucket.listAll(ArchivedRuns.folders(late).getFirst(), GRACE)).isEmpty();
        assertThat(bucket.listAll(ArchivedRuns.PREFIX, GRACE).size()).isEqualTo(RUNS * 512);
        assertThat(listed.sum()).isLessThan(RUNS * 32);
    }

    private static ObjectStore countingListed(ObjectStore store, LongAdder listed) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    listed.add(result instanceof List<?> objects ? objects.size() : 0);
                    return result;
                });
    }
}
