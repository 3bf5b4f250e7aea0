package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Round;
import tipfleet.storage.search.Supply;

/**
 * One run of a call off its event loop. A costly call waits on its thread for its rounds. Any other stops as it would on the loop, so a
 * slow archive holds no thread of cheap calls. The loop keeps the deadlines, so the call is refused in time whatever the thread does.
 */
final class ThreadRun extends ReadMeter {
    /** A call that waited this long for a thread is refused: it pins a snapshot, and viem gives up at 1.1 s. */
    private static final long MAX_QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long LONGEST_COSTLY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A call that is still reading then is told to ask for less, with time left for its reads to end. */
    private static final long LONGEST_READING_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A call that has read less and had fewer needs is late because its replica is busy, and a retry may work. */
    private static final int MANY_NEEDS = 200;

    /** A cheap call that runs so far past its deadline is not waiting for the processor. */
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long LEAST_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A byte of JSON-RPC asks for about as much work as reading this many. */
    private static final int RPC_BODY_WEIGHT = 4;

    private final SnapshotSource source;
    private final EventLoop loop;
    private final Call call;
    private final Recipient recipient;
    private final QueryReads reads;
    private final @Nullable NeedSource link;
    private final Workers workers;
    private final boolean costly;
    private final long queuedNanos = System.nanoTime();
    private final long deadlineNanos;
    private final HistoryWait historyWait = new HistoryWait();

    private volatile boolean running;
    private volatile boolean abandoned;

    private long readBytes;
    private int needs;

    /** It is thrown once, since writing the error is charged too. */
    private boolean outOfTime;

    /** Make it on the loop, which must leave {@code reads} alone until the run has ended. */
    ThreadRun(
            SnapshotSource source,
            EventLoop loop,
            Call call,
            Recipient recipient,
            QueryReads reads,
            Workers workers,
            long cheapDeadlineNanos) {
        this.source = source;
        this.loop = loop;
        this.call = call;
        this.recipient = recipient;
        this.reads = reads;
        this.workers = workers;
        costly = workers.equals(source.costly);
        deadlineNanos = costly
                ? Math.min(queuedNanos + LONGEST_COSTLY_NANOS, call.deadline().costlyNanos())
                : cheapDeadlineNanos;
        NeedSource onLoop = recipient.needs();
        link = onLoop == null ? null : fromAnyThread(onLoop);
    }

    /**
     * Queues the run, unless the workers have no room.
     *
     * @param pin the run closes it, also if it is not queued
     * @param ended is called on the loop
     */
    boolean start(Admitted pin, Consumer<RunResult> ended) {
        boolean queued = workers.offer(call.client(), call.body().length(), () -> {
            RunResult result = runAndClose(pin);
            Loops.offer(loop, () -> ended.accept(result));
        });
        if (!queued) {
            pin.close();
        }
        return queued;
    }

    /** Why the call must be refused by now. Null if it has time left. */
    @Nullable
    Refused overdue(long nowNanos) {
        if (nowNanos - deadlineNanos > 0) {
            return running ? Refusals.TOO_SLOW : Refusals.OVERLOADED;
        }
        return !running && nowNanos - queuedNanos > MAX_QUEUED_NANOS ? Refusals.OVERLOADED : null;
    }

    /** Its deadline may have passed before it was queued. */
    boolean isHung(long nowNanos) {
        return running && !costly && Math.min(nowNanos - deadlineNanos, nowNanos - queuedNanos) > HUNG_NANOS;
    }

    /** Stops the run at its next read. */
    void abandon() {
        abandoned = true;
    }

    @Override
    protected void charged(long bytes) {
        if (abandoned || !recipient.isWaiting()) {
            throw new RefusalException(Refusals.TOO_SLOW);
        }
        readBytes += bytes;
        if (!costly) {
            if (readBytes > CostlyCallException.CHEAP_BYTES) {
                throw new CostlyCallException();
            }
            return;
        }
        historyWait.requireInTime(System.nanoTime());
        boolean isLong = readBytes > ChainView.MAX_BYTES_READ || needs > MANY_NEEDS;
        if (isLong && !outOfTime && System.nanoTime() - queuedNanos > LONGEST_READING_NANOS) {
            outOfTime = true;
            throw new OutOfTimeException(null);
        }
        long delayNanos = source.costlyPace.delayNanos(bytes, System.nanoTime());
        // A shorter debt is left for a later read, which saves thousands of sleeps.
        if (delayNanos > LEAST_SLEEP_NANOS) {
            LockSupport.parkNanos(delayNanos);
        }
        historyWait.movedOn();
    }

    private RunResult runAndClose(Admitted pin) {
        try (pin) {
            return run(pin);
        } catch (OutOfMemoryError | StackOverflowError e) {
            // The loop must hear that the run has ended, or it would take the disk for hung.
            return new RunResult.Failed(source.metrics.failed(e));
        }
    }

    private RunResult run(Admitted pin) {
        if (!costly) {
            source.importsFirst.pay();
        }
        running = true;
        try {
            charged((long) RPC_BODY_WEIGHT * call.body().length());
        } catch (CostlyCallException _) {
            return RunResult.Stopped.COSTLY;
        } catch (RefusalException e) {
            return new RunResult.Failed(e.refused);
        }
        Supplier<RunResult> query = () -> measure(() -> RunResult.of(call, pin, source, new Bodies()));
        return costly ? reads.waiting(this::await, query) : reads.suspending(query);
    }

    private List<Supply> await(Round round) {
        needs += round.needs().size();
        long endNanos = historyWait.deadlineNanos(System.nanoTime(), round.rangeBytes());
        try {
            return round.await(link, call.client(), Math.min(deadlineNanos, endNanos));
        } finally {
            source.waits.ended(call, round, link != null);
        }
    }

    /** A link belongs to the loop, so its rounds are started and cancelled there. */
    private NeedSource fromAnyThread(NeedSource onLoop) {
        return (some, client, dueNanos) -> {
            var result = new CompletableFuture<List<Supply>>();
            boolean taken = Loops.offer(loop, () -> {
                CompletableFuture<List<Supply>> met = onLoop.meet(some, client, dueNanos);
                var _ = met.whenComplete((supplies, failure) -> {
                    var _ = failure == null ? result.complete(supplies) : result.completeExceptionally(failure);
                });
                var _ = result.whenComplete((_, _) -> {
                    if (!met.isDone()) {
                        Loops.offer(loop, () -> met.cancel(false));
                    }
                });
            });
            if (!taken) {
                result.cancel(false);
            }
            return result;
        };
    }
}
