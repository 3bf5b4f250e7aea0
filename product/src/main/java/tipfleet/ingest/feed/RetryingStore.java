package tipfleet.ingest.feed;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ForwardingStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;

/**
 * Repeats the small calls that fail, each with a new timeout. It is for the parts of a rewind's check that take many calls and cannot
 * resume, which would hardly ever end on a store that fails now and then.
 */
final class RetryingStore extends ForwardingStore {
    private static final int ATTEMPTS = 3;

    private interface Call<T> {
        T make() throws ArchiveAwayException;
    }

    RetryingStore(ObjectStore store) {
        super(store);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        repeated(() -> {
            store.put(key, content, timeout);
            return key;
        });
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        return repeated(() -> store.get(key, timeout));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        return repeated(() -> store.get(key, offset, length, timeout));
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        return repeated(() -> store.stat(key, timeout));
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        return repeated(() -> store.list(prefix, afterKey, limit, timeout));
    }

    private static <T> T repeated(Call<T> call) throws ArchiveAwayException {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.make();
            } catch (ArchiveAwayException e) {
                if (attempt == ATTEMPTS || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }
}
