package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one leader's records to the archive. Owned by the log's thread.
 *
 * <p>One write is under way at a time, and each takes the newest committed state. So an archive that is slow or away
 * builds no queue, and is up to date one write after it returns.
 */
final class StateRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(StateRecorder.class);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

    private final RecoveryArchive archive;
    private final TaskThread thread;
    private final Supplier<Checkpoint> committed;
    private final LongConsumer onWritten;
    private long wanted;
    private long written;
    private boolean busy;
    private boolean stopped;
    private @Nullable String trouble;

    StateRecorder(RecoveryArchive archive, TaskThread thread, Supplier<Checkpoint> committed, LongConsumer onWritten) {
        this.archive = archive;
        this.thread = thread;
        this.committed = committed;
        this.onWritten = onWritten;
    }

    /** Numbers count up from 1. */
    void write(long number) {
        wanted = Math.max(wanted, number);
        writeNewest();
    }

    void stop() {
        stopped = true;
    }

    /** Why the last write failed, until one succeeds. */
    @Nullable
    String trouble() {
        return trouble;
    }

    private void writeNewest() {
        if (busy || stopped || written == wanted) {
            return;
        }
        busy = true;
        long number = wanted;
        ArchiveCall.then(archive.writeRecord(committed.get()), thread, _ -> succeeded(number), this::failed);
    }

    private void succeeded(long number) {
        if (trouble != null) {
            LOG.info("the archive takes records again");
            trouble = null;
        }
        written = number;
        if (!stopped) {
            onWritten.accept(number);
        }
        resume();
    }

    private void failed(String reason) {
        if (trouble == null) {
            LOG.warn("cannot record the tip in the archive, and will keep trying: {}", reason);
        }
        trouble = reason;
        thread.schedule(this::resume, RETRY_NANOS);
    }

    private void resume() {
        busy = false;
        writeNewest();
    }
}
