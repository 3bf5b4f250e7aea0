package tipfleet.storage.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.DamagedFileException;

/**
 * Judges the archive's copy of an object by reading it.
 *
 * <p>It is sound, damaged, or of unknown health. Damage needs proof: the store has no such object, gives wrong bytes, or says again and
 * again that the object is damaged. Any other failure while the marker answers is an {@link UnreadableObjectException}.
 */
public final class ReadBack {
    private static final int ATTEMPTS = 3;

    /** Reads the whole object. It returns false if there is none, and throws {@link DamagedFileException} for wrong bytes. */
    @FunctionalInterface
    public interface Reading {
        boolean run() throws IOException;
    }

    private ReadBack() {}

    /** Like {@link ObjectStore#get}, but an object that the store calls damaged has no bytes, which its format then rejects. */
    public static Optional<byte[]> get(ObjectStore archive, String key, Duration timeout) throws IOException {
        return fetch(archive, timeout, store -> store.get(key, timeout));
    }

    private static Optional<byte[]> fetch(
            ObjectStore archive, Duration timeout, Parallel.Call<ObjectStore, Optional<byte[]>> read)
            throws IOException {
        AtomicReference<Optional<byte[]>> content = new AtomicReference<>(Optional.of(new byte[0]));
        boolean _ = isDamaged(archive, timeout, () -> {
            content.set(read.with(archive));
            return true;
        });
        return Objects.requireNonNull(content.get());
    }

    /** Like {@link #get}, for the start of an object. */
    public static Optional<byte[]> start(ObjectStore archive, String key, int length, Duration timeout)
            throws IOException {
        return fetch(archive, timeout, store -> store.get(key, 0, length, timeout));
    }

    /** Like {@link #get}, for an object that has a stand-in. One of unknown health has no bytes either. */
    public static Optional<byte[]> attempt(ObjectStore archive, String key, Duration timeout) throws IOException {
        try {
            return get(archive, key, timeout);
        } catch (UnreadableObjectException e) {
            return Optional.of(new byte[0]);
        }
    }

    /** Ranged reads that throw {@link DamagedFileException} where the object is missing, too short or reported as damaged. */
    public static ByteSource source(ObjectStore archive, String key, Duration timeout) {
        return (position, into) -> {
            // A link that is merely slow must not make it count as damaged.
            Iterator<Duration> longer =
                    Stream.iterate(timeout, each -> each.multipliedBy(4)).iterator();
            if (isDamaged(archive, timeout, () -> {
                byte[] read =
                        archive.get(key, position, into.length, longer.next()).orElse(new byte[0]);
                System.arraycopy(read, 0, into, 0, read.length);
                return read.length == into.length;
            })) {
                throw new DamagedFileException("the archive does not give " + key + " from byte " + position);
            }
        };
    }

    /** Whether a {@link #source} gives so many bytes, with that content digest. */
    public static boolean hasDigest(ByteSource source, long sizeBytes, Hash digest) throws IOException {
        try {
            return ChunkDigests.of(source, sizeBytes).root().equals(digest);
        } catch (DamagedFileException e) {
            return false;
        }
    }

    /** False unless the object is known to be sound. That is reason enough to replace it with a sound copy, and for nothing else. */
    public static boolean isSound(ObjectStore archive, Duration timeout, Reading reading) throws IOException {
        return isKnown(() -> !isDamaged(archive, timeout, reading));
    }

    /** What the test gives, or false if it meets an object of unknown health. */
    public static boolean isKnown(Reading test) throws IOException {
        try {
            return test.run();
        } catch (UnreadableObjectException e) {
            return false;
        }
    }

    /**
     * True if the object is missing or damaged, and false if it is sound. Throws if the archive is away.
     *
     * @throws UnreadableObjectException if nobody can tell
     */
    public static boolean isDamaged(ObjectStore archive, Duration timeout, Reading reading) throws IOException {
        ArchiveAwayException doubt = null;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            try {
                return !reading.run();
            } catch (DamagedFileException e) {
                return true;
            } catch (ArchiveAwayException e) {
                if (e instanceof ArchiveBusyException
                        || archive.get(ArchiveKeys.MARKER, timeout).isEmpty()) {
                    throw e;
                }
                doubt = e instanceof ReportedDamageException ? doubt : e;
            }
        }
        if (doubt != null) {
            throw new UnreadableObjectException(String.valueOf(doubt.getMessage()), doubt);
        }
        return true;
    }
}
