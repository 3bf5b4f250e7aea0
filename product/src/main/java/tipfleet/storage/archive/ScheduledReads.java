package tipfleet.storage.archive;

import io.netty.channel.EventLoop;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.MonotonicClock;

/**
 * Runs one store's {@link ReadSchedule} under its timer's lock. A read's attempts and its result run outside that lock, on the one of the
 * {@linkplain Transport#archiveLoop archive's loops} that it began with. The first read starts them. Any thread may use it.
 */
final class ScheduledReads {
    /** The schedule's side of a result. */
    private static final class Scheduled extends CompletableFuture<Optional<byte[]>> {
        final EventLoop loop = Transport.archiveLoop();
    }

    private final String store;
    private final ReadSchedule schedule;
    private final Function<RangeRead, CompletableFuture<ReadOutcome>> attempts;
    private volatile @Nullable DeadlineTimer timer;

    /** @param attempts makes one attempt, and must not block */
    ScheduledReads(String store, boolean hedges, Function<RangeRead, CompletableFuture<ReadOutcome>> attempts) {
        this.store = store;
        this.attempts = attempts;
        schedule = new ReadSchedule(
                store,
                hedges,
                new SplittableRandom(),
                attempt -> ((Scheduled) attempt.read().result).loop.execute(Lifecycle.orCrash(() -> make(attempt))));
    }

    CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        Scheduled scheduled = new Scheduled();
        CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
        var _ = scheduled.whenCompleteAsync(
                (bytes, failure) -> {
                    boolean _ = failure == null ? result.complete(bytes) : result.completeExceptionally(failure);
                },
                scheduled.loop);
        var _ = result.whenComplete((_, _) -> scheduled.cancel(false));
        run(now -> schedule.ask(read, scheduled, MonotonicClock.of(read.deadlineNanos()), now));
        return result;
    }

    void choreSetBack(Setback setback) {
        if (timer != null) {
            run(now -> schedule.choreSetBack(setback, now));
        }
    }

    private void make(ReadSchedule.Attempt attempt) {
        RangeRead range = attempt.read().range;
        var _ = attempts.apply(range).whenComplete((outcome, bug) -> {
            ReadOutcome known = bug == null
                    ? outcome
                    : new ReadOutcome.Failed(
                            ArchiveAwayException.of("read " + range.key(), store, bug.toString(), bug), Setback.FINAL);
            run(now -> schedule.ended(attempt, known, now));
        });
    }

    private void run(LongConsumer event) {
        DeadlineTimer started = timer;
        DeadlineTimer running = started == null ? start() : started;
        Lifecycle.orCrash(() -> running.run(event)).run();
    }

    private synchronized DeadlineTimer start() {
        DeadlineTimer started = timer;
        if (started == null) {
            started = new DeadlineTimer(Transport.archiveLoop(), schedule::nextDeadlineNanos, schedule::tick);
            timer = started;
        }
        return started;
    }
}
