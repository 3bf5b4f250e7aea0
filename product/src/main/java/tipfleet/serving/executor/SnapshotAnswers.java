package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.HistoryLimit;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.AnswerCache;
import tipfleet.serving.api.AnswerKey;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.serving.query.AccountsRead;
import tipfleet.serving.query.HistoryRead;
import tipfleet.serving.query.Read;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.SlowReads;
import tipfleet.storage.store.Snapshot;

/**
 * Answers one event loop's admitted calls from their snapshot. Nothing tells what a query will cost, so each is tried on
 * the loop. One that would have to wait, or that reads too much, is given up there and run again as an {@link
 * OffloadedCall}.
 */
final class SnapshotAnswers {
    private static final long SWEEP_MILLIS = 100;

    /** A query that asks owners is tried again on the loop when they answer. One that asks more often gets a thread. */
    private static final int MOST_ARRIVALS = 1;

    /** About thirty JSON-RPC calls. A trip to another thread and back costs as much as five. */
    private static final int SHORT_BODY_BYTES = 4 << 10;

    /** However far off its deadline is. The poll, the owners and the workers share it, and a refusal still has time to travel (P3). */
    private static final long LONGEST_CHEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1250);

    private final SnapshotSource source;
    private final EventLoop loop;
    private final Bodies bodies = new Bodies();
    private final AnswerCache<Admitted> cache;
    private final Prefetcher ahead = new Prefetcher();
    private final PageCache pageCache = new PageCache();
    private final LoopMeter meter = new LoopMeter();
    private final Set<OffloadedCall> offloaded = new LinkedHashSet<>();
    private final HistoryQueue oldHistory;
    private boolean sweepScheduled;

    SnapshotAnswers(SnapshotSource source, EventLoop loop, HistoryLimit limit) {
        this.source = source;
        this.loop = loop;
        cache = new AnswerCache<>(source.cores);
        oldHistory = new HistoryQueue(loop, limit);
    }

    /** The gate must have decided after the call had arrived. The caller keeps its pin. */
    void answer(Call call, Admitted admitted, Recipient recipient) {
        long deadlineNanos =
                Math.min(call.deadline().cheapNanos(), call.deadline().arrivedNanos() + LONGEST_CHEAP_NANOS);
        Answer answer =
                isWorthCaching(call.route()) ? cache.get(admitted, AnswerKey.of((Route.Query<?>) call.route())) : null;
        if (answer != null) {
            deliver(recipient, TipName.of(admitted.tip()), answer);
        } else if (call.body().length() > SHORT_BODY_BYTES) {
            offload(source.readers, call, admitted, recipient, deadlineNanos);
        } else {
            tryOnLoop(call, admitted, recipient, deadlineNanos, MOST_ARRIVALS);
        }
    }

    /** Makes these calls cheaper to answer, if that comes next. A single look-up has nothing to overlap with. */
    void prefetch(List<Call> calls, Admitted admitted) {
        if (calls.size() > 1 || calls.getFirst().route().read() instanceof AccountsRead) {
            ahead.run(() -> calls.forEach(call -> prefetch(call.route().read(), admitted.snapshot())));
        }
    }

    private void prefetch(@Nullable Read<?> read, Snapshot snapshot) {
        if (read != null) {
            read.prefetch(snapshot, ahead);
        }
    }

    /** Frees the cache. Nothing may be answered afterwards. */
    void release() {
        cache.release();
        oldHistory.release();
    }

    private void tryOnLoop(Call call, Admitted admitted, Recipient recipient, long deadlineNanos, int arrivalsLeft) {
        CallOutcome outcome;
        try {
            meter.readBytes = 0;
            outcome = oldHistory.admits(call, recipient)
                    ? read(call, admitted)
                    : SlowReads.onlyHere(() -> read(call, admitted));
        } catch (NotCoveredException e) {
            CompletableFuture<?> arrival = e.arrival();
            if (!oldHistory.admits(call, recipient)) {
                awaitTurn(call, admitted, recipient, deadlineNanos);
            } else if (arrival != null && arrivalsLeft > 0) {
                retryAfter(
                        arrival,
                        call,
                        pinned(admitted),
                        oldHistory.counted(call, recipient),
                        deadlineNanos,
                        arrivalsLeft - 1);
            } else {
                offload(source.waiters, call, admitted, recipient, deadlineNanos);
            }
            return;
        } catch (ColdReadException _) {
            source.metrics.coldCalls.inc();
            offload(source.diskReaders, call, admitted, recipient, deadlineNanos);
            return;
        } catch (CostlyCallException _) {
            offload(source.costly, call, admitted, recipient, deadlineNanos);
            return;
        } catch (RuntimeException e) {
            recipient.refused(source.failed(e));
            return;
        }
        source.costlyPace.answeredCheapCall();
        remember(call, admitted, outcome.answer());
        deliver(recipient, outcome.tip(), outcome.answer());
    }

    private CallOutcome read(Call call, Admitted admitted) {
        return pageCache.only(() -> meter.measure(() -> CallOutcome.of(call, admitted, source, bodies)));
    }

    private static Admitted pinned(Admitted admitted) {
        if (!admitted.snapshot().tryRetain()) {
            throw new IllegalStateException("the gate admitted " + admitted.tip() + " without a pin");
        }
        return admitted;
    }

    private void awaitTurn(Call call, Admitted admitted, Recipient recipient, long deadlineNanos) {
        oldHistory.add(
                call,
                pinned(admitted),
                recipient,
                deadlineNanos,
                counted -> tryOnLoop(call, admitted, counted, deadlineNanos, MOST_ARRIVALS));
    }

    /** Takes over a pin. */
    private void retryAfter(
            CompletableFuture<?> arrival,
            Call call,
            Admitted admitted,
            Recipient recipient,
            long deadlineNanos,
            int arrivalsLeft) {
        recipient.waitsElsewhere();
        Future<?> timeout = loop.schedule(
                () -> recipient.refused(Refusals.NO_HISTORY), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        var _ = arrival.whenComplete((_, failure) -> {
            boolean taken = Loops.offer(loop, () -> {
                try (admitted) {
                    if (!timeout.cancel(false)) {
                        return;
                    }
                    if (failure != null || !recipient.isWaiting()) {
                        recipient.refused(Refusals.NO_HISTORY);
                    } else {
                        tryOnLoop(call, admitted, recipient, deadlineNanos, arrivalsLeft);
                    }
                }
            });
            if (!taken) {
                admitted.close();
            }
        });
    }

    private static void deliver(Recipient recipient, @Nullable TipName tip, Answer borrowed) {
        boolean large = borrowed.body().remaining() > Recipient.PIECE_BYTES;
        recipient.answered(tip, large ? borrowed.copy() : borrowed);
    }

    private void remember(Call call, Admitted admitted, Answer answer) {
        if (isWorthCaching(call.route())) {
            cache.offer(admitted, AnswerKey.of((Route.Query<?>) call.route()), answer);
        }
    }

    /** Only history pages cost enough more to make than to copy. */
    private static boolean isWorthCaching(Route route) {
        return route instanceof Route.Query<?> query && query.read() instanceof HistoryRead;
    }

    private void offload(Workers workers, Call call, Admitted admitted, Recipient recipient, long deadlineNanos) {
        boolean mayAsk = oldHistory.admits(call, recipient);
        Runnable awaitTurn = mayAsk ? null : () -> awaitTurn(call, admitted, recipient, deadlineNanos);
        OffloadedCall job = new OffloadedCall(
                source,
                loop,
                call,
                pinned(admitted),
                mayAsk ? oldHistory.counted(call, recipient) : recipient,
                deadlineNanos,
                awaitTurn,
                (ended, answer) -> {
                    offloaded.remove(ended);
                    if (answer != null) {
                        remember(call, admitted, answer);
                    }
                });
        offloaded.add(job);
        job.runOn(workers);
        scheduleSweep();
    }

    private void scheduleSweep() {
        if (!sweepScheduled && !offloaded.isEmpty()) {
            sweepScheduled = true;
            loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweep() {
        long nowNanos = System.nanoTime();
        List.copyOf(offloaded).forEach(job -> job.checkDeadlines(nowNanos));
        sweepScheduled = false;
        scheduleSweep();
    }

    private static final class LoopMeter extends ReadMeter {
        long readBytes;

        @Override
        protected void charged(long bytes) {
            readBytes += bytes;
            if (readBytes > CostlyCallException.CHEAP_BYTES) {
                throw new CostlyCallException();
            }
        }
    }
}
