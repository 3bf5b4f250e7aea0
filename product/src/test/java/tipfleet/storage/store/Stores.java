package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.search.QueryReads;

/** What a replica does to its store, and what a bad disk does. */
public final class Stores {
    public static final Hash ORIGIN = new Hash(7, 7, 7, 7);

    /** Segments are three blocks, runs have many parts, and files are opened again all the time. */
    public static final StoreSettings TINY = new StoreSettings(
            1L << 32,
            0,
            3,
            true,
            new RunPolicy(3, 0, 2, 48 << 10, 7, 3),
            new HistoryTiming(System::nanoTime, Duration.ofSeconds(1), Duration.ofHours(1), false));

    /** A segment is one block and a period eight, so a short ledger has many folds. Heads are three entries. */
    static final RunPolicy FOLDING = new RunPolicy(1, 0, 2, 48 << 10, 3, 2);

    private Stores() {}

    interface Action {
        void run() throws IOException;
    }

    /** A store that is the whole fleet, with its archive beside its folder. */
    public static BlockStore open(Path data) throws IOException {
        return open(data, TINY, Archives.inFolder(data.resolve("archive")), () -> {});
    }

    public static BlockStore open(Path data, StoreSettings settings, Archive archive, Runnable onDamage)
            throws IOException {
        BlockStore store = BlockStore.open(data, settings, archive, PeerSearch.NONE, onDamage);
        store.upkeep().standAlone();
        store.begin(ORIGIN);
        store.assign(new Duties("replica", Owners.of(List.of("replica")), List.of("replica")));
        recover(store);
        return store;
    }

    /** Runs each background task until it has nothing to do, or fails. */
    public static void work(BlockStore store) {
        work(store, Set.of());
    }

    static void work(BlockStore store, Set<String> skipped) {
        store.upkeep().tasks().stream()
                .filter(task -> !skipped.contains(task.name()))
                .forEach(Stores::work);
    }

    public static void work(Upkeep.Task task) {
        try {
            for (int steps = 0; task.step() == TaskStep.WORKED; steps++) {
                assertThat(steps).as(task.name() + " ends").isLessThan(10_000);
            }
        } catch (IOException e) {
            // A replica's thread would try again later.
        }
    }

    static Upkeep.Task task(BlockStore store, String name) {
        return store.upkeep().tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The check, allowed to wait for owners and the archive. */
    static Runnable waiting(Runnable check) {
        return () -> QueryReads.waiting(System.nanoTime() + Archives.TIMEOUT.toNanos(), () -> {
            check.run();
            return true;
        });
    }

    /** Runs the checks, and counts those that throw one of these refusals. */
    static int count(List<Runnable> checks, Class<?>... refusals) {
        int count = 0;
        for (Runnable check : checks) {
            try {
                check.run();
            } catch (RuntimeException e) {
                if (!List.of(refusals).contains(e.getClass())) {
                    throw e;
                }
                count++;
            }
        }
        return count;
    }

    /** Asks a store everything at the chain's last block. A wrong answer fails the test; a refusal is counted. */
    public static int refusals(BlockStore store, List<Block> chain, RandomBlocks names, Random random) {
        try (Snapshot snapshot = store.pin(chain.getLast().hash())) {
            assertThat(snapshot).as("the snapshot of the last block").isNotNull();
            return count(
                    new ListLedger(chain)
                            .checks(snapshot, names, chain, random).stream()
                                    .map(Stores::waiting)
                                    .toList(),
                    HistoryUnavailableException.class,
                    DamagedDataException.class);
        }
    }

    static void recover(BlockStore store) throws IOException {
        for (int steps = 0; store.recover(); steps++) {
            if (steps > 10_000) {
                throw new AssertionError("recovery does not end");
            }
        }
    }

    public static BlockInfo add(BlockStore store, Block block) throws IOException {
        EncodedBlock encoded = encoded(block);
        StagedFile staged = store.stage(encoded.info(), Eviction.LOCAL);
        encoded.writeTo(staged.path());
        store.add(encoded.info(), staged);
        return encoded.info();
    }

    public static void addAndSettle(BlockStore store, Block block, boolean abandoned) throws IOException {
        store.settle(new Settled(store.settledCount(), add(store, block), abandoned));
    }

    /** Asks for all of the store's room, so that the whole cache gives way. The window does not. */
    static void evictCache(BlockStore store) {
        BlockHeader header = new BlockHeader(0, ORIGIN, ORIGIN, 0, 0);
        BlockInfo huge = new BlockInfo(header, store.usage().budgetBytes() - (4 << 20), ORIGIN);
        assertThatThrownBy(() -> store.stage(huge, Eviction.CACHE)).isInstanceOf(DiskFullException.class);
    }

    static boolean holds(BlockStore store, Hash block) {
        try (Snapshot snapshot = store.pin(block)) {
            return snapshot != null;
        }
    }

    public static void flipBit(Path file, long position) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(position);
            int original = open.read();
            open.seek(position);
            open.write(original ^ 0x10);
        }
    }

    static void truncate(Path file, long length) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.setLength(length);
        }
    }

    /** The block's file, which is of format 2 if its hash says so. */
    static EncodedBlock encoded(Block block) {
        return EncodedBlock.of(
                block, block.hash().w2() == TokenLedger.OLD_FORMAT ? FeatureLevel.TWO : FeatureLevel.SUPPORTED);
    }
}
