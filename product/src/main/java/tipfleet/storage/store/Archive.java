package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * Reads published blocks back from replicas' folders. It takes no lock, writes nothing and needs no base, so the
 * replicas may be running or stopped. Each block comes from the first folder that has an undamaged copy.
 */
public final class Archive {
    private final Path directory;
    private final List<StoreFolder> stores;

    private Archive(Path directory, List<StoreFolder> stores) {
        this.directory = directory;
        this.stores = stores;
    }

    @FunctionalInterface
    private interface Reader<T> {
        T read(Path file) throws IOException;
    }

    /** Opens one replica's data folder, or a fleet's folder that holds several. */
    public static Archive in(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new SetupException(directory + " is not a folder");
        }
        List<Path> candidates = new ArrayList<>(List.of(directory));
        candidates.addAll(StoreFolder.list(directory));
        List<StoreFolder> stores = candidates.stream()
                .map(StoreFolder::in)
                .filter(store -> Files.isDirectory(store.blocks()) || Files.exists(store.log()))
                .toList();
        if (stores.isEmpty()) {
            throw new SetupException(directory + " is neither a fleet's folder nor a replica's data folder");
        }
        return new Archive(directory, stores);
    }

    public Block block(Hash hash) throws IOException {
        Block block = find(
                hash,
                file -> BlockFile.decode(
                        file,
                        BlockFile.describe(file, hash, ChunkDigests.of(file).root())));
        if (block == null) {
            throw absent(hash);
        }
        return block;
    }

    /** The hashes from the ledger's first block up to this one. */
    public List<Hash> chain(Hash last) throws IOException {
        List<Hash> chain = new ArrayList<>();
        Hash next = last;
        BlockHeader child = null;
        for (BlockHeader header = header(next); header != null; header = header(next)) {
            if (child != null && header.height() != child.height() - 1) {
                break;
            }
            chain.add(next);
            next = header.parent();
            child = header;
        }
        Hash origin = origin();
        if (chain.isEmpty() || (origin != null && !origin.equals(next))) {
            throw absent(next);
        }
        return chain.reversed();
    }

    private @Nullable BlockHeader header(Hash hash) throws IOException {
        return find(hash, file -> BlockFile.header(file, hash));
    }

    /** The parent of the first block, once any replica has settled it. */
    private @Nullable Hash origin() throws IOException {
        for (StoreFolder store : stores) {
            if (Files.exists(store.log())) {
                try (SettledLog log = SettledLog.openForReading(store.log())) {
                    Settled first = log.read(0);
                    if (first != null) {
                        return first.block().parent();
                    }
                }
            }
        }
        return null;
    }

    /** Null if no folder has the block. Throws if some do, and no copy can be read. */
    private <T> @Nullable T find(Hash hash, Reader<T> reader) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Path file : stores.stream()
                .flatMap(store -> Stream.of(store.block(hash), store.kept(hash)))
                .toList()) {
            try {
                return reader.read(file);
            } catch (IOException e) {
                if (!(e instanceof NoSuchFileException)) {
                    failures.add(file + ": " + e);
                }
            }
        }
        if (failures.isEmpty()) {
            return null;
        }
        throw new IOException("no copy of block " + hash + " can be read\n  " + String.join("\n  ", failures));
    }

    private IOException absent(Hash hash) {
        return new IOException("no replica in " + directory + " has block " + hash);
    }
}
