package tipfleet.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tipfleet.backup.ObjectCopier.TIMEOUT;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;

/**
 * One backup's hold on its source. It keeps the fleet from deleting history, and other backups from running.
 *
 * <p>A backup that finds another's heartbeat still changing gives way. Otherwise it takes the hold, since the other may have been killed. If
 * that was only paused, it finds out by {@link #require}. So no clock decides what is safe, and only a start writes the hold.
 */
final class Hold {
    private static final Logger LOG = LoggerFactory.getLogger(Hold.class);
    private static final String HEARTBEAT = ArchiveKeys.HOLD + "-heartbeat";
    private static final Duration BEAT = Duration.ofSeconds(1);
    private static final int MISSED_BEATS = 5;

    private final ObjectStore source;
    private final byte[] id = randomBytes();
    private boolean released;

    interface Work<R> {
        R run() throws IOException;
    }

    Hold(ObjectStore source) {
        this.source = source;
    }

    /** Takes the hold for that work, and leaves it in place. */
    <R> R during(Work<R> work) throws IOException {
        refuseIfAnotherRuns();
        take();
        try (ScheduledExecutorService heart = Executors.newSingleThreadScheduledExecutor()) {
            var _ = heart.scheduleWithFixedDelay(this::beat, 0, BEAT.toMillis(), TimeUnit.MILLISECONDS);
            return work.run();
        } finally {
            stopBeating();
        }
    }

    /** One place may have many names, so this also tells whether a copy is the source. */
    boolean isIn(ObjectStore place) throws ArchiveAwayException {
        return Arrays.equals(id, place.get(ArchiveKeys.HOLD, TIMEOUT).orElse(null));
    }

    void require() throws ArchiveAwayException {
        if (!isIn(source)) {
            throw new ArchiveAwayException(
                    "this backup has lost its hold on " + source + ", as when a later one takes over");
        }
    }

    /** Any thread may call it. */
    synchronized void release() throws IOException {
        released = true;
        if (isIn(source)) {
            source.delete(HEARTBEAT, TIMEOUT);
            source.delete(ArchiveKeys.HOLD, TIMEOUT);
        }
    }

    private void refuseIfAnotherRuns() throws IOException {
        Optional<byte[]> first = source.get(HEARTBEAT, TIMEOUT);
        for (int missed = 0; first.isPresent() && missed < MISSED_BEATS; missed++) {
            HistoryCopy.rest(BEAT);
            if (!Arrays.equals(first.get(), source.get(HEARTBEAT, TIMEOUT).orElse(first.get()))) {
                throw new IOException("another backup of " + source + " is running; run this one when it has ended");
            }
        }
    }

    private synchronized void take() throws IOException {
        if (released) {
            throw new InterruptedIOException("the backup was interrupted");
        }
        source.put(ArchiveKeys.HOLD, id, TIMEOUT);
    }

    private synchronized void beat() {
        try {
            if (isIn(source)) {
                source.put(HEARTBEAT, randomBytes(), TIMEOUT);
            }
        } catch (ArchiveAwayException e) {
            LOG.debug("missed a heartbeat: {}", e.getMessage());
        }
    }

    private void stopBeating() {
        try {
            if (isIn(source)) {
                source.delete(HEARTBEAT, TIMEOUT);
            }
        } catch (ArchiveAwayException e) {
            LOG.debug("leaving the heartbeat for the release: {}", e.getMessage());
        }
    }

    private static byte[] randomBytes() {
        return UUID.randomUUID().toString().getBytes(UTF_8);
    }
}
