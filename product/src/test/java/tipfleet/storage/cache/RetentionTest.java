package tipfleet.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SortedRun;

class RetentionTest {
    private final Owners owners =
            Owners.of(IntStream.range(0, 400).mapToObj(i -> "replica-" + i).toList());

    @Test
    void afterTwoCopiesOfEverythingComeHashesThenOthersBalancesAndThenHistories(@TempDir Path folder)
            throws IOException {
        try (LocalRuns local = new LocalRuns(folder, 8, Indexes.STANDARD)) {
            assertThat(List.of(
                            tier(local, Indexes.HISTORY, 1),
                            tier(local, Indexes.TRANSACTIONS, 7),
                            tier(local, Indexes.BALANCES, Duties.NEVER),
                            tier(local, Indexes.HISTORY, 2)))
                    .isSorted()
                    .doesNotHaveDuplicates();
            assertThat(tier(local, Indexes.BLOCKS.base(), 7)).isEqualTo(tier(local, Indexes.TRANSACTIONS, 7));
        }
    }

    @Test
    void aBaseOfOnePartOutlastsRecentRunsAndALargerOneGoesBeforeThem(@TempDir Path folder) throws IOException {
        try (LocalRuns local = new LocalRuns(folder, 8, Indexes.STANDARD)) {
            assertThat(tier(local, Indexes.EVENTS.base(), 2, 0)).isLessThan(tier(local, Indexes.EVENTS, 0));
            assertThat(tier(local, Indexes.EVENTS.base(), 0)).isGreaterThan(tier(local, Indexes.EVENTS, 2));
        }
    }

    private int tier(LocalRuns local, Index kind, int rank) {
        return tier(local, kind, rank, Shards.SLOT_BITS);
    }

    private int tier(LocalRuns local, Index kind, int rank, int partBits) {
        Part part = new Part(new SortedRun(kind, 0, 31, 1, partBits), 0);
        List<String> ranked = owners.of(kind.shard(0));
        String id = rank < ranked.size()
                ? ranked.get(rank)
                : owners.replicas().stream()
                        .filter(each -> !ranked.contains(each))
                        .findFirst()
                        .orElseThrow();
        Duties duties = new Duties(id, owners, owners.replicas());
        return new Retention(
                        local,
                        new DiskBudget(1L << 33, () -> 1L << 33),
                        new ArchivedCatalogs(new FakeObjectStore()),
                        () -> Catalog.EMPTY,
                        () -> duties,
                        new HistoryPressure(HistoryTiming.DEFAULT))
                .tier(part);
    }
}
