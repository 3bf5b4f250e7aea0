package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogGapException;
import tipfleet.storage.catalog.LogPages;

class ArchivedLogTest {
    private static final int REMEMBERED = 3;

    @TempDir
    Path folder;

    @Test
    void anArchiveWithoutPagesGivesEveryEntryFromItsRuns() throws IOException {
        try (StoreFleet fleet = sealedFleet()) {
            int sealed = (int) fleet.stores.get("replica-0").inventory().sealedCount();
            ArchivedLog log = new ArchivedLog(fleet.archive, remembering(fleet.log, sealed));

            assertThat(all(log)).isEqualTo(fleet.log).anyMatch(Settled::abandoned);
            for (Settled entry : fleet.log) {
                assertThat(log.find(entry.block().hash())).isEqualTo(entry);
            }
            assertThat(log.find(fleet.chain.getLast().hash())).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsStandInForADamagedPage(boolean unreadable) throws IOException {
        try (StoreFleet fleet = sealedFleet()) {
            new LogPages(fleet.archive, Chain.EMPTY).write(fleet.log);
            String page = fleet.archive
                    .listAll(LogPages.PREFIX, Archives.TIMEOUT)
                    .getFirst()
                    .key();
            byte[] content = fleet.archive.get(page, Archives.TIMEOUT).orElseThrow();
            fleet.archive.put(page, Arrays.copyOf(content, content.length - 150), Archives.TIMEOUT);
            if (unreadable) {
                fleet.bucket.makeUnreadable(page);
            }

            assertThat(all(new ArchivedLog(fleet.archive, remembering(fleet.log, LogPage.ENTRIES))))
                    .isEqualTo(fleet.log);
            assertThat(new LogPages(fleet.archive, Chain.EMPTY).supply(fleet.log))
                    .isEqualTo(1);
            assertThat(fleet.archive.get(page, Archives.TIMEOUT)).contains(content);
        }
    }

    @Test
    void anEntryThatNothingHasIsAGapAndNeverPassedOver() throws IOException {
        Archive archive = Archives.over(new FakeObjectStore());
        GrowingChain made = new GrowingChain(1);
        List<Settled> entries = LongStream.range(0, 3 * LogPage.ENTRIES + REMEMBERED)
                .mapToObj(i -> new Settled(i, made.block(i, Stores.ORIGIN), false))
                .toList();
        ArchivedLog log = new ArchivedLog(archive, remembering(entries, entries.size() - REMEMBERED));
        new LogPages(archive, Chain.EMPTY).write(entries.subList(70, entries.size()));

        assertThat(log.from(70)).isEqualTo(entries.subList(70, 2 * LogPage.ENTRIES));
        assertThatThrownBy(() -> log.from(69)).isInstanceOf(LogGapException.class);
        assertThatThrownBy(() -> log.find(Stores.ORIGIN)).isInstanceOf(LogGapException.class);

        new LogPages(archive, Chain.EMPTY).supply(entries);
        assertThat(all(log)).isEqualTo(entries);
        assertThat(log.find(entries.get(69).block().hash())).isEqualTo(entries.get(69));
    }

    @Test
    void aLostHistorysPagesCountAsAbsentAndAreReplaced() throws IOException {
        Archive archive = Archives.over(new FakeObjectStore());
        GrowingChain made = new GrowingChain(1);
        List<Settled> own = LongStream.range(0, 2 * LogPage.ENTRIES)
                .mapToObj(i -> new Settled(i, made.block(i, Stores.ORIGIN), false))
                .toList();
        List<Settled> lost = new ArrayList<>(own);
        lost.set(100, new Settled(100, made.block(100, Stores.ORIGIN), false));
        List<GenerationStart> restored = List.of(new GenerationStart(0, 2, 70, 1, 0));
        Chain chain = new Chain(Terms.of(2, 0), null, List.of(), List.of(), null, 0, own.size(), List.of())
                .draft()
                .lineage(restored)
                .restores(List.of(1L))
                .build();
        new LogPages(archive, remembering(lost, 0)).write(lost);
        ArchivedLog log = new ArchivedLog(archive, chain);

        assertThat(log.from(0)).isEqualTo(own.subList(0, LogPage.ENTRIES));
        assertThatThrownBy(() -> log.from(100)).isInstanceOf(LogGapException.class);

        assertThat(new LogPages(archive, chain).supply(own)).isEqualTo(1);
        assertThat(all(log)).isEqualTo(own);
    }

    private StoreFleet sealedFleet() throws IOException {
        StoreFleet fleet = new StoreFleet(folder, 1, 1, 1_000_000_000);
        fleet.grow(80);
        fleet.rest();
        return fleet;
    }

    private static Chain remembering(List<Settled> log, int from) {
        return new Chain(1, null, List.of(), List.of(), null, 0, log.size(), log.subList(from, log.size()));
    }

    private static List<Settled> all(ArchivedLog log) throws IOException {
        List<Settled> read = new ArrayList<>();
        log.forEach(0, Long.MAX_VALUE, read::add);
        return read;
    }
}
