package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.CallQueue;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.query.CostClass;

/** A replica's backend. It takes one event loop's calls through the gate, and then has them answered. */
public final class SnapshotBackend implements Backend {
    private static final int STEPS_PER_PAYMENT = 32;

    private final SnapshotSource source;
    private final TipGate gate;
    private final EventLoop loop;
    private final SnapshotAnswers answers;
    private final CallQueue<Waiting> queue;

    /** The calls that have left the queue together, to be prefetched. */
    private final Deque<Waiting> starting = new ArrayDeque<>();

    private boolean answering;
    private int unpaidSteps;
    private List<Waiting> unasked = new ArrayList<>();

    SnapshotBackend(SnapshotSource source, EventLoop loop, Duration queueDelay) {
        this.source = source;
        this.gate = source.gate;
        this.loop = loop;
        this.answers = new SnapshotAnswers(source, loop);
        // Here an early refusal would take its time from the answers.
        this.queue = new CallQueue<>(queueDelay.toNanos(), 0);
    }

    @Override
    public long generation() {
        return gate.generation();
    }

    @Override
    public LedgerStatus ledger() {
        return gate.ledger();
    }

    @Override
    public Refused lostRefusal() {
        return gate.lostRefusal();
    }

    @Override
    public boolean servesLost() {
        return source.serveLost;
    }

    @Override
    public int level() {
        return gate.level();
    }

    @Override
    public boolean ready() {
        return gate.ready() && !source.isHung();
    }

    @Override
    public boolean lacksShare() {
        return gate.lacksShare();
    }

    @Override
    public void refusedUnread() {
        source.importsFirst.overloaded(System.nanoTime());
        giveWayToImports(true);
    }

