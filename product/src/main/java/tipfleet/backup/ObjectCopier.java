package tipfleet.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.coordinator.node.ArchivedMoves;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ScratchFiles;

/** Copies objects from one store to another. It copies nothing that fails its check, and replaces nothing that passes. Any thread may use it. */
final class ObjectCopier {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A backup's link may be slow, and in a versioned bucket a listing passes every delete marker. */
    private static final Duration TRANSFER_TIMEOUT = Duration.ofHours(1);

    static final int TRANSFERS_AT_ONCE = 16;

    /** The small objects that have one, by prefix. */
    private static final Map<String, Predicate<byte[]>> CHECKSUMS = Map.of(
            ArchiveKeys.MEMBERS, ObjectCopier::isWholeFrames,
            ArchiveKeys.STAGED, ObjectCopier::isWholeFrames,
            ArchiveKeys.MOVES, ArchivedMoves::isSound);

    /** Throws {@link DamagedFileException} if the file is not what its key says. */
    @FunctionalInterface
    interface Check {
        void require(String key, Path file) throws IOException;
    }

    private final ObjectStore source;
    private final ObjectStore copy;
    private final Recheck recheck;
    private final ScratchFiles scratch;

    ObjectCopier(ObjectStore source, ObjectStore copy, Recheck recheck, Path scratch) {
        this.recheck = recheck;
        this.source = source;
        this.copy = copy;
        this.scratch = ScratchFiles.in(scratch);
    }

    /**
     * Gives the copy every object under that prefix. One that both have with the same size is read only if it is due.
     *
     * @return the sizes of the objects that the copy has now, less any that were found damaged
     */
    Map<String, Long> mirror(String prefix, Check check) throws IOException {
        return mirror(prefix, check, check, recheck::includes);
    }

    /**
     * The same for small objects of any format. The copy's is replaced only if it is the source's cut short, or fails a checksum that the source's passes.
     *
     * @return the keys of those that the source lists but cannot give, and the copy lacks
     */
    List<String> mirrorUnchecked(String prefix) throws IOException {
        Map<String, Long> sizes = sizes(source, prefix);
        Predicate<byte[]> isSound = CHECKSUMS.getOrDefault(prefix, _ -> true);
        Set<String> held = mirror(
                        prefix,
                        (_, _) -> {},
                        (key, file) ->
                                requireNoWorse(key, Files.readAllBytes(file), sizes.getOrDefault(key, 0L), isSound),
                        key -> CHECKSUMS.containsKey(prefix) && recheck.includes(key))
                .keySet();
        Set<String> offered = sizes.keySet();
        offered.removeAll(held);
        if (!offered.isEmpty()) {
            // The others were deleted meanwhile.
            offered.retainAll(sizes(source, prefix).keySet());
        }
        return offered.stream().sorted().toList();
    }

    Set<String> onlyInCopy(String prefix) throws IOException {
        Set<String> held = sizes(copy, prefix).keySet();
        held.removeAll(sizes(source, prefix).keySet());
        return held;
    }

    private void requireNoWorse(String key, byte[] held, long offeredBytes, Predicate<byte[]> isSound)
            throws IOException {
        if ((held.length < offeredBytes || !isSound.test(held))
                && source.get(key, TIMEOUT)
                        .filter(offered -> Arrays.mismatch(held, offered) == held.length
                                || (isSound.test(offered) && !isSound.test(held)))
                        .isPresent()) {
            throw new DamagedFileException(key + " is cut short or damaged");
        }
    }

    private static boolean isWholeFrames(byte[] content) {
        return Arrays.equals(
                content,
                ChecksummedFrames.frame(
                        ChecksummedFrames.scan(content).payloads().toArray(byte[][]::new)));
    }

    private Map<String, Long> mirror(String prefix, Check ofSource, Check ofCopy, Predicate<String> isDue)
            throws IOException {
        Map<String, Long> offered = sizes(source, prefix);
        Map<String, Long> held = sizes(copy, prefix);
        List<String> doubtful = Stream.concat(offered.keySet().stream(), held.keySet().stream())
                .distinct()
                .sorted()
                .filter(key -> isDue.test(key) || !Objects.equals(offered.get(key), held.get(key)))
                .toList();
        List<Optional<Long>> secured = Parallel.map(doubtful, TRANSFERS_AT_ONCE, key -> {
            Optional<Long> kept = held.containsKey(key) ? inspectCopy(key, ofCopy) : Optional.empty();
            return kept.isPresent() || !offered.containsKey(key) ? kept : transfer(key, ofSource);
        });
        for (int i = 0; i < doubtful.size(); i++) {
            String key = doubtful.get(i);
            secured.get(i).ifPresentOrElse(size -> held.put(key, size), () -> held.remove(key));
        }
        return held;
    }

    /** Copies one object, and returns its size. It returns nothing, and writes nothing, if the source has no sound one. */
    Optional<Long> transfer(String key, Check check) throws IOException {
        return withSound(source, key, check, (_, file) -> put(key, file));
    }

    /** Gives the copy an object from its twin under another key, which either side may have. Returns false if neither has a sound one. */
    boolean transferAs(String key, String twin, Check check) throws IOException {
        Check put = (_, file) -> put(key, file);
        return withSound(source, twin, check, put).isPresent()
                || withSound(copy, twin, check, put).isPresent();
    }

    /** Gives the copy a block from a spare or from parity, on either side. Returns false if it cannot be rebuilt. */
    boolean rebuild(BlockInfo block) throws IOException {
        return scratch.withScratch(block.sizeBytes(), file -> {
            boolean rebuilt =
                    new ProtectedBlocks(source).rebuild(block, file) || new ProtectedBlocks(copy).rebuild(block, file);
            if (rebuilt) {
                put(ArchiveKeys.block(block.hash(), block.digest()), file);
            }
            return rebuilt;
        });
    }

    private void put(String key, Path file) throws IOException {
        copy.put(key, file, Checksum.of(file), TRANSFER_TIMEOUT);
    }

    /** The size of the copy's object, if that passes the check. */
    Optional<Long> inspectCopy(String key, Check check) throws IOException {
        return withSound(copy, key, check, (_, _) -> {});
    }

    private Optional<Long> withSound(ObjectStore store, String key, Check check, Check then) throws IOException {
        return scratch.withScratch(0, file -> {
            boolean sound = ReadBack.isSound(store, TIMEOUT, () -> {
                boolean found = store.download(key, file, TRANSFER_TIMEOUT);
                if (found) {
                    check.require(key, file);
                }
                return found;
            });
            if (!sound) {
                return Optional.empty();
            }
            then.require(key, file);
            return Optional.of(Files.size(file));
        });
    }

    private static Map<String, Long> sizes(ObjectStore store, String prefix) throws IOException {
        return store.listAll(prefix, TRANSFER_TIMEOUT).stream()
                .collect(Collectors.toMap(StoredObject::key, StoredObject::sizeBytes, Long::max, HashMap::new));
    }
}
