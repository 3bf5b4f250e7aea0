package tipfleet.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;

/**
 * A copy that a backup changes only while it is still entitled to. During a pause, a later backup may have renewed the copy, or a fleet may
 * have been restored on it.
 */
record GuardedCopy(ObjectStore copy, Guard guard) implements ObjectStore {
    /** Most objects are under these. Their keys name their content, or nothing rests on them, so a late write does no harm. */
    private static final List<String> UNGUARDED = List.of(ArchiveKeys.BLOCKS, ArchiveKeys.PARITY, ArchiveKeys.MEMBERS);

    /** Throws unless the backup may go on. */
    interface Guard {
        void require() throws ArchiveAwayException;
    }

    private void beforeWrite(String key) throws ArchiveAwayException {
        if (UNGUARDED.stream().noneMatch(key::startsWith)) {
            guard.require();
        }
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        guard.require();
        copy.delete(key, timeout);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        copy.put(key, content, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        copy.put(key, file, checksum, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        beforeWrite(key);
        copy.putIfAbsent(key, content, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return copy.get(key, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        return copy.get(key, offset, length, timeout);
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        return copy.download(key, target, timeout);
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        return copy.stat(key, timeout);
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return copy.list(prefix, afterKey, limit, timeout);
    }

    @Override
    public void close() {
        copy.close();
    }

    @Override
    public String toString() {
        return copy.toString();
    }
}
