package tipfleet.storage.archive;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Queries' reads of one bucket. Any thread may use it.
 *
 * <p>A bucket limits the rate of each folder. Every search that reaches no owner reads all the newest runs, which have one folder each, so those
 * are throttled long before bases and blocks. While they are, runs get a schedule of their own, or each refusal would lower the limit for all.
 * Otherwise all reads share one, since two would together overfill a store that only gets slower.
 */
final class BucketReads {
    /** A limit that the store holds down meets a refusal for each 50 answers, and so several in this time. */
    static final long APART_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clock;
    private final ScheduledReads shared;
    private final ScheduledReads throttledRuns;
    private volatile long apartUntilNanos;

    /** @param attempts makes one attempt, and must not block */
    BucketReads(String store, LongSupplier clock, Function<RangeRead, CompletableFuture<ReadOutcome>> attempts) {
        this.clock = clock;
        apartUntilNanos = clock.getAsLong();
        Function<RangeRead, CompletableFuture<ReadOutcome>> watched =
                read -> attempts.apply(read).thenApply(outcome -> noted(read, outcome));
        shared = new ScheduledReads(store, true, watched);
        throttledRuns = new ScheduledReads(store, true, watched);
    }

    CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        boolean apart = clock.getAsLong() - apartUntilNanos < 0 && ArchiveKeys.isOfRunButNoBase(read.key());
        return (apart ? throttledRuns : shared).read(read);
    }

    void choreSetBack(Setback setback) {
        shared.choreSetBack(setback);
        throttledRuns.choreSetBack(setback);
    }

    private ReadOutcome noted(RangeRead read, ReadOutcome outcome) {
        if (outcome instanceof ReadOutcome.Failed failed
                && failed.setback() == Setback.THROTTLED
                && ArchiveKeys.isOfRunButNoBase(read.key())) {
            apartUntilNanos = clock.getAsLong() + APART_NANOS;
        }
        return outcome;
    }
}
