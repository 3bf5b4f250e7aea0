package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;

/** The backend of a loop that serves a gateway's clients. It hands their calls to the {@link Hub}, and the outcomes back. No body is copied. */
final class HubBackend implements Backend {
    private final Hub hub;
    private final Forwarder forwarder;
    private final boolean serveLost;
    private final Executor toHub;
    private final Executor fromHub;

    /** Set before each answer is given, since its recipient may ask which generation proved it. */
    private long generation;

    HubBackend(EventLoop loop, Hub hub, boolean serveLost) {
        this.hub = hub;
        this.serveLost = serveLost;
        forwarder = hub.forwarder;
        toHub = HandOff.between(loop, hub.loop());
        fromHub = HandOff.between(hub.loop(), loop);
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        toHub.execute(new Asked(call, recipient));
    }

    @Override
    public boolean ready() {
        return hub.isReady();
    }

    @Override
    public long generation() {
        return generation;
    }

    @Override
    public LedgerStatus ledger() {
        return forwarder.pool.summary().ledger();
    }

    @Override
    public Refused lostRefusal() {
        return forwarder.pool.summary().lostRefusal();
    }

    @Override
    public boolean servesLost() {
        return serveLost;
    }

    /** A call on its way to the hub, where it takes the outcome. It and {@link Answered} are classes because a gateway's JVM makes lambdas slowly. */
    private final class Asked implements Runnable, Recipient {
        private final Call call;
        private final Recipient client;

        Asked(Call call, Recipient client) {
            this.call = call;
            this.client = client;
        }

        @Override
        public void run() {
            forwarder.answer(call, this);
        }

        @Override
        public boolean isWaiting() {
            return client.isWaiting();
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            fromHub.execute(new Answered(HubBackend.this, client, forwarder.proofs.generation(), tip, answer));
        }

        @Override
        public void refused(Refused refused) {
            fromHub.execute(() -> client.refused(refused));
        }
    }

    private record Answered(
            HubBackend backend,
            Recipient client,
            long generation,
            @Nullable TipName tip,
            Answer answer) implements Runnable {
        @Override
        public void run() {
            backend.generation = generation;
            client.answered(tip, answer);
        }
    }
}
