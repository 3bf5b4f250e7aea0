package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.replica.FolderProof;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.run.RunPolicy;

/**
 * The real stores of a fleet whose archive and folders go back in time, under seeded faults. After a restore the ledger takes other
 * blocks, the same ones, or the same hashes with other content. The simulation stands in for the coordinator and the operator.
 *
 * <ul>
 *   <li>Every answer is right or refused.
 *   <li>A backup that takes the archive's place costs nothing of which a running replica had a copy.
 *   <li>After the faults, sealing catches up, and the archive alone gives every answer.
 * </ul>
 */
final class DisasterSimulation implements BiConsumer<Path, Long> {
    private static final int EPISODES = 16;
    private static final long ROOMY = 1L << 32;
    private static final long TIGHT = 7_400_000;
    private static final int LONGEST_REPAIR_ROUNDS = 200;

    private enum Fault {
        BACK_UP,
        /** The fleet goes back to the last backup, which may have what an unfinished one copied after it. */
        RESTORE,
        /** The archive alone goes back: to the last backup, or in turn to one of the history that the last restore ended. */
        PUT_BACK,
        COPY_FOLDER,
        OLD_FOLDER,
        /** From the coordinator and its peers, but not from the archive, until a later episode. */
        CUT_OFF,
        /** To an object that the fleet can make again. */
        DAMAGE,
        WIPE,
        DEATH_AT_A_CALL,
        ARCHIVE_AWAY
    }

    private record Backup(Map<String, byte[]> objects, StoreFleet.Ledger ledger, Chain chain) {}

    /** A replica's folder or running store, and the last chain with which it agreed. */
    private record Stale<T>(T state, Chain chain) {}

    private final boolean putsBackLostHistories;
    private final List<String> story = new ArrayList<>();
    private final Map<String, Stale<Path>> oldFolders = new HashMap<>();
    private final Map<String, Stale<BlockStore>> cutOff = new TreeMap<>();
    private final Map<String, byte[]> undamaged = new HashMap<>();
    private final LevelPlan levels;
    private final RunPolicy policy;
    private StoreFleet fleet;
    private Random random;
    private Path folder;
    private Backup backup;
    private Backup ofLostHistory;
    private int generation;

    DisasterSimulation(boolean putsBackLostHistories, LevelPlan levels) {
        this(putsBackLostHistories, levels, Stores.TINY.policy());
    }

    DisasterSimulation(boolean putsBackLostHistories, LevelPlan levels, RunPolicy policy) {
        this.policy = policy;
        this.levels = levels;
        this.putsBackLostHistories = putsBackLostHistories;
    }

