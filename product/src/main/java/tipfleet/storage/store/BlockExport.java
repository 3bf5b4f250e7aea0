package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.history.ArchivedCatalogs;

/**
 * Reads published blocks back from replicas' folders and from the archive. It takes no lock and changes nothing, so the
 * fleet may be running or stopped. Each block comes from the first place that has an undamaged copy.
 */
public final class BlockExport {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<StoreFolder> stores;
    private final @Nullable ObjectStore archive;

    private BlockExport(List<StoreFolder> stores, @Nullable ObjectStore archive) {
        this.stores = stores;
        this.archive = archive;
    }

    /** Reads from a copy of a block, whose digest is not known to be right. */
    @FunctionalInterface
    private interface Reader<T> {
        T read(ByteSource file, long sizeBytes) throws IOException;
    }

    /**
     * Opens one replica's data folder or a fleet's folder that holds several, an archive, or both.
     *
     * @throws SetupException if neither has anything to read
     */
    public static BlockExport from(@Nullable Path directory, @Nullable ObjectStore archive) throws IOException {
        List<Path> candidates = new ArrayList<>();
        if (directory != null) {
            if (!Files.isDirectory(directory)) {
                throw new SetupException(directory + " is not a folder");
            }
            candidates.add(directory);
            candidates.addAll(StoreFolder.list(directory));
        }
        List<StoreFolder> stores = candidates.stream()
                .map(StoreFolder::in)
                .filter(store -> Files.isDirectory(store.root()))
                .toList();
        if (stores.isEmpty() && archive == null) {
            throw new SetupException(directory + " is neither a fleet's folder nor a replica's data folder");
        }
        return new BlockExport(stores, archive);
    }

    /** The file's own checksums vouch for it, since they are bound to the block's hash. */
    public Block block(Hash hash) throws IOException {
        Block block = find(hash, (file, size) -> {
            byte[] whole = new byte[Math.toIntExact(size)];
            file.read(0, whole);
            ByteSource copy = (position, into) -> ByteBuffer.wrap(whole).get((int) position, into);
            return new BlockFile(new BlockInfo(BlockFile.header(copy, size, hash), size, hash), copy).decode();
        });
        if (block == null) {
            throw absent(hash);
        }
        return block;
    }

    /** The hashes from the ledger's first block up to this one. */
    public List<Hash> chain(Hash last) throws IOException {
        Hash origin = origin();
        List<Hash> chain = new ArrayList<>();
        Hash next = last;
        BlockHeader child = null;
        while (!next.equals(origin)) {
            BlockHeader header = header(next);
            if (header == null || (child != null && header.height() != child.height() - 1)) {
                break;
            }
            child = header;
            chain.add(next);
            next = header.parent();
        }
        if (chain.isEmpty() || (origin != null && !origin.equals(next))) {
            throw absent(next);
        }
        return chain.reversed();
    }

    private @Nullable BlockHeader header(Hash hash) throws IOException {
        return find(hash, (file, size) -> BlockFile.header(file, size, hash));
    }

    /** The parent of the first block, once that has settled. */
    private @Nullable Hash origin() throws IOException {
        for (StoreFolder store : stores) {
            List<Settled> log = SettledLog.read(store.log());
            BlockHeader first = !log.isEmpty() && log.getFirst().sequence() == 0
                    ? log.getFirst().block().header()
                    : new SealedFile(store.sealed()).get().catalog().first();
            if (first != null) {
                return first.parent();
            }
        }
        BlockHeader first =
                archive == null ? null : new ArchivedCatalogs(archive).read().first();
        return first == null ? null : first.parent();
    }

    /** Null if no place has the block. Throws if some may, and no copy can be read. */
    private <T> @Nullable T find(Hash hash, Reader<T> reader) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Path path : stores.stream()
                .flatMap(store -> Stream.of(store.block(hash), store.kept(hash)))
                .toList()) {
            try (FileChannel file = FileChannel.open(path)) {
                return reader.read(ByteSource.of(file), file.size());
            } catch (IOException e) {
                if (!(e instanceof NoSuchFileException)) {
                    failures.add(path + ": " + e);
                }
            }
        }
        ArchivedBlocks archived = archive == null ? null : new ArchivedBlocks(archive);
        for (ArchivedBlocks.Version version :
                archived == null ? List.<ArchivedBlocks.Version>of() : archived.versions(hash, TIMEOUT)) {
            BlockInfo file = new BlockInfo(new BlockHeader(0, hash, hash, 0, 0), version.sizeBytes(), version.digest());
            try {
                return reader.read(Objects.requireNonNull(archived).source(file, TIMEOUT), version.sizeBytes());
            } catch (IOException e) {
                failures.add(archive + ": " + e);
            }
        }
        if (failures.isEmpty()) {
            return null;
        }
        throw new IOException("no copy of block " + hash + " can be read\n  " + String.join("\n  ", failures));
    }

    private IOException absent(Hash hash) {
        return new IOException((archive == null
                        ? "no --archive was given, and no replica's folder"
                        : "neither a replica's folder nor the archive " + archive)
                + " has block " + hash);
    }
}
