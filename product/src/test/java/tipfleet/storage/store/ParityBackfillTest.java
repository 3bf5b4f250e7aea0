package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.repair.ParityBackfill;
import tipfleet.storage.run.Catalog;

/** History as release 0.6.0 left it, on both sides of the border of two stretches. The scrub is off. */
class ParityBackfillTest {
    @TempDir
    Path folder;

    private StoreFleet fleet;

    @BeforeEach
    void sealWithoutParity() throws IOException {
        fleet = new StoreFleet(folder, 2, 2, 1L << 32);
        fleet.skippedTasks.addAll(List.of("collect", "backfill"));
        fleet.found(1);
        fleet.repost(fleet.names.block(4070, Stores.ORIGIN, 5));
        fleet.grow(60);
        fleet.rest();
        fleet.skippedTasks.add("merge");
        deleteParityAndSpares();
        assertThat(unprotectedBlocks()).allMatch(blocks -> blocks > 40);
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void anUpgradeProtectsEveryBlockAndRecordThoughOneReplicaIsStuck() throws IOException {
        fleet.stuck.add("replica-1");
        fleet.raiseLevel();
        fleet.rest();

        assertThat(unprotectedBlocks().getFirst()).isZero();
        assertAllIsProtected();
    }

    @Test
    void itIsNotDoneWhileTheStoreRefusesABlock() throws IOException {
        fleet.stop("replica-1");
        fleet.skippedTasks.add("refill");
        fleet.wipe("replica-0");
        BlockInfo cold = fleet.log.getFirst().block();
        String key = ArchiveKeys.block(cold.hash(), cold.digest());
        fleet.bucket.refuse(key::equals);
        fleet.raiseLevel();
        fleet.rest();
        assertThat(unprotectedBlocks()).doesNotContain(0L);

        fleet.bucket.refuse(_ -> false);
        fleet.rest();

        assertThat(unprotectedBlocks()).containsOnly(0L);
        assertAllIsProtected();
    }

    @Test
    void itBeginsAgainWhenACopyFromBeforeTheUpgradeTakesTheArchivesPlace() throws IOException {
        fleet.raiseLevel();
        fleet.rest();
        assertThat(unprotectedBlocks()).containsOnly(0L);

        deleteParityAndSpares();
        fleet.rest();

        assertAllIsProtected();
    }

    @Test
    void parityThatTheLastReleaseDeletedIsWrittenAgainWithAnAlarmMeanwhile() throws IOException {
        fleet.stop("replica-1");
        fleet.bucket.put(ParityBackfill.allDone(FeatureLevel.ONE), new byte[0], Archives.TIMEOUT);
        fleet.raiseLevel(FeatureLevel.ONE);
        fleet.round();
        Set<String> alarms = ConcurrentHashMap.newKeySet();
        fleet.bucket.damageOnArrival(_ -> {
            alarms.add(String.valueOf(fleet.stores.get("replica-0").archiveTrouble()));
            return false;
        });

        fleet.raiseLevel(FeatureLevel.TWO);
        fleet.rest();

        assertAllIsProtected();
        assertThat(alarms).anyMatch(alarm -> alarm.contains("lacks parity"));
        assertThat(fleet.stores.get("replica-0").archiveTrouble()).isNull();
    }

    private void assertAllIsProtected() throws IOException {
        Catalog sealed = new ArchivedCatalogs(fleet.archive).read();
        List<Settled> entries = fleet.log.subList(0, (int) sealed.settledCount());
        assertThat(entries).anyMatch(Settled::abandoned);
        for (Settled entry : entries) {
            assertThat(new ProtectedBlocks(fleet.archive).rebuild(entry.block(), folder.resolve("rebuilt")))
                    .as("%s can be rebuilt", entry)
                    .isTrue();
        }
        assertThat(fleet.bucket.keys())
                .containsAll(sealed.runs(Indexes.BLOCKS).stream()
                        .flatMap(each -> each.run().parts())
                        .map(ArchivedRuns::spareKey)
                        .toList());
    }

    private List<Long> unprotectedBlocks() {
        return fleet.stores.values().stream()
                .map(store -> store.upkeep().unprotectedBlocks())
                .toList();
    }

    private void deleteParityAndSpares() throws IOException {
        for (String key : fleet.bucket.keys()) {
            if (key.startsWith(ArchiveKeys.PARITY)
                    || key.startsWith(ArchiveKeys.PROTECTED)
                    || key.endsWith(ArchiveKeys.SPARE)) {
                fleet.bucket.delete(key, Archives.TIMEOUT);
            }
        }
    }
}