    @Override
    public void accept(Path parent, Long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        folder = parent.resolve("seed-" + seed);
        List.of(oldFolders, cutOff, undamaged).forEach(Map::clear);
        story.clear();
        ofLostHistory = null;
        generation = 1;
        try (StoreFleet opened =
                new StoreFleet(folder, seed, seed % 3 == 0 ? 7 : 3, seed % 2 == 0 ? ROOMY : TIGHT, policy)) {
            fleet = opened;
            fleet.found(generation);
            if (levels == LevelPlan.ONE) {
                fleet.raiseLevel(LevelPlan.raisedLevel(seed));
            }
            fleet.invariants = () -> cutOff.values().forEach(stale -> Stores.work(stale.state()));
            fleet.grow(6);
            backUp();
            for (int episode = 0; episode < EPISODES; episode++) {
                if (levels.isRaised(episode, seed)) {
                    fleet.raiseLevel(LevelPlan.raisedLevel(seed));
                }
                playEpisode();
            }
            calmDown();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + " (replay with -Ddisaster.seed=" + seed + ") failed after " + story, e);
        } finally {
            cutOff.values().forEach(stale -> stale.state().close());
        }
    }

    private void playEpisode() throws IOException {
        strike(anyOf(List.copyOf(fleet.stores.keySet())));
        strike(anyOf(List.copyOf(fleet.stores.keySet())));
        fleet.grow(1 + random.nextInt(8));
        fleet.bucket.setAway(false);
        for (String id : List.copyOf(cutOff.keySet())) {
            if (random.nextInt(3) == 0) {
                reconnect(id);
            }
        }
        fleet.round();
        for (String id : fleet.stores.keySet()) {
            if (fleet.holdsTip(id)) {
                int _ = fleet.refusals(id);
            }
        }
    }

    private void strike(String victim) throws IOException {
        Fault fault = anyOf(List.of(Fault.values()));
        story.add(fault + " " + victim + " at " + fleet.log.size());
        fleet.bucket.setAway(fault == Fault.ARCHIVE_AWAY);
        fleet.line(victim).heal();
        switch (fault) {
            case BACK_UP -> backUp();
            case RESTORE -> restore();
            case PUT_BACK -> putBack();
            case COPY_FOLDER -> copyFolder(victim);
            case OLD_FOLDER -> {
                if (oldFolders.containsKey(victim)) {
                    fleet.stop(victim);
                    copy(oldFolders.get(victim).state(), fleet.data(victim));
                    fleet.start(victim);
                    prove(victim, oldFolders.get(victim).chain());
                } else {
                    copyFolder(victim);
                }
            }
            case CUT_OFF -> {
                if (fleet.stores.size() > 2) {
                    cutOff.put(victim, new Stale<>(fleet.cutOff(victim), fleet.granted()));
                }
            }
            case DAMAGE -> damage();
            case WIPE -> fleet.wipe(victim);
            case DEATH_AT_A_CALL -> fleet.line(victim).interruptAfter(random.nextInt(60), () -> fleet.kill(victim));
            case ARCHIVE_AWAY -> {}
        }
    }

    /** As the real command does, it copies no damage, and waits for the blocks that its tip needs. */
    private void backUp() throws IOException {
        Map<String, byte[]> objects = objects();
        undamaged.forEach((key, content) -> objects.replace(key, content));
        for (Block block : fleet.chain) {
            EncodedBlock encoded = EncodedBlock.of(block);
            objects.put(key(encoded.info()), bytes(encoded));
        }
        backup = new Backup(objects, fleet.ledger(), fleet.granted());
    }

    private void restore() throws IOException {
        Chain lost = fleet.granted();
        List<Block> later =
                List.copyOf(fleet.chain.subList(backup.ledger().chain().size(), fleet.chain.size()));
        if (putsBackLostHistories) {
            Backup restored = backup;
            backUp();
            ofLostHistory = backup;
            backup = restored;
        }
        Map<String, byte[]> objects = new HashMap<>(backup.objects());
        if (random.nextBoolean()) {
            Map<String, byte[]> unfinished = objects();
            unfinished.keySet().removeIf(key -> key.startsWith("catalogs/") || undamaged.containsKey(key));
            unfinished.forEach(objects::putIfAbsent);
        }
        replaceArchive(objects);
        fleet.goBackTo(backup.ledger());
        fleet.takeLevelOf(backup.chain());
        fleet.restoreAs(++generation);
        for (Block block : random.nextBoolean() ? later : List.<Block>of()) {
            fleet.repost(random.nextInt(8) == 0 ? StoreFleet.corrected(block) : block);
        }
        for (String id : List.copyOf(fleet.stores.keySet())) {
            fleet.stop(id);
            fleet.start(id);
            prove(id, lost);
        }
        backUp();
    }

    /** What had been evicted everywhere is lost with the old archive, so the operator supplies that, and no more. */
    private void putBack() throws IOException {
        for (String id : List.copyOf(cutOff.keySet())) {
            reconnect(id);
        }
        // A replica can miss only what it knew to be sealed.
        fleet.rest();
        Set<String> held = heldByReplicas();
        Map<String, byte[]> objects = objects();
        objects.keySet().removeIf(key -> held.contains(key) || !(key.startsWith(ArchiveKeys.BLOCKS) || isHeaders(key)));
        Backup chosen = ofLostHistory == null ? backup : ofLostHistory;
        if (ofLostHistory != null) {
            story.add("of the lost history");
            chosen.objects().keySet().stream()
                    .filter(key -> !backup.objects().containsKey(key))
                    .forEach(fleet.foreignKeys::add);
            ofLostHistory = null;
        }
        objects.putAll(chosen.objects());
        long sealed = sealedCount();
        replaceArchive(objects);
        fleet.grow(random.nextInt(6));
        for (int round = 0; sealedCount() < sealed || hasTrouble(); round++) {
            assertThat(round).as("rounds of the repair").isLessThan(LONGEST_REPAIR_ROUNDS);
            fleet.round();
        }
        assertThat(fleet.bucket.keys())
                .containsAll(fleet.log.stream()
                        .limit(sealed)
                        .filter(entry -> !entry.abandoned())
                        .map(entry -> key(entry.block()))
                        .toList());
    }

    private Set<String> heldByReplicas() throws IOException {
        Set<String> held = new HashSet<>();
        for (Map.Entry<String, BlockStore> replica : fleet.stores.entrySet()) {
            for (Settled entry : fleet.log) {
                if (Files.exists(replica.getValue().path(entry.block().hash()))) {
                    held.add(key(entry.block()));
                }
            }
            for (Path part : StoreFolder.list(
                    StoreFolder.in(fleet.data(replica.getKey())).runs())) {
                String[] name = part.getFileName().toString().split("\\.", -1);
                held.add("runs/1/%s/%08x".formatted(name[0], Integer.parseInt(name[1])));
            }
        }
        return held;
    }

    private void damage() throws IOException {
        List<String> keys = fleet.bucket.keys().stream()
                .filter(key ->
                        (key.startsWith(ArchiveKeys.RUNS) && !isHeaders(key)) || key.startsWith(ArchiveKeys.MEMBERS))
                .filter(key -> !undamaged.containsKey(key))
                .toList();
        if (!keys.isEmpty()) {
            String key = anyOf(keys);
            undamaged.put(key, fleet.bucket.get(key, Archives.TIMEOUT).orElseThrow());
            fleet.bucket.flipBit(key);
        }
    }

    private void copyFolder(String id) throws IOException {
        Path copy = folder.resolve(id + ".old");
        copy(fleet.data(id), copy);
        oldFolders.put(id, new Stale<>(copy, fleet.granted()));
    }

    /** As in a replica, a store runs on only if the chain continues the last one that it had. */
    private void reconnect(String id) throws IOException {
        Stale<BlockStore> stale = cutOff.remove(id);
        fleet.join(id, stale.state());
        story.add("back " + id);
        if (!FolderProof.continues(fleet.granted(), stale.chain())) {
            fleet.stop(id);
            fleet.start(id);
            prove(id, stale.chain());
        }
    }

    /** What a replica does with a store that it has just opened. */
    private void prove(String id, Chain own) throws IOException {
        BlockStore store = fleet.stores.get(id);
        FolderProof proof = new FolderProof(own, store.inventory().sealedCount(), store.comparableEntries());
        if (proof.judge(fleet.granted()) instanceof FolderProof.Differs(long soundCount)) {
            fleet.stop(id);
            StoreRewind.keeping(soundCount).apply(fleet.data(id), fleet.archive);
            fleet.start(id);
        }
        Set<BlockInfo> wanted = new HashSet<>();
        fleet.chain.forEach(block -> wanted.add(EncodedBlock.of(block).info()));
        for (BlockInfo block : fleet.stores.get(id).inventory().unsettled()) {
            if (!wanted.contains(block)) {
                fleet.stores.get(id).discard(block.hash());
            }
        }
    }

    private void calmDown() throws IOException {
        for (String id : List.copyOf(cutOff.keySet())) {
            reconnect(id);
        }
        fleet.stores.keySet().forEach(id -> fleet.line(id).heal());
        fleet.rest();
        fleet.rest();
        assertThat(new ArchivedCatalogs(fleet.archive, fleet.granted()).read().topHeight())
                .isGreaterThanOrEqualTo(fleet.chain.getLast().height() - 4);
        assertThat(hasTrouble()).as("an alarm").isFalse();
        for (String id : List.copyOf(fleet.stores.keySet())) {
            fleet.wipe(id);
        }
        fleet.rest();
        String asked = anyOf(List.copyOf(fleet.stores.keySet()));
        // Damage is mended once a query has met it.
        for (int attempt = 0; fleet.refusals(asked) > 0; attempt++) {
            assertThat(attempt).as("attempts at every answer").isLessThan(undamaged.size());
            fleet.rest();
        }
    }

    private boolean hasTrouble() {
        return fleet.stores.values().stream().anyMatch(store -> store.archiveTrouble() != null);
    }

    private long sealedCount() throws IOException {
        return new ArchivedCatalogs(fleet.archive, fleet.granted()).read().settledCount();
    }

    private Map<String, byte[]> objects() throws IOException {
        Map<String, byte[]> objects = new HashMap<>();
        for (String key : fleet.bucket.keys()) {
            objects.put(key, fleet.bucket.get(key, Archives.TIMEOUT).orElseThrow());
        }
        return objects;
    }

    private void replaceArchive(Map<String, byte[]> objects) throws IOException {
        undamaged.clear();
        fleet.bucket.wipe();
        for (Map.Entry<String, byte[]> object : objects.entrySet()) {
            fleet.bucket.put(object.getKey(), object.getValue(), Archives.TIMEOUT);
        }
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private byte[] bytes(EncodedBlock block) throws IOException {
        Path file = folder.resolve("block");
        Files.deleteIfExists(file);
        block.writeTo(file);
        return Files.readAllBytes(file);
    }

    private static boolean isHeaders(String key) {
        return key.contains("/BLOCKS-");
    }

    private static String key(BlockInfo block) {
        return ArchiveKeys.block(block.hash(), block.digest());
    }

    private static void copy(Path from, Path to) throws IOException {
        Folders.delete(to);
        try (Stream<Path> all = Files.walk(from)) {
            for (Path path : all.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    DurableFiles.createDirectories(target);
                } else {
                    DurableFiles.write(target, Files.readAllBytes(path));
                }
            }
        }
    }
}
