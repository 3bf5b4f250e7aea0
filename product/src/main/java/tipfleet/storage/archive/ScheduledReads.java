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

/** Runs one store's {@link ReadSchedule} on the archive's loop, which the first read starts. Any thread may use it. */
final class ScheduledReads {
    private final String store;
    private final ReadSchedule schedule;
    private final Function<RangeRead, CompletableFuture<ReadOutcome>> attempts;
    private volatile boolean used;

    /** The loop owns it. */
    private @Nullable DeadlineTimer timer;

    /** @param attempts makes one attempt, and must not block */
    ScheduledReads(String store, boolean hedges, Function<RangeRead, CompletableFuture<ReadOutcome>> attempts) {
        this.store = store;
        this.attempts = attempts;
        schedule = new ReadSchedule(store, hedges, new SplittableRandom(), this::make);
    }

    CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        used = true;
        CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
        post(now -> schedule.ask(read, result, MonotonicClock.of(read.deadlineNanos()), now));
        return result;
    }

    void choreSetBack(Setback setback) {
        if (used) {
            post(now -> schedule.choreSetBack(setback, now));
        }
    }

    private void make(ReadSchedule.Attempt attempt) {
        RangeRead range = attempt.read().range;
        var _ = attempts.apply(range).whenComplete((outcome, bug) -> {
            ReadOutcome known = bug == null
                    ? outcome
                    : new ReadOutcome.Failed(
                            ArchiveAwayException.of("read " + range.key(), store, bug.toString(), bug), Setback.FINAL);
            post(now -> schedule.ended(attempt, known, now));
        });
    }

    /** Even on the loop it makes a new task, since what follows a result may ask for another read. */
    private void post(LongConsumer event) {
        EventLoop loop = Transport.archiveLoop();
        loop.execute(Lifecycle.orCrash(() -> {
            if (timer == null) {
                timer = new DeadlineTimer(loop, schedule::nextDeadlineNanos, schedule::tick);
            }
            timer.run(event);
        }));
    }
}
