package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.SortedRun;

/**
 * The real stores of a fleet whose history outgrows its disks, under seeded faults. The seed fixes everything but the order
 * of calls that a store makes side by side.
 *
 * <ul>
 *   <li>After every turn, each disk is within its budget, and the archive has all that its newest catalog names.
 *   <li>Amid the faults, every answer is right or refused.
 *   <li>A replica that can reach the archive refuses nothing, however far behind its own work is.
 *   <li>After the faults, sealing catches up, and the replaced runs are collected.
 * </ul>
 */
final class HistorySimulation implements BiConsumer<Path, Long> {
    private static final long BUDGET_BYTES = 6_900_000;
    private static final int EPISODES = 14;

    /** Two and a half times the collector's grace. */
    private static final int LONG_ROUNDS = 30;

    private enum Fault {
        WIPE,
        JOIN,
        LEAVE,
        /** Imports, but does no background work, for longer than replaced runs are kept. */
        STUCK,
        SILENT,
        ARCHIVE_AWAY,
        /** Some of one replica's calls time out. */
        FLAKY_LINE,
        /** The same, and its writes take effect an episode later. */
        LATE_WRITES,
        DEATH_AT_A_CALL,
        DEATH_AT_A_WRITE,
        /** Stands still in the middle of a step, while the others go on for longer than replaced runs are kept. */
        PAUSE_AT_A_CALL
    }

    private final List<String> story = new ArrayList<>();
    private final Set<String> everyone = new HashSet<>();
    private final LevelPlan levels;
    private final boolean folding;
    private List<String> hosts = List.of();
    private boolean rewinding;
    private StoreFleet fleet;
    private Random random;
    private List<String> checkedKeys = List.of();

    HistorySimulation() {
        this(LevelPlan.BASE);
    }

    HistorySimulation(LevelPlan levels) {
        this(levels, false);
    }

    /** With {@code folding}, the ledger has twelve periods, and parts of bases are damaged too. */
    HistorySimulation(LevelPlan levels, boolean folding) {
        this.levels = levels;
        this.folding = folding;
    }

    /** The faults strike them like any replica. */
    HistorySimulation withHosts() {
        hosts = List.of("host-0", "host-1");
        return this;
    }

    /** The ledger forks at any depth, also while a replica is paused, and has every index. */
    HistorySimulation withRewinds() {
        rewinding = true;
        return this;
    }

