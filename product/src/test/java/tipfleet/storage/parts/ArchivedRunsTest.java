package tipfleet.storage.parts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ForwardingStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.repair.RunSweep;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.SortedRun;

class ArchivedRunsTest {
    private final FakeObjectStore bucket = new FakeObjectStore();
    private final ArchivedRuns runs = new ArchivedRuns(bucket);

    @Test
    void aLargeBasesPartsLieAmongThoseOfTheLastAndAreStillFoundAndDeletedAsOneRun() throws IOException {
        SortedRun old = upload(99);
        SortedRun next = upload(199);

        List<SortedRun> swept = new ArrayList<>();
        for (RunSweep sweep = new RunSweep(bucket, ArchivedRuns.TIMEOUT); !sweep.hasEnded(); ) {
            swept.addAll(sweep.next());
        }
        assertThat(swept).hasSize(32).startsWith(old, next, old, next).containsOnly(old, next);
        assertThat(ArchivedRuns.delete(bucket, old, ArchivedRuns.TIMEOUT)).isEqualTo(old.partCount());
        assertThat(runs.list(old)).isEmpty();
        assertThat(runs.list(next)).hasSize(next.partCount());
    }

    private SortedRun upload(long last) throws IOException {
        SortedRun base = new SortedRun(Indexes.TRANSACTIONS.base(), 0, last, 7, 10, RunFormat.hashed(1000, 25));
        for (Part part : base.parts().toList()) {
            bucket.put(ArchivedRuns.key(part), new byte[1], ArchivedRuns.TIMEOUT);
        }
        return base;
    }

    @Test
    void manyPartsOfOneRunAreFoundByAListingAndAFewByLookUps() throws IOException {
        AtomicLong lookUps = new AtomicLong();
        FakeObjectStore store = new FakeObjectStore();
        ArchivedRuns runs = new ArchivedRuns(new ForwardingStore(store) {
            @Override
            public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
                lookUps.incrementAndGet();
                return super.stat(key, timeout);
            }
        });
        SortedRun run = new SortedRun(Indexes.HISTORY, 1, 32, 0, 6);
        List<Part> parts = run.parts().limit(30).toList();
        for (Part part : parts.subList(1, 29)) {
            store.put(ArchivedRuns.key(part), new byte[1], ArchivedRuns.TIMEOUT);
        }

        assertThat(runs.missingAmong(parts)).containsExactlyInAnyOrder(parts.getFirst(), parts.getLast());
        assertThat(lookUps).hasValue(0);
        assertThat(runs.missingAmong(parts.subList(0, 2))).containsExactly(parts.getFirst());
        assertThat(lookUps).hasValue(2);
    }
}
