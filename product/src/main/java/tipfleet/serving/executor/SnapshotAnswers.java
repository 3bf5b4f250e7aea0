package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.Headroom;
import tipfleet.runtime.os.PageCache;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.DiskWaits;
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
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.store.Snapshot;

/**
 * Answers one event loop's admitted calls from their snapshot. Nothing tells what a query will cost or lack, so each is run on the loop.
 * One that stops there goes on as an {@link OpenCall}.
 */
final class SnapshotAnswers {
    private static final long SWEEP_MILLIS = 100;

    /** About thirty JSON-RPC calls. A trip to another thread and back costs as much as five. */
    private static final int SHORT_BODY_BYTES = 4 << 10;

    /** However far off its deadline is. The poll, the rounds and the workers share it, and a refusal still has time to travel (P3). */
    private static final long LONGEST_CHEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1250);

    final SnapshotSource source;
    final EventLoop loop;
    final DiskWaits disk;
    final OwnRounds ownRounds = new OwnRounds(Headroom::isBusyNow, System.nanoTime());
    private final Bodies bodies = new Bodies();
    private final AnswerCache<Admitted> cache;
    private final Prefetcher ahead = new Prefetcher();
    private final LoopMeter meter = new LoopMeter();
    private final ScopedValue.Carrier onLoop = meter.within(new PageCache().scope());
    private final Set<OpenCall> open = new LinkedHashSet<>();
    private boolean sweepScheduled;

    /** Whether a call is being run or delivered. Another must then wait, since it would overwrite the first one's body. */
    private boolean busy;

    SnapshotAnswers(SnapshotSource source, EventLoop loop) {
        this.source = source;
        this.loop = loop;
        cache = new AnswerCache<>(source.cores);
        disk = new DiskWaits(loop);
    }

    /** The gate must have decided after the call had arrived. The caller keeps its pin. */
    void answer(Call call, Admitted admitted, Recipient recipient) {
        Answer cached =
                isWorthCaching(call.route()) ? cache.get(admitted, AnswerKey.of((Route.Query<?>) call.route())) : null;
        if (cached != null) {
            lend(recipient, TipName.of(admitted), cached);
            return;
        }
        QueryReads reads = new QueryReads();
        boolean wasBusy = busy;
        busy = true;
        try {
            switch (hasLongBody(call) ? null : runOnLoop(call, admitted, reads)) {
                case null -> open(call, admitted, recipient, reads).resume();
                case RunResult.Answered answered -> deliver(call, admitted, recipient, answered, true);
                case RunResult.Failed failed -> recipient.refused(failed.refused());
                case RunResult.Stopped stopped ->
                    open(call, admitted, recipient, reads).awaitWhatItLacks(stopped);
            }
        } finally {
            busy = wasBusy;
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
        List.copyOf(open).forEach(OpenCall::end);
        cache.release();
    }

    static boolean hasLongBody(Call call) {
        return call.body().length() > SHORT_BODY_BYTES;
    }

    /** The answer's body is valid until the next run. */
    RunResult runOnLoop(Call call, Admitted admitted, QueryReads reads) {
        meter.readBytes = 0;
        RunResult result = reads.suspending(onLoop, () -> RunResult.of(call, admitted, source, bodies));
        if (result instanceof RunResult.Answered) {
            source.costlyPace.answeredCheapCall();
        }
        return result;
    }

    /** @param borrowed whether the body is the loop's, which the next run reuses */
    void deliver(Call call, Admitted admitted, Recipient recipient, RunResult.Answered answered, boolean borrowed) {
        // An error that depends on time names no block, and the cache would give it the tip's name (P1).
        if (answered.tip() != null && isWorthCaching(call.route())) {
            cache.offer(admitted, AnswerKey.of((Route.Query<?>) call.route()), answered.answer());
        }
        if (borrowed) {
            lend(recipient, answered.tip(), answered.answer());
        } else {
            recipient.answered(answered.tip(), answered.answer());
        }
    }

    /** Goes on with an open call on the loop: at once if it can, so that the answer leaves with the frames that caused it. Any thread may call it. */
    void whenFree(Runnable step) {
        if (!loop.inEventLoop() || busy) {
            Loops.offer(loop, () -> whenFree(step));
            return;
        }
        busy = true;
        try {
            step.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            // The other calls must still go on. This one is refused at its deadline.
            var _ = source.metrics.failed(e);
        } finally {
            busy = false;
        }
    }

    void forget(OpenCall call) {
        open.remove(call);
    }

    private OpenCall open(Call call, Admitted admitted, Recipient recipient, QueryReads reads) {
        long deadlineNanos =
                Math.min(call.deadline().cheapNanos(), call.deadline().arrivedNanos() + LONGEST_CHEAP_NANOS);
        OpenCall opened = new OpenCall(this, call, admitted, recipient, reads, deadlineNanos);
        open.add(opened);
        scheduleSweep();
        return opened;
    }

    private static void lend(Recipient recipient, @Nullable TipName tip, Answer borrowed) {
        boolean large = borrowed.body().remaining() > Recipient.PIECE_BYTES;
        recipient.answered(tip, large ? borrowed.copy() : borrowed);
    }

    /** Only history pages cost enough more to make than to copy. */
    private static boolean isWorthCaching(Route route) {
        return route instanceof Route.Query<?> query && query.read() instanceof HistoryRead;
    }

    private void scheduleSweep() {
        if (!sweepScheduled && !open.isEmpty()) {
            sweepScheduled = true;
            loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweep() {
        long nowNanos = System.nanoTime();
        List.copyOf(open).forEach(call -> call.checkDeadline(nowNanos));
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
