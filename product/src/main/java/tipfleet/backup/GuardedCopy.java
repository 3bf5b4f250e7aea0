package tipfleet.backup;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.ForwardingStore;
import tipfleet.storage.archive.ObjectStore;

/**
 * A copy that a backup changes only while it is still entitled to. During a pause, a later backup may have renewed the copy, or a fleet may
 * have been restored on it.
 */
final class GuardedCopy extends ForwardingStore {
    /** Most objects are under these. Their keys name their content, or nothing rests on them, so a late write does no harm. */
    private static final List<String> UNGUARDED = List.of(ArchiveKeys.BLOCKS, ArchiveKeys.PARITY, ArchiveKeys.MEMBERS);

    /** Throws unless the backup may go on. */
    interface Guard {
        void require() throws ArchiveAwayException;
    }

    private final Guard guard;

    GuardedCopy(ObjectStore copy, Guard guard) {
        super(copy);
        this.guard = guard;
    }

    private void beforeWrite(String key) throws ArchiveAwayException {
        if (UNGUARDED.stream().noneMatch(key::startsWith)) {
            guard.require();
        }
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        guard.require();
        store.delete(key, timeout);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        store.put(key, content, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        store.put(key, file, checksum, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        store.putIfAbsent(key, content, timeout);
    }
}
