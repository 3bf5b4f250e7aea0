package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.IntConsumer;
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
 *
 * <p>A record counts only if the archive has no higher claim. Say B and C are replaced, and their old hosts boot and found
 * generation 3 while generation 2 runs on. Every later record of 2 ranks below those of 3, so the next founding would lose it.
 */
final class StateRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(StateRecorder.class);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

    private final RecoveryArchive archive;
    private final TaskThread thread;
    private final Supplier<Checkpoint> committed;
    private final LongConsumer onWritten;
    private final IntConsumer onOutbid;
    private long wanted;
    private long written;
    private boolean busy;
    private boolean stopped;
    private @Nullable String trouble;

    /** @param onOutbid is given the higher claim, and no record follows */
    StateRecorder(
            RecoveryArchive archive,
            TaskThread thread,
            Supplier<Checkpoint> committed,
            LongConsumer onWritten,
            IntConsumer onOutbid) {
        this.onOutbid = onOutbid;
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
        Checkpoint record = committed.get();
        ArchiveCall.then(
                archive.writeRecord(record),
                thread,
                highestClaim -> {
                    if (highestClaim <= record.position().generation()) {
                        succeeded(number);
                    } else if (!stopped) {
                        onOutbid.accept(highestClaim);
                    }
                },
                this::failed);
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