    @Override
    public void accept(Path folder, Long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        story.clear();
        everyone.clear();
        try (StoreFleet opened = new StoreFleet(
                folder.resolve("seed-" + seed),
                seed,
                seed % 2 == 0 ? 3 : 8,
                BUDGET_BYTES,
                folding ? Stores.FOLDING : Stores.TINY.policy())) {
            fleet = opened;
            for (String host : hosts) {
                fleet.budgets.put(host, 8 * BUDGET_BYTES);
                fleet.start(host);
            }
            if (levels != LevelPlan.BASE) {
                fleet.found(1);
            }
            fleet.invariants = this::theArchiveHasWhatItsCatalogNames;
            for (int episode = 0; episode < EPISODES; episode++) {
                if (levels.isRaised(episode, seed)) {
                    fleet.raiseLevel(LevelPlan.raisedLevel(seed));
                }
                playEpisode("new-" + episode);
                if (folding && episode % 4 == 3) {
                    damageBases();
                }
            }
            calmDown();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + " (replay with -Dhistory.seed=" + seed + ") failed after " + story, e);
        }
    }

    private void playEpisode(String newId) throws IOException {
        everyone.addAll(fleet.stores.keySet());
        everyone.forEach(id -> fleet.line(id).landLateWrites());
        String victim = anyReplica();
        strike(victim, newId);
        strike(anyReplica(), newId + "-b");
        maybeRewind();
        fleet.grow(folding || rewinding ? 7 : 4);
        everyone.forEach(id -> fleet.line(id).interruptAfter(-1, () -> {}));
        String asked = anyReplica();
        if (fleet.holdsTip(asked)) {
            int _ = fleet.refusals(asked) + (rewinding ? fleet.refusedTotals(asked) : 0);
        }
        fleet.bucket.setAway(false);
        everyone.forEach(id -> fleet.line(id).heal());
        for (int round = fleet.stuck.isEmpty() ? 1 : LONG_ROUNDS; round > 0; round--) {
            fleet.round();
        }
        if (fleet.stores.containsKey(victim) && fleet.holdsTip(victim) && !fleet.isDead(victim)) {
            assertThat(fleet.refusals(victim)).as("refusals of " + victim).isZero();
        }
        fleet.stuck.clear();
        fleet.silent.clear();
    }

    private void maybeRewind() throws IOException {
        int finalBlocks =
                (int) fleet.log.stream().filter(entry -> !entry.abandoned()).count();
        if (rewinding && finalBlocks > 0 && !fleet.bucket.isAway() && random.nextInt(3) == 0) {
            int place = finalBlocks - 1 - random.nextInt(Math.min(finalBlocks, 1 << random.nextInt(7)));
            story.add("REWIND to " + fleet.chain.get(place).height());
            fleet.rewindTo(place);
            fleet.grow(1);
        }
    }

    private void strike(String victim, String newId) throws IOException {
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        story.add(fault + " " + victim);
        switch (fault) {
            case WIPE -> {
                fleet.disk(victim).losePowerAfter(Long.MAX_VALUE);
                fleet.wipe(victim);
            }
            case JOIN -> fleet.start(newId);
            case LEAVE -> {
                if (fleet.stores.size() > 2) {
                    fleet.stop(victim);
                }
            }
            case STUCK -> fleet.stuck.add(victim);
            case SILENT -> fleet.silent.add(victim);
            case ARCHIVE_AWAY -> fleet.bucket.setAway(true);
            case FLAKY_LINE, LATE_WRITES ->
                fleet.line(victim).timeOut(10 + random.nextInt(80), random.nextLong(), fault == Fault.LATE_WRITES);
            case DEATH_AT_A_CALL -> fleet.line(victim).interruptAfter(random.nextInt(60), () -> fleet.kill(victim));
            case DEATH_AT_A_WRITE -> fleet.disk(victim).losePowerAfter(random.nextInt(300));
            case PAUSE_AT_A_CALL -> fleet.line(victim).interruptAfter(random.nextInt(60), this::goOnWithoutIt);
        }
    }

    /** Flips a bit in some parts of bases, on one disk and in the archive. Queries must lead the fleet to mend them. */
    private void damageBases() throws IOException {
        fleet.stores.keySet().forEach(id -> fleet.disk(id).losePowerAfter(Long.MAX_VALUE));
        fleet.rest();
        String asked = anyReplica();
        for (Path part : StoreFolder.list(StoreFolder.in(fleet.data(asked)).runs()).stream()
                .sorted()
                .toList()) {
            if (part.toString().contains("_BASE")) {
                byte[] bytes = Files.readAllBytes(part);
                bytes[random.nextInt(bytes.length)] ^= 1;
                Files.write(part, bytes);
            }
        }
        fleet.bucket.keys().stream()
                .filter(key -> key.contains("_BASE") && random.nextBoolean())
                .forEach(fleet.bucket::flipBit);
        for (int rests = 0; fleet.refusals(asked) > 0; rests++) {
            assertThat(rests).as("rests before the bases are mended").isLessThan(5);
            fleet.rest();
        }
    }

    private void goOnWithoutIt() {
        try {
            maybeRewind();
            fleet.grow(random.nextInt(4));
            for (int round = 0; round < LONG_ROUNDS; round++) {
                fleet.round();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void calmDown() throws IOException {
        everyone.forEach(id -> fleet.line(id).landLateWrites());
        fleet.stores.keySet().forEach(id -> fleet.disk(id).losePowerAfter(Long.MAX_VALUE));
        // Counts merge eight segments late, and only such a merge takes in the last piece that was filled in.
        fleet.grow(levels == LevelPlan.RISING ? 8 * fleet.policy.segmentBlocks() : 0);
        fleet.rest();
        fleet.rest();
        Catalog catalog = fleet.catalog();
        assertThat(catalog.topHeight())
                .isGreaterThanOrEqualTo(fleet.chain.getLast().height() - 4);
        assertThat(replacedRunsInArchive(catalog)).isEmpty();
        if (levels != LevelPlan.BASE && !rewinding) {
            assertThat(catalog.runs())
                    .filteredOn(each -> each.level() == MergePlanner.PERIOD_LEVEL + 1)
                    .allMatch(each -> catalog.isFolded(each.run()));
            assertThat(catalog.runs(Indexes.TRANSACTIONS)
                            .getFirst()
                            .run()
                            .format()
                            .isHashed())
                    .isTrue();
        }
        String asked = anyReplica();
        fleet.wipe(asked);
        fleet.rest();
        fleet.silent.addAll(fleet.stores.keySet());
        assertThat(fleet.refusals(asked)).isZero();
        assertThat(rewinding ? fleet.refusedTotals(asked) : 0)
                .as("refused counts")
                .isZero();
    }

    private Stream<SortedRun> replacedRunsInArchive(Catalog catalog) {
        return fleet.bucket.keys().stream()
                .filter(key -> key.startsWith(ArchiveKeys.RUNS))
                .map(key -> ArchivedRuns.runOf(new StoredObject(key, 0, Instant.EPOCH)))
                .filter(run ->
                        catalog.runs().stream().anyMatch(each -> each.run().isWiderThan(run)));
    }

    private void theArchiveHasWhatItsCatalogNames() {
        List<String> keys = fleet.bucket.keys();
        if (keys.equals(checkedKeys) || fleet.bucket.isAway()) {
            return;
        }
        checkedKeys = keys;
        Catalog catalog;
        try {
            catalog = fleet.catalog();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Set<String> missing = new HashSet<>();
        catalog.runs().stream()
                .flatMap(each -> each.run().parts())
                .forEach(part -> missing.add(ArchivedRuns.key(part)));
        fleet.log.stream()
                .limit(catalog.settledCount())
                .filter(entry -> !entry.abandoned())
                .forEach(entry -> missing.add(
                        ArchiveKeys.block(entry.block().hash(), entry.block().digest())));
        keys.forEach(missing::remove);
        assertThat(missing)
                .as("what the newest catalog names, and the archive lacks")
                .isEmpty();
    }

    private String anyReplica() {
        return List.copyOf(fleet.stores.keySet()).get(random.nextInt(fleet.stores.size()));
    }
}
