package tipfleet.storage.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.parity.ProtectedBlocks;

/** The files of blocks in replicas' folders and in the archive, for {@link BlockExport}. */
record BlockCopies(List<StoreFolder> stores, @Nullable ObjectStore archive) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Reads from a copy of a block, whose digest is not known to be right. */
    @FunctionalInterface
    interface Reader<T> {
        T read(ByteSource file, long sizeBytes) throws IOException;
    }

    /**
     * What the first sound copy gives. Throws if there is none, or if the served file is not known and the archive's copies differ.
     *
     * @param logWasRead whether {@code served} comes from a search of the whole settled log
     */
    <T> T read(Hash hash, @Nullable BlockInfo served, boolean logWasRead, Reader<T> reader) throws IOException {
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
        if (archive != null) {
            List<BlockInfo> files = served == null ? candidates(archive, hash, logWasRead) : List.of(served);
            List<T> found = fromArchive(archive, files, reader, failures);
            if (found.size() == 1) {
                return found.getFirst();
            } else if (!found.isEmpty()) {
                throw new IOException(
                        ("the archive has different blocks with the hash %s, and no entry of the settled log says which was"
                                        + " served. To print one, copy it and %s under the same names into an empty folder, and give that as"
                                        + " --archive: %s")
                                .formatted(
                                        hash,
                                        ArchiveKeys.MARKER,
                                        files.stream()
                                                .map(new ArchivedBlocks(archive)::key)
                                                .toList()));
            }
        }
        if (!failures.isEmpty()) {
            throw new IOException("no copy of block " + hash + " can be read\n  " + String.join("\n  ", failures));
        }
        throw new IOException((archive == null
                        ? "no --archive was given, and no replica's folder"
                        : "neither a replica's folder nor the archive " + archive)
                + " has block " + hash);
    }

    /** One block may have a file in each format, and those read alike. */
    private static <T> List<T> fromArchive(
            ObjectStore archive, List<BlockInfo> files, Reader<T> reader, List<String> failures) throws IOException {
        ArchivedBlocks archived = new ArchivedBlocks(archive);
        List<T> found = new ArrayList<>();
        for (BlockInfo file : files) {
            Optional<T> read = archive.stat(archived.key(file), TIMEOUT).isEmpty()
                    ? Optional.empty()
                    : first(List.of(archived.source(file, TIMEOUT)), file, reader, failures);
            if (read.isEmpty()) {
                read = first(new ProtectedBlocks(archive).substitutes(file), file, reader, failures);
            }
            if (read.isEmpty()) {
                return List.of();
            }
            found.add(read.get());
        }
        return found.stream().distinct().toList();
    }

    /** A file that the log does not name may be a tip that a recovery took out of it, unless it was only staged for a rewind or an import. */
    private static List<BlockInfo> candidates(ObjectStore archive, Hash hash, boolean logWasRead) throws IOException {
        ArchivedBlocks archived = new ArchivedBlocks(archive);
        List<BlockInfo> candidates = new ArrayList<>();
        BlockInfo staged = null;
        for (BlockInfo file : listed(archived, hash)) {
            if (archived.isOnlyStaged(file, TIMEOUT)) {
                staged = file;
            } else {
                candidates.add(file);
            }
        }
        if (candidates.isEmpty() && staged != null) {
            String why = logWasRead
                    ? "the fleet has no record of serving it"
                    : "the record or log that says whether it was served cannot be read";
            throw new IOException(
                    "block %s was staged for a rewind or an import, and %s. To print it anyway, delete %s from the archive"
                            .formatted(hash, why, ArchiveKeys.stagedMark(hash, staged.digest())));
        }
        return candidates;
    }

    /** The files of a block that no log names, as far as their keys describe them. Of a file and its spare, the shorter is cut. */
    private static Collection<BlockInfo> listed(ArchivedBlocks archived, Hash hash) throws IOException {
        Map<Hash, BlockInfo> files = new LinkedHashMap<>();
        Stream.concat(archived.versions(hash, TIMEOUT).stream(), archived.spares().versions(hash, TIMEOUT).stream())
                .sorted(Comparator.comparingLong(ArchivedBlocks.Version::sizeBytes))
                .forEach(version -> files.put(
                        version.digest(),
                        new BlockInfo(new BlockHeader(0, hash, hash, 0, 0), version.sizeBytes(), version.digest())));
        return files.values();
    }

    private static <T> Optional<T> first(
            List<ByteSource> sources, BlockInfo file, Reader<T> reader, List<String> failures) {
        for (ByteSource source : sources) {
            try {
                return Optional.of(reader.read(source, file.sizeBytes()));
            } catch (IOException e) {
                failures.add("the archive: " + e);
            }
        }
        return Optional.empty();
    }
}
