package tipfleet.serving.answer;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.Rounds;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;

/** A replica's backend. It takes one event loop's calls through the gate, and then has them answered. */
public final class SnapshotBackend implements Backend {
    private record Waiting(Call call, Recipient recipient) {}

    private final SnapshotSource source;
    private final TipGate gate;
    private final EventLoop loop;
    private final SnapshotAnswers answers;
    private final Rounds rounds;
    private List<Waiting> unasked = new ArrayList<>();

    SnapshotBackend(SnapshotSource source, EventLoop loop, Duration queueDelay) {
        this.source = source;
        this.gate = source.gate;
        this.loop = loop;
        this.answers = new SnapshotAnswers(source, loop);
        this.rounds = new Rounds(queueDelay, System::nanoTime);
    }

    @Override
    public boolean ledgerLost() {
        return source.gate.ledgerLost();
    }

    @Override
    public boolean ready() {
        return gate.ready() && !source.isHung();
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        if (unasked.isEmpty()) {
            loop.execute(this::askGate);
        }
        unasked.add(new Waiting(call, recipient));
    }

    /** Answers from the block that a gateway has named. That is no proof of the tip, so only a gateway may call it. */
    public void answerAt(long epoch, Hash block, Call call, Recipient recipient) {
        try (Admitted admitted = gate.tryAdmit(epoch, block)) {
            if (admitted != null) {
                answers.answer(call, admitted, recipient, System.nanoTime());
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
            if (!Loops.offer(loop, () -> apply(admission, batch, askedNanos))) {
                unpin(admission);
            }
        };
    }

    private void apply(Admission admission, List<Waiting> batch, long askedNanos) {
        try {
            source.metrics.waitedForGate(batch.size(), System.nanoTime() - askedNanos);
            for (int i = 0; i < batch.size(); i++) {
                if (i % PREFETCHED_CALLS == 0 && admission instanceof Admitted admitted) {
                    answers.prefetch(callsFrom(batch, i), admitted);
                }
                Waiting waiting = batch.get(i);
                Admission decision = rounds.refusesNext() ? Refusals.OVERLOADED : admission;
                if (decision instanceof Refused refused) {
                    waiting.recipient().refused(refused);
                } else if (waiting.recipient().isWaiting()) {
                    answers.answer(waiting.call(), (Admitted) decision, waiting.recipient(), askedNanos);
                }
            }
            rounds.end();
        } finally {
            unpin(admission);
        }
    }

    private static List<Call> callsFrom(List<Waiting> batch, int first) {
        List<Call> calls = new ArrayList<>();
        for (int i = first; i < batch.size() && calls.size() < PREFETCHED_CALLS; i++) {
            calls.add(batch.get(i).call());
        }
        return calls;
    }

    private static void unpin(Admission admission) {
        if (admission instanceof Admitted admitted) {
            admitted.close();
        }
    }
}
