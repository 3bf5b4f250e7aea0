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

/** The backend of a loop that serves a gateway's clients. It hands their calls to a {@link Hub}, and the outcomes back. No body is copied. */
final class HubBackend implements Backend {
    private final EventLoop loop;
    private final int index;
    private final Hubs hubs;
    private final boolean serveLost;
    private Way way;

    /** Set before each answer is given, since its recipient may ask which generation proved it. */
    private long generation;

    /** To one hub and back. A call's outcome returns by the way that it went. */
    private record Way(Hub hub, Executor there, Executor back) {
        Way(EventLoop loop, Hub hub) {
            this(hub, HandOff.between(loop, hub.loop()), HandOff.between(hub.loop(), loop));
        }
    }

    HubBackend(EventLoop loop, Hubs hubs, boolean serveLost) {
        this.loop = loop;
        this.hubs = hubs;
        this.serveLost = serveLost;
        index = hubs.indexOf(loop);
        way = new Way(loop, hubs.first);
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        Hub hub = hubs.forLoop(index);
        if (!hub.equals(way.hub())) {
            way = new Way(loop, hub);
        }
        way.there().execute(new Asked(way, call, recipient));
    }

    @Override
    public boolean ready() {
        return hubs.isReady();
    }

    @Override
    public long generation() {
        return generation;
    }

    @Override
    public LedgerStatus ledger() {
        return hubs.forLoop(index).forwarder.pool.summary().ledger();
    }

    @Override
    public Refused lostRefusal() {
        return hubs.forLoop(index).forwarder.pool.summary().lostRefusal();
    }

    @Override
    public boolean servesLost() {
        return serveLost;
    }

    /** A call on its way to the hub, where it takes the outcome. */
    private final class Asked implements Runnable, Recipient {
        private final Forwarder forwarder;
        private final Executor fromHub;
        private final Call call;
        private final Recipient client;

        Asked(Way taken, Call call, Recipient client) {
            forwarder = taken.hub().forwarder;
            fromHub = taken.back();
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
            long provedBy = forwarder.proofs.generation();
            fromHub.execute(() -> {
                generation = provedBy;
                client.answered(tip, answer);
            });
        }

        @Override
        public void refused(Refused refused) {
            fromHub.execute(() -> client.refused(refused));
        }
    }
}
