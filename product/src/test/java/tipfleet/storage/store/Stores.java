package tipfleet.storage.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.EncodedBlock;

/** What a replica does to its store, and what a bad disk does. */
public final class Stores {
    public static final Hash ORIGIN = new Hash(7, 7, 7, 7);

    /** Batches are a few blocks, merged in a few steps, and files are opened and mapped again all the time. */
    public static final StoreSettings TINY = tiny(150);

    private Stores() {}

    static StoreSettings tiny(int namesPerStep) {
        return new StoreSettings(64 << 10, 30_000, namesPerStep, 3, 4, 0);
    }

    interface Action {
        void run() throws IOException;
    }

    public static BlockStore open(Path data) throws IOException {
        return open(data, () -> {});
    }

    static BlockStore open(Path data, Runnable onDamage) throws IOException {
        BlockStore store = BlockStore.open(data, TINY, onDamage);
        store.begin(ORIGIN);
        recover(store);
        return store;
    }

    static void recover(BlockStore store) throws IOException {
        for (int steps = 0; store.recover(); steps++) {
            if (steps > 10_000) {
                throw new AssertionError("recovery does not end");
            }
        }
    }

    public static BlockInfo add(BlockStore store, Block block) throws IOException {
        EncodedBlock encoded = EncodedBlock.of(block);
        Path staged = store.stagingPath(encoded.info());
        encoded.writeTo(staged);
        store.add(encoded.info(), staged);
        return encoded.info();
    }

    public static void addAndSettle(BlockStore store, Block block, boolean abandoned) throws IOException {
        store.settle(new Settled(store.settledCount(), add(store, block), abandoned));
    }

    static boolean holds(BlockStore store, Hash block) {
        try (Snapshot snapshot = store.pin(block, Long.MAX_VALUE)) {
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

    /** Copies over whatever is there. A file that a compaction deletes meanwhile is left out. */
    static void copy(Path from, Path to) throws IOException {
        try {
            if (!Files.isDirectory(from)) {
                Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
                return;
            }
        } catch (NoSuchFileException e) {
            return;
        }
        Files.createDirectories(to);
        for (Path entry : StoreFolder.list(from)) {
            copy(entry, to.resolve(entry.getFileName()));
        }
    }
}
