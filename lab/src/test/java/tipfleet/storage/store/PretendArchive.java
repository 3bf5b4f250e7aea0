package tipfleet.storage.store;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.run.SortedRun;

/**
 * Lets one store be timed as one of many. It acts as if the feed and the other owners had uploaded all that they should,
 * and keeps none of it, so only what is on the store's own disk can be read.
 */
final class PretendArchive implements ObjectStore {
    private final FakeObjectStore small = new FakeObjectStore();
    private final Map<String, Long> sizes = new ConcurrentHashMap<>();

    void add(BlockInfo block) {
        sizes.put(ArchiveKeys.block(block.hash(), block.digest()), block.sizeBytes());
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        small.put(key, content, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) {
        sizes.put(key.substring(0, key.lastIndexOf('/') + 1), checksum.sizeBytes());
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        small.putIfAbsent(key, content, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return small.get(key, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) {
        return Optional.empty();
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) {
        return false;
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) {
        return Optional.of(new StoredObject(key, sizes.getOrDefault(key, 0L), Instant.EPOCH));
    }

    @Override
    public List<StoredObject> list(String prefix, String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        String[] names = prefix.split("/", -1);
        SortedRun run = names.length > 2 ? SortedRun.parse(names[2]) : null;
        if (run == null) {
            return small.list(prefix, afterKey, limit, timeout);
        }
        return run.parts()
                .map(part -> prefix + HexFormat.of().toHexDigits(part.index()))
                .filter(key -> afterKey == null || key.compareTo(afterKey) > 0)
                .limit(limit)
                .map(key -> new StoredObject(key, sizes.getOrDefault(prefix, 10_000_000L), Instant.EPOCH))
                .toList();
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        small.delete(key, timeout);
    }

    @Override
    public void close() {}
}
