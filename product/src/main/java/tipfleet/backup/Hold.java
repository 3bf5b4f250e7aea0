package tipfleet.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tipfleet.backup.ObjectCopier.TIMEOUT;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.Heartbeat;
import tipfleet.storage.archive.ObjectStore;

/**
 * One backup's hold on a place, which keeps other backups from running. That on the source also keeps the fleet from deleting history.
 *
 * <p>A backup that finds another's {@link Heartbeat} gives way. Otherwise it takes the hold, since the other may have been killed. If
 * that was only paused, it finds out by {@link #require}. So no clock decides what is safe, and only a start writes the hold.
 */
final class Hold {
    private static final Logger LOG = LoggerFactory.getLogger(Hold.class);

    private final ObjectStore place;
    private final String key;
    private final String beatKey;
    private final byte[] id = UUID.randomUUID().toString().getBytes(UTF_8);
    private long beats;
    private boolean wasTried;
    private volatile boolean taken;
    private boolean released;

    Hold(ObjectStore place, String key) {
        this.place = place;
        this.key = key;
        beatKey = key + "-heartbeat";
    }

    void refuseIfAnotherRuns() throws IOException {
        OptionalLong first = count(beatKey);
        if (first.isPresent()
                && Heartbeat.findLiving(Map.of(beatKey, first.getAsLong()), this::count, Heartbeat.SILENCE)
                        .isPresent()) {
            throw new IOException("another backup is running on " + place + "; run this one when it has ended");
        }
    }

    synchronized void take() throws IOException {
        if (released) {
            throw new InterruptedIOException("the backup was interrupted");
        }
        wasTried = true;
        place.put(key, id, TIMEOUT);
        taken = true;
    }

    boolean wasTaken() {
        return taken;
    }

    /** One place may have many names, so this also tells whether a copy is the source. */
    boolean isIn(ObjectStore other) throws ArchiveAwayException {
        return Arrays.equals(id, other.get(key, TIMEOUT).orElse(null));
    }

    /** Throws if it was taken, and has been lost since. */
    void require() throws ArchiveAwayException {
        if (taken && !isIn(place)) {
            throw new ArchiveAwayException(
                    "this backup has lost its hold on " + place + ", as when a later one takes over");
        }
    }

    synchronized void beat() {
        try {
            if (taken && isIn(place)) {
                place.put(
                        beatKey,
                        ByteBuffer.allocate(Long.BYTES).putLong(++beats).array(),
                        TIMEOUT);
            }
        } catch (ArchiveAwayException e) {
            LOG.debug("missed a heartbeat: {}", e.getMessage());
        }
    }

    /** Spares the next backup its wait. */
    void endBeats() {
        try {
            if (taken && isIn(place)) {
                place.delete(beatKey, TIMEOUT);
            }
        } catch (ArchiveAwayException e) {
            LOG.debug("leaving the heartbeat for the release: {}", e.getMessage());
        }
    }

    /** Any thread may call it. */
    synchronized void release() throws IOException {
        released = true;
        if (wasTried && isIn(place)) {
            place.delete(beatKey, TIMEOUT);
            place.delete(key, TIMEOUT);
        }
    }

    private OptionalLong count(String object) throws IOException {
        return place.get(object, TIMEOUT).stream()
                .mapToLong(bytes ->
                        ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)).getLong())
                .findFirst();
    }
}
