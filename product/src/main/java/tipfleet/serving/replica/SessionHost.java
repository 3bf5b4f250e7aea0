package tipfleet.serving.replica;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.ServingState;
import tipfleet.protocol.replica.SessionEffects;
import tipfleet.protocol.roster.Roster;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.storage.store.BlockStore;

/** Runs the {@link ReplicaSession} on the control loop, with a clock and a timer. Nothing here may block. */
final class SessionHost {
    private static final Logger LOG = LoggerFactory.getLogger(SessionHost.class);

    /** What the rest of the replica hears, on the control loop. */
    interface Listener {
        void chainChanged(StampedChain copy);

        void sourcesChanged(Sources sources);

        void copiesChanged(boolean mostHaveFiles);

        void rosterChanged(Roster roster);

        /** A poll would now prove a newer tip. */
        void tipChanged();

        /** As in {@link SessionEffects#entriesHeldOf}. */
        long entriesHeldOf(Chain chain);
    }

    private final String id;
    private final EventLoop loop;
    private final Listener listener;

    private final Gate gate;
    private final DirectReads direct;
    private final ReplicaSession session;
    private final DeadlineTimer timer;
    private final CountDownLatch left = new CountDownLatch(1);

    /** @param polls must run on the same loop */
    SessionHost(
            String id,
            ToCoordinator.Hello hello,
            StampedChain stored,
            EventLoop loop,
            TipPolls polls,
            BlockStore store,
            Listener listener) {
        this.id = id;
        this.loop = loop;
        this.listener = listener;
        session = new ReplicaSession(id, hello, new SecureRandom().nextLong(), stored, new Effects());
        timer = new DeadlineTimer(loop, session::nextDeadlineNanos, session::tick);
        direct = new DirectReads(polls, loop, this::decideByPoll);
        gate = new Gate(store, new Gate.Confirmer() {
            @Override
            public void confirm(Consumer<Confirmation> callback) {
                direct.add(callback);
            }

            @Override
            public void confirm(long epoch, Hash block, Consumer<Confirmation> callback) {
                submit(now -> session.confirm(epoch, block, callback, now));
            }
        });
    }

    Gate gate() {
        return gate;
    }

    /** Must be called on the control loop. */
    void receive(Outbox<ToCoordinator> link, ToReplica message) {
        timer.run(now -> session.receive(link, message, now));
    }

    /** Must be called on the control loop. */
    void rosterRelayed(Roster roster) {
        session.rosterRelayed(roster);
    }

    /** Tells the coordinator what is held, and what keeps this replica from holding more. */
    void report(@Nullable Holdings holdings, @Nullable String trouble, NodeReport about) {
        submit(now -> {
            session.troubleChanged(trouble);
            session.reportChanged(about);
            session.holdingsChanged(holdings, now);
        });
    }

    /** Tells the leader, so that the tip need not wait for its silence, and lets go of every snapshot. */
    void leave(Duration patience) throws InterruptedException {

        submit(session::leave);
        if (!left.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
            LOG.info("{}: no leader has heard that this replica is leaving", id);
        }
    }

    private void decideByPoll(PollResult result, Consumer<Confirmation> callback) {
        gate.polled(result);
        timer.run(now -> session.confirm(result, callback, now));
    }

    private void submit(LongConsumer event) {
        loop.execute(Lifecycle.orCrash(() -> timer.run(event)));
    }

    private final class Effects implements SessionEffects {
        @Override
        public void chainChanged(StampedChain copy) {
            gate.chainChanged(copy.chain());
            listener.chainChanged(copy);
        }

        @Override
        public void sourcesChanged(Sources sources) {
            listener.sourcesChanged(sources);
        }

        @Override
        public void copiesChanged(boolean mostHaveFiles) {
            listener.copiesChanged(mostHaveFiles);
        }

        @Override
        public void rosterChanged(Roster roster) {
            listener.rosterChanged(roster);
        }

        @Override
        public void standingChanged(ServingState standing) {
            ServingState before = gate.standing();
            gate.standingChanged(standing);
            Confirmation.Refusal refusal = standing.refusal();
            if (refusal != before.refusal()) {
                LOG.info("{}: {}", id, refusal == null ? "serving" : "refusing queries: " + refusal.code());
            }
            if (standing.servedEpoch() != before.servedEpoch()
                    || refusal != before.refusal()
                    || standing.ledger() != before.ledger()
                    || !Objects.equals(standing.unendedBranch(), before.unendedBranch())) {
                listener.tipChanged();
            }
        }

        @Override
        public void tipWasLost(Tip tip) {
            LOG.error(
                    "{}: the coordinator has recovered without {}, which this replica had heard to be the tip of epoch {}."
                            + " Clients may have seen the tip go back. The block is kept for `tipfleet export`",
                    id,
                    tip.block(),
                    tip.epoch());
        }

        @Override
        public long entriesHeldOf(Chain chain) {
            return listener.entriesHeldOf(chain);
        }

        @Override
        public void left() {
            left.countDown();
        }
    }
}
