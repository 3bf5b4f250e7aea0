package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes every call on to another store. A subclass overrides those that it changes. */
public abstract class ForwardingStore implements ObjectStore {
    protected final ObjectStore store;

    protected ForwardingStore(ObjectStore store) {
        this.store = store;
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        store.put(key, content, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        store.put(key, file, checksum, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        store.putIfAbsent(key, content, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return store.get(key, timeout);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        return store.get(key, offset, length, timeout);
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        return store.download(key, target, timeout);
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        return store.stat(key, timeout);
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return store.list(prefix, afterKey, limit, timeout);
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        store.delete(key, timeout);
    }

    @Override
    public boolean mayComeAndGo() {
        return store.mayComeAndGo();
    }

    @Override
    public void close() {
        store.close();
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
