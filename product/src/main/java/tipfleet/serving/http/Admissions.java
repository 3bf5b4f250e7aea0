package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.Rounds;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Route;

/** A replica's backend. It takes one event loop's requests through the gate: at once under a lease, or in batches. */
final class Admissions implements Backend {
    private final TipGate gate;
    private final EventLoop loop;
    private final Responder responder;
    private final SnapshotAnswers answers;
    private final Rounds rounds;
    private List<Connection> unasked = new ArrayList<>();

    Admissions(SnapshotSource source, EventLoop loop, Responder responder) {
        this.gate = source.gate();
        this.loop = loop;
        this.responder = responder;
        this.answers = new SnapshotAnswers(source, responder);
        this.rounds = new Rounds(responder.service.limits.queueDelay(), System::nanoTime);
    }

    @Override
    public boolean ready() {
        return gate.ready();
    }

    @Override
    public void respond(Connection connection, Request request, Route.Gated route, ByteBuf out) {
        try (Admitted admitted = gate.tryAdmit()) {
            if (admitted != null) {
                answers.respond(connection, request, route, admitted, out);
            } else {
                connection.suspend(request);
                awaitGate(connection);
            }
        }
    }

    @Override
    public void release() {
        answers.release();
    }

    /** Puts the connection in the next batch, which goes to the gate once this round is over. */
    private void awaitGate(Connection connection) {
        if (unasked.isEmpty()) {
            loop.execute(this::askGate);
        }
        unasked.add(connection);
    }

    /** A decision holds only for requests that arrived before it was asked for (P2), so they are counted here. */
    private void askGate() {
        List<Connection> batch = unasked;
        unasked = new ArrayList<>();
        int[] counts = batch.stream().mapToInt(Connection::queued).toArray();
        long askedNanos = System.nanoTime();
        gate.admit(admission -> {
            if (!Loops.offer(loop, () -> apply(admission, batch, counts, askedNanos))) {
                unpin(admission);
            }
        });
    }

    private void apply(Admission admission, List<Connection> batch, int[] counts, long askedNanos) {
        try {
            responder.service.metrics.waitedForGate(Arrays.stream(counts).sum(), System.nanoTime() - askedNanos);
            Answerer decided = switch (admission) {
                case Refused refused -> responder.refusing(refused);
                case Admitted admitted ->
                    (connection, request, route, out) -> answers.respond(connection, request, route, admitted, out);
            };
            for (int turn = 0; turn < counts.length; turn++) {
                batch.get(turn)
                        .resume(rounds.refusesNext() ? responder.refusing(Refusals.OVERLOADED) : decided, counts[turn]);
            }
            rounds.end();
        } finally {
            unpin(admission);
        }
    }

    private static void unpin(Admission admission) {
        if (admission instanceof Admitted admitted) {
            admitted.close();
        }
    }
}
