package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.SlowReads;

/**
 * A call that runs off its event loop, with a pin of its snapshot. It starts again on other workers if it turns out to
 * need another machine, or to be costly. The loop keeps its deadlines, so it is refused in time whatever its thread does.
 */
final class OffloadedCall extends ReadMeter {
    /** A call that waited this long for a thread is refused: it pins a snapshot, and viem gives up at 1.1 s. */
    private static final long MAX_QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long LONGEST_COSTLY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A call that is still reading then is told to ask for less, with time left for its reads to end. */
    private static final long LONGEST_READING_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A call that has read and waited less is late because its replica is busy, and a retry may work. */
    private static final int MANY_WAITS = 500;

    /** A cheap call that runs so far past its deadline is not waiting for the processor or the network. */
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long LEAST_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A byte of JSON-RPC asks for about as much work as reading this many. */
    private static final int RPC_BODY_WEIGHT = 4;

    /** Hears, on the loop, that no thread has the call any more. */
    interface Owner {
        void ended(OffloadedCall call, @Nullable Answer answer);
    }

    /** One stay with one set of workers. */
    private record Turn(Workers workers, long queuedNanos, long deadlineNanos, boolean running) {}

    private final SnapshotSource source;
    private final EventLoop loop;
    private final Call call;
    private final Admitted admitted;
    private final Recipient recipient;
    private final Owner owner;

    /** Null if the call may ask other machines. Otherwise this takes it over on the loop once it needs to. */
    private final @Nullable Runnable awaitTurn;

    private final long cheapDeadlineNanos;
    private volatile @Nullable Turn turn;
    private volatile boolean decided;
    private final AtomicLong readBytes = new AtomicLong();
    private final HistoryWait historyWait = new HistoryWait();

    /** It is thrown once, since writing the error is charged too. */
    private final AtomicBoolean outOfTime = new AtomicBoolean();

    private boolean hung;

    OffloadedCall(
            SnapshotSource source,
            EventLoop loop,
            Call call,
            Admitted admitted,
            Recipient recipient,
            long cheapDeadlineNanos,
            @Nullable Runnable awaitTurn,
            Owner owner) {
        this.awaitTurn = awaitTurn;
        this.cheapDeadlineNanos = cheapDeadlineNanos;
        this.source = source;
        this.loop = loop;
        this.call = call;
        this.admitted = admitted;
        this.recipient = recipient;
        this.owner = owner;
    }

    void runOn(Workers workers) {
        long nowNanos = System.nanoTime();
        long deadlineNanos = isCostly(workers)
                ? Math.min(nowNanos + LONGEST_COSTLY_NANOS, call.deadline().costlyNanos())
                : cheapDeadlineNanos;
        if (isCostly(workers)) {
            Loops.offer(loop, recipient::turnedCostly);
        } else if (workers.equals(source.waiters)) {
            Loops.offer(loop, recipient::waitsElsewhere);
        }
        turn = new Turn(workers, nowNanos, deadlineNanos, false);
        if (!workers.offer(
                call.client(), call.body().length(), () -> run(new Turn(workers, nowNanos, deadlineNanos, true)))) {
            refuse(Refusals.OVERLOADED);
        }
    }

    /** Call it on the loop, every tenth of a second or so. */
    void checkDeadlines(long nowNanos) {
        Turn now = Objects.requireNonNull(turn);
        long lateNanos = nowNanos
                - (now.running()
                        ? now.deadlineNanos()
                        : Math.min(now.deadlineNanos(), now.queuedNanos() + MAX_QUEUED_NANOS));
        if (lateNanos > 0 && !decided) {
            decided = true;
            recipient.refused(now.running() ? Refusals.TOO_SLOW : Refusals.OVERLOADED);
        }
        // Its deadline may have passed before it came here.
        boolean stuck = Math.min(lateNanos, nowNanos - now.queuedNanos()) > HUNG_NANOS;
        if (stuck && now.running() && !isCostly(now.workers()) && !hung) {
            hung = true;
            source.hungReads.incrementAndGet();
        }
    }

    @Override
    protected void charged(long bytes) {
        if (decided || !recipient.isWaiting()) {
            throw new CancellationException();
        }
        Turn now = Objects.requireNonNull(turn);
        if (isCostly(now.workers())) {
            historyWait.requireInTime(System.nanoTime());
            boolean isLong = readBytes.addAndGet(bytes) > ChainView.MAX_BYTES_READ || historyWait.count() > MANY_WAITS;
            if (isLong && System.nanoTime() - now.queuedNanos() > LONGEST_READING_NANOS && !outOfTime.getAndSet(true)) {
                throw new OutOfTimeException(null);
            }
            long delayNanos = source.costlyPace.delayNanos(bytes, System.nanoTime());
            // A shorter debt is left for a later read, which saves thousands of sleeps.
            if (delayNanos > LEAST_SLEEP_NANOS) {
                LockSupport.parkNanos(delayNanos);
            }
            historyWait.movedOn(bytes);
        } else if (readBytes.addAndGet(bytes) > CostlyCallException.CHEAP_BYTES) {
            throw new CostlyCallException();
        }
    }

    private void run(Turn running) {
        if (!isCostly(running.workers())) {
            source.importsFirst.pay();
        }
        turn = running;
        readBytes.set(0);
        boolean mayWait = running.workers().equals(source.waiters) || isCostly(running.workers());
        try {
            charged((long) RPC_BODY_WEIGHT * call.body().length());
            CallOutcome outcome = mayWait
                    ? SlowReads.allow(() -> waitDeadlineNanos(running), () -> measure(this::read))
                    : awaitTurn == null ? measure(this::read) : SlowReads.onlyHere(() -> measure(this::read));
            end(outcome.answer(), () -> recipient.answered(outcome.tip(), outcome.answer()));
        } catch (NotCoveredException _) {
            if (awaitTurn == null) {
                runOn(source.waiters);
            } else {
                handBack(awaitTurn);
            }
        } catch (CostlyCallException _) {
            runOn(source.costly);
        } catch (CancellationException _) {
            refuse(Refusals.TOO_SLOW);
        } catch (RuntimeException e) {
            refuse(source.failed(e));
        }
    }

    private long waitDeadlineNanos(Turn running) {
        return isCostly(running.workers())
                ? Math.min(running.deadlineNanos(), historyWait.deadlineNanos(System.nanoTime()))
                : running.deadlineNanos();
    }

    private CallOutcome read() {
        return CallOutcome.of(call, admitted, source, new Bodies());
    }

    private boolean isCostly(Workers workers) {
        return workers.equals(source.costly);
    }

    private void refuse(Refused refused) {
        end(null, () -> recipient.refused(refused));
    }

    private void end(@Nullable Answer answer, Runnable tell) {
        admitted.close();
        Loops.offer(loop, () -> leave(answer, tell));
    }

    private void handBack(Runnable takeOver) {
        boolean taken = Loops.offer(loop, () -> {
            try (admitted) {
                leave(null, takeOver);
            }
        });
        if (!taken) {
            admitted.close();
        }
    }

    private void leave(@Nullable Answer answer, Runnable decide) {
        owner.ended(this, answer);
        if (hung) {
            source.hungReads.decrementAndGet();
        }
        if (!decided) {
            decided = true;
            decide.run();
        }
    }
}
