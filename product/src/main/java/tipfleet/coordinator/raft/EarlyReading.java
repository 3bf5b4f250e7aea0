package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogStateMachine.Head;

/**
 * Reads the archive's newest record while a block spreads, so that the record of its choice can be written at once. Belongs to one leader's
 * term, and to the log's thread.
 *
 * <p>A leader that resumes from a snapshot of its memory has such a reading in hand, though it went on to record later tips. So a reading counts
 * only if the very next entry chooses the head. That record lies below all the later ones, and the one that it may replace has no tip that it lacks.
 */
final class EarlyReading {
    /** The marker is then no older at the write than a write's own retries may make it. */
    static final long LIFE_NANOS = SECONDS.toNanos(3);

    private record Reading(long index, Head head, long beganNanos, CompletableFuture<Boolean> isClear) {}

    private final Supplier<@Nullable Head> heads;
    private final RecoveryArchive archive;
    private final TaskThread thread;
    private final Supplier<Optional<LogPosition>> lastRecord;
    private long applied;
    private @Nullable Reading last;

    /** @param lastRecord gives nothing while the leader owes a record */
    EarlyReading(
            Supplier<@Nullable Head> heads,
            RecoveryArchive archive,
            TaskThread thread,
            Supplier<Optional<LogPosition>> lastRecord) {
        this.heads = heads;
        this.archive = archive;
        this.thread = thread;
        this.lastRecord = lastRecord;
    }

    void applied(long index) {
        applied = index;
        readIfDue();
    }

    /** For one try at a record of the state as it is now. */
    CompletableFuture<Boolean> take() {
        Reading reading = last;
        last = null;
        return reading != null
                        && reading.index() + 1 == applied
                        && new Head(reading.head().block(), true).equals(heads.get())
                        && thread.nanos() - reading.beganNanos() < LIFE_NANOS
                ? reading.isClear()
                : CompletableFuture.completedFuture(false);
    }

    /** One reading is under way at a time. */
    private void readIfDue() {
        Head head = heads.get();
        if (head == null
                || head.isChosen()
                || (last != null && (last.index() == applied || !last.isClear().isDone()))) {
            return;
        }
        lastRecord.get().ifPresent(position -> {
            last = new Reading(applied, head, thread.nanos(), archive.readAhead(position));
            var _ = last.isClear().thenRun(() -> thread.execute(this::readIfDue));
        });
    }
}
