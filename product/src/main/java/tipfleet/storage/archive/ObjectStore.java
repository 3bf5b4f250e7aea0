package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.Parallel;

/**
 * Whole objects under {@linkplain ArchiveKeys keys}. Any thread may call it, and no call blocks for longer than its
 * timeout.
 *
 * <p>A write is atomic, and once it returns it is durable and shown by every read and listing. An empty result means
 * that the store answered and has no such object. Every other failure of the store is an {@link ArchiveAwayException}.
 * Reads may return bytes that were damaged at rest, so each object's format needs checksums of its own.
 */
public interface ObjectStore extends AutoCloseable {
    int MAX_PAGE = 1000;

    void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException;

    /** Stores the file only if it arrives with that checksum. */
    void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException;

    /** Leaves an existing object alone. Some S3 servers ignore or refuse the condition, so no promise may rest on it. */
    void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException;

    Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException;

    /** The result is shorter than {@code length} only where the object ends. */
    Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException;

    /**
     * A ranged {@code get} for a query. It never blocks, and the result comes by the deadline. That may be on an event loop, so what follows
     * it must not block either. Cancel a read that is no longer wanted.
     *
     * <p>It fails with an {@link ArchiveBusyException} if the store or this process has too many reads, and otherwise as {@code get} does.
     * A bucket and a folder follow the {@link ReadSchedule}. Other stores use a thread for each read, and have no limit.
     */
    default CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        return Parallel.start(
                read,
                _ -> get(
                        read.key(),
                        read.offset(),
                        read.length(),
                        read.deadline().left()));
    }

    /**
     * Replaces {@code target} with the object, without syncing it. Unless it returns true, there is no such file after.
     *
     * @throws IOException an {@link ArchiveAwayException}, unless it is {@code target} that cannot be written
     */
    boolean download(String key, Path target, Duration timeout) throws IOException;

    Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException;

    /**
     * The first objects whose keys begin with {@code prefix} and sort above {@code afterKey}, in ascending order.
     *
     * @param limit from 1 to {@link #MAX_PAGE}; a shorter page is the last one
     */
    List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException;

    /** Does nothing if there is no such object. */
    void delete(String key, Duration timeout) throws ArchiveAwayException;

    @Override
    void close();

    /** Whether it may look empty for a while and then whole again, as a folder does around a mount or a rename. */
    default boolean mayComeAndGo() {
        return false;
    }

    /** Every page of a listing. The timeout is for each page. */
    default List<StoredObject> listAll(String prefix, Duration timeout) throws ArchiveAwayException {
        List<StoredObject> all = new ArrayList<>();
        List<StoredObject> page;
        do {
            page = list(prefix, all.isEmpty() ? null : all.getLast().key(), MAX_PAGE, timeout);
            all.addAll(page);
        } while (page.size() == MAX_PAGE);
        return all;
    }
}
