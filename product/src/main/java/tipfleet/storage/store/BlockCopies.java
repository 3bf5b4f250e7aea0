package tipfleet.storage.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.ByteSource;

/** The files of blocks in replicas' folders and in the archive, for {@link BlockExport}. */
record BlockCopies(List<StoreFolder> stores, @Nullable ObjectStore archive) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Reads from a copy of a block, whose digest is not known to be right. */
    @FunctionalInterface
    interface Reader<T> {
        T read(ByteSource file, long sizeBytes) throws IOException;
    }

    /** What the first sound copy gives. Throws if there is none, or if no digest is given and the archive's copies differ. */
    <T> T read(Hash hash, @Nullable Hash digest, Reader<T> reader) throws IOException {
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
        List<T> found = archive == null ? List.of() : fromArchive(archive, hash, digest, reader, failures);
        if (found.size() == 1) {
            return found.getFirst();
        } else if (!found.isEmpty()) {
            throw new IOException("the archive has different blocks with the hash " + hash
                    + ", and no entry of the settled log says which was served");
        } else if (!failures.isEmpty()) {
            throw new IOException("no copy of block " + hash + " can be read\n  " + String.join("\n  ", failures));
        }
        throw new IOException((archive == null
                        ? "no --archive was given, and no replica's folder"
                        : "neither a replica's folder nor the archive " + archive)
                + " has block " + hash);
    }

    /** One block may have a file in each format, and those read alike. */
    private static <T> List<T> fromArchive(
            ObjectStore archive, Hash hash, @Nullable Hash digest, Reader<T> reader, List<String> failures)
            throws IOException {
        ArchivedBlocks archived = new ArchivedBlocks(archive);
        List<T> found = new ArrayList<>();
        for (ArchivedBlocks.Version version : archived.versions(hash, TIMEOUT)) {
            if (digest == null || digest.equals(version.digest())) {
                BlockInfo file =
                        new BlockInfo(new BlockHeader(0, hash, hash, 0, 0), version.sizeBytes(), version.digest());
                try {
                    found.add(reader.read(archived.source(file, TIMEOUT), version.sizeBytes()));
                } catch (IOException e) {
                    failures.add(archive + ": " + e);
                    return List.of();
                }
            }
        }
        return found.stream().distinct().toList();
    }
}
