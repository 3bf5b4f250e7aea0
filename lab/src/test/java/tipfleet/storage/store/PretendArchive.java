package tipfleet.storage.store;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.ForwardingStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.run.SortedRun;

/**
 * Lets one store be timed as one of many. It acts as if the other owners had uploaded their parts, and keeps only
 * those that sealing reads back. Everything else goes to a real archive.
 */
final class PretendArchive extends ForwardingStore {
    private final Map<String, Long> sizes = new ConcurrentHashMap<>();

    PretendArchive(ObjectStore real) {
        super(real);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        if (!isPretended(key)) {
            store.put(key, file, checksum, timeout);
        }
        sizes.put(key.substring(0, key.lastIndexOf('/') + 1), checksum.sizeBytes());
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        return isPretended(key) ? Optional.of(new StoredObject(key, 0, Instant.EPOCH)) : store.stat(key, timeout);
    }

    @Override
    public List<StoredObject> list(String prefix, String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        String[] names = prefix.split("/", -1);
        SortedRun run = names.length > 2 ? SortedRun.parse(names[2]) : null;
        if (run == null) {
            return store.list(prefix, afterKey, limit, timeout);
        }
        return run.parts()
                .map(part -> prefix + HexFormat.of().toHexDigits(part.index()))
                .filter(key -> afterKey == null || key.compareTo(afterKey) > 0)
                .limit(limit)
                .map(key -> new StoredObject(key, sizes.getOrDefault(prefix, 10_000_000L), Instant.EPOCH))
                .toList();
    }

    @Override
    public void close() {}

    private static boolean isPretended(String key) {
        return key.startsWith(ArchiveKeys.RUNS) && !key.contains("/BLOCKS-");
    }
}