    /** An idle replica does not poll, and its lease says only that it reaches the leader. So the check proves the tip. */
    @Override
    public void checkReady(Consumer<Boolean> callback) {
        if (!ready()) {
            callback.accept(false);
            return;
        }
        gate.admit(admission -> {
            unpin(admission);
            Loops.offer(loop, () -> callback.accept(admission instanceof Admitted));
        });
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        giveWayToImports(true);
        if (unasked.isEmpty()) {
            loop.execute(this::askGate);
        }
        Waiting waiting = new Waiting(call, recipient);
        unasked.add(waiting);
        long nowNanos = System.nanoTime();
        long leftNanos = call.deadline().proofDueNanos(nowNanos) - nowNanos;
        // The gate decides within about a second, so only a call whose request has waited already needs a timer.
        if (leftNanos < CallDeadline.PATIENCE_NANOS && !loop.isShuttingDown()) {
            loop.schedule(() -> waiting.refuseIfUndecided(Refusals.TOO_SLOW), leftNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Answers from the block that a gateway has named. That is no proof of the tip, so only a gateway may call it. */
    public void answerAt(long epoch, Hash block, Call call, Recipient recipient) {
        giveWayToImports(false);
        try (Admitted admitted = gate.tryAdmit(epoch, block)) {
            if (admitted != null) {
                answers.answer(call, admitted, recipient);
            } else {
                gate.admit(epoch, block, decisionFor(List.of(new Waiting(call, recipient))));
            }
        }
    }

    @Override
    public void prefetch(long epoch, Hash block, List<Call> calls) {
        try (Admitted admitted = gate.tryAdmit(epoch, block)) {
            if (admitted != null) {
                answers.prefetch(calls, admitted);
            }
        }
    }

    @Override
    public void release() {
        while (!queue.isEmpty()) {
            starting.add(queue.next());
        }
        starting.forEach(Waiting::unpin);
        starting.clear();
        answers.release();
    }

    /** Runs once the loop has read every socket. A decision holds only for calls that came before it was asked for. */
    private void askGate() {
        List<Waiting> batch = unasked;
        unasked = new ArrayList<>();
        gate.admit(decisionFor(batch));
    }

    private Consumer<Admission> decisionFor(List<Waiting> batch) {
        long askedNanos = System.nanoTime();
        return admission -> {
            if (!Loops.offer(loop, () -> decided(admission, batch, askedNanos))) {
                unpin(admission);
            }
        };
    }

    private void decided(Admission admission, List<Waiting> calls, long askedNanos) {
        long nowNanos = System.nanoTime();
        source.metrics.waitedForGate(calls.size(), nowNanos - askedNanos);
        switch (admission) {
            case Refused refused -> calls.forEach(waiting -> waiting.refuseIfUndecided(refused));
            case Admitted admitted -> {
                var pin = new SharedPin(admitted, calls.size());
                for (Waiting waiting : calls) {
                    waiting.pin = pin;
                    if (waiting.refused) {
                        waiting.unpin();
                    } else {
                        queue.add(waiting, nowNanos);
                    }
                }
                if (!answering) {
                    answerForASlice();
                }
            }
        }
    }

    private void answerForASlice() {
        answering = true;
        long beganNanos = System.nanoTime();
        queue.expire(beganNanos);
        if (queue.isOverloaded()) {
            source.importsFirst.overloaded(beganNanos);
        }
        for (int answered = 0; !starting.isEmpty() || !queue.isEmpty(); answered++) {
            if (Loops.isSliceOver(beganNanos, answered)) {
                Loops.afterNextPoll(loop, this::answerForASlice);
                return;
            }
            giveWayToImports(true);
            answerNext(beganNanos);
        }
        answering = false;
    }

    private void answerNext(long nowNanos) {
        List<Call> unfetched = starting.isEmpty() ? takeFromQueue() : List.of();
        Waiting next = starting.remove();
        try {
            if (!unfetched.isEmpty() && gate.closedFor() == null) {
                answers.prefetch(unfetched, next.admitted());
            }
            if (queue.isTooLate(next, nowNanos)) {
                next.recipient.refused(Refusals.OVERLOADED);
            } else if (next.recipient.isWaiting()) {
                answers.answer(next.call, next.admitted(), next.recipient);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            // The calls behind it must still have their turns.
            next.recipient.refused(source.metrics.failed(e));
        }
        next.unpin();
    }

    private List<Call> takeFromQueue() {
        List<Call> calls = new ArrayList<>();
        while (!queue.isEmpty() && calls.size() < PREFETCHED_CALLS) {
            starting.add(queue.next());
            calls.add(starting.getLast().call);
        }
        return calls;
    }

    /** A saturated loop's round lasts a tenth of a second or more. Paying only between rounds would use up half of the leader's grace. */
    private void giveWayToImports(boolean direct) {
        if (++unpaidSteps == STEPS_PER_PAYMENT) {
            unpaidSteps = 0;
            source.importsFirst.sampled(direct);
            source.importsFirst.pay();
        }
    }

    private static void unpin(Admission admission) {
        if (admission instanceof Admitted admitted) {
            admitted.close();
        }
    }

    /** The pin of the calls that the gate decided together. The last of them releases it. */
    private static final class SharedPin {
        final Admitted admitted;
        int holders;

        SharedPin(Admitted admitted, int holders) {
            this.admitted = admitted;
            this.holders = holders;
        }
    }

    private static final class Waiting implements CallQueue.Entry {
        final Call call;
        final Recipient recipient;

        /** Null until the gate has decided. */
        @Nullable
        SharedPin pin;

        /** Before the gate had admitted it. */
        boolean refused;

        Waiting(Call call, Recipient recipient) {
            this.call = call;
            this.recipient = recipient;
        }

        void refuseIfUndecided(Refused why) {
            if (pin == null && !refused) {
                refused = true;
                recipient.refused(why);
            }
        }

        Admitted admitted() {
            return Objects.requireNonNull(pin).admitted;
        }

        void unpin() {
            if (--Objects.requireNonNull(pin).holders == 0) {
                admitted().close();
            }
        }

        @Override
        public CostClass cost() {
            return call.cost();
        }

        @Override
        public InetAddress client() {
            return call.client();
        }

        @Override
        public long latestStartNanos() {
            return call.deadline().arrivedNanos() + CallDeadline.PATIENCE_NANOS;
        }

        @Override
        public void expired() {
            unpin();
            recipient.refused(Refusals.OVERLOADED);
        }
    }
}
