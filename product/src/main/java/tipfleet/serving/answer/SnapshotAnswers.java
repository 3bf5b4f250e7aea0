package tipfleet.serving.answer;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Tip;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.AnswerCache;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.storage.history.NotCoveredException;

/**
 * Answers one event loop's admitted calls from their snapshot. Nothing tells what a query will cost, so each is tried on
 * the loop. One that would have to wait, or that reads too much, is given up there and run again as an {@link
 * OffloadedCall}.
 */
final class SnapshotAnswers {
    private static final long SWEEP_MILLIS = 100;

    /** About fifteen JSON-RPC calls. A trip to another thread and back costs as much as five. */
    private static final int SHORT_BODY_BYTES = 2 << 10;

    private final SnapshotSource source;
    private final EventLoop loop;
    private final Bodies bodies = new Bodies();
    private final AnswerCache<Tip> cache = new AnswerCache<>();
    private final LoopMeter meter = new LoopMeter();
    private final Set<OffloadedCall> offloaded = new LinkedHashSet<>();
    private boolean sweepScheduled;

    SnapshotAnswers(SnapshotSource source, EventLoop loop) {
        this.source = source;
        this.loop = loop;
    }

    /** The gate must have decided after the call had arrived. The caller keeps its pin. */
    void answer(Call call, Admitted admitted, Recipient recipient) {
        Answer answer = isWorthCaching(call.route()) ? cache.get(admitted.tip(), (Route.Query) call.route()) : null;
        if (answer != null) {
            deliver(recipient, TipName.of(admitted.tip()), answer);
        } else if (call.body().length() > SHORT_BODY_BYTES
                || (source.disk.isCold() && !(call.route() instanceof Route.TipHeader))) {
            offload(source.readers, call, admitted, recipient);
        } else {
            tryOnLoop(call, admitted, recipient, null);
        }
    }

    /** Frees the cache. Nothing may be answered afterwards. */
    void release() {
        cache.release();
    }

    /**
     * A query that asks owners is tried here once more when they answer. If it then needs a thread, its deadline counts from {@code askedNanos}, when it asked them.
     */
    private void tryOnLoop(Call call, Admitted admitted, Recipient recipient, @Nullable Long askedNanos) {
        CallOutcome outcome;
        try {
            meter.readBytes = 0;
            outcome = source.disk.watch(() -> meter.measure(() -> CallOutcome.of(call, admitted, source, bodies)));
        } catch (NotCoveredException e) {
            CompletableFuture<?> arrival = e.arrival();
            if (arrival != null && askedNanos == null && admitted.snapshot().tryRetain()) {
                retryAfter(arrival, call, admitted, recipient);
            } else {
                offload(source.waiters, call, admitted, recipient, askedNanos == null ? System.nanoTime() : askedNanos);
            }
            return;
        } catch (CostlyCallException _) {
            offload(source.costly, call, admitted, recipient);
            return;
        } catch (RuntimeException e) {
            recipient.refused(source.failed(e));
            return;
        }
        source.costlyPace.answeredCheapCall();
        remember(call, admitted, outcome.answer());
        deliver(recipient, outcome.tip(), outcome.answer());
    }

    /** Takes over a pin. */
    private void retryAfter(CompletableFuture<?> arrival, Call call, Admitted admitted, Recipient recipient) {
        long askedNanos = System.nanoTime();
        var _ = arrival.whenComplete((_, failure) -> {
            boolean taken = Loops.offer(loop, () -> {
                try (admitted) {
                    if (failure != null) {
                        recipient.refused(Refusals.NO_HISTORY);
                    } else if (recipient.isWaiting()) {
                        tryOnLoop(call, admitted, recipient, askedNanos);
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
            cache.offer(admitted.tip(), (Route.Query) call.route(), answer);
        }
    }

    /** Only history pages cost enough more to make than to copy. */
    private static boolean isWorthCaching(Route route) {
        return route instanceof Route.History;
    }

    private void offload(Workers workers, Call call, Admitted admitted, Recipient recipient) {
        offload(workers, call, admitted, recipient, System.nanoTime());
    }

    private void offload(Workers workers, Call call, Admitted admitted, Recipient recipient, long startNanos) {
        if (!admitted.snapshot().tryRetain()) {
            throw new IllegalStateException("the gate admitted " + admitted.tip() + " without a pin");
        }
        OffloadedCall job = new OffloadedCall(source, loop, call, admitted, recipient, startNanos, (ended, answer) -> {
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
