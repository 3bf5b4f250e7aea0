package tipfleet.serving.replica;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReadPermit;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.SessionEffects;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.storage.store.BlockStore;

/** Runs the {@link ReplicaSession} on the control loop, with a clock and a timer. Nothing here may block. */
final class SessionHost {
    private static final Logger LOG = LoggerFactory.getLogger(SessionHost.class);

    /** What the rest of the replica hears, on the control loop. */
    interface Listener {
        void chainChanged(Chain chain);

        void sourcesChanged(Sources sources);

        /** A new tip may be admitted now, or is about to be. */
        void tipChanged();

        void remember(Chain chain);
    }

    private final String id;
    private final EventLoop loop;
    private final Listener listener;
    private final BlockStore store;
    private final Gate gate;
    private final ReplicaSession session;
    private final DeadlineTimer timer;
    private final CountDownLatch left = new CountDownLatch(1);
    private long highestEpoch;
    private long chainEpoch;
    private long permitEpoch;

    SessionHost(Peer self, ReadMode mode, Chain newestHeard, EventLoop loop, BlockStore store, Listener listener) {
        this.id = self.id();
        this.highestEpoch = newestHeard.epoch();
        this.loop = loop;
        this.listener = listener;
        this.store = store;
        session = new ReplicaSession(self, new SecureRandom().nextLong(), mode, newestHeard, new Effects());
        timer = new DeadlineTimer(loop, session::nextDeadlineNanos, session::tick);
        gate = new Gate(store, callback -> submit(now -> session.confirm(callback, now)));
    }

    Gate gate() {
        return gate;
    }

    /** Must be called on the control loop. */
    void receive(Outbox<ToCoordinator> link, ToReplica message) {
        timer.run(now -> session.receive(link, message, now));
    }

    /** Tells the coordinator what is held, and what keeps this replica from holding more. */
    void report(@Nullable Holdings holdings, @Nullable String trouble) {
        submit(now -> {
            if (holdings == null) {
                gate.releaseLatest();
            }
            session.troubleChanged(trouble);
            session.holdingsChanged(holdings, now);
        });
    }

    void chainStored(Chain stored) {
        submit(now -> session.chainStored(stored, now));
    }

    /** Returns the lease, so that the tip need not wait for it to run out, and lets go of every snapshot. */
    void leave(Duration patience) throws InterruptedException {
        submit(now -> {
            session.leave(now);
            gate.releaseLatest();
        });
        if (!left.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
            LOG.info("{}: no leader took the lease back; it will run out", id);
        }
    }

    private void submit(LongConsumer event) {
        loop.execute(Lifecycle.orCrash(() -> timer.run(event)));
    }

    private final class Effects implements SessionEffects {
        @Override
        public void chainChanged(Chain chain) {
            if (chain.epoch() != chainEpoch) {
                chainEpoch = chain.epoch();
                gate.epochCommitted(chainEpoch);
                listener.tipChanged();
            }
            listener.chainChanged(chain);
        }

        @Override
        public void sourcesChanged(Sources sources) {
            listener.sourcesChanged(sources);
        }

        @Override
        public void permitChanged(@Nullable ReadPermit permit) {
            gate.permitChanged(permit);
            if (permit != null && permit.tip().epoch() != permitEpoch) {
                permitEpoch = permit.tip().epoch();
                listener.tipChanged();
            }
        }

        @Override
        public void standingChanged(ReplicaState state, Confirmation.@Nullable Refusal refusal) {
            if (gate.refusalChanged(refusal)) {
                LOG.info("{}: {}", id, refusal == null ? "serving" : "refusing queries: " + refusal.code());
                if (refusal == Confirmation.Refusal.EPOCH_REGRESSED) {
                    LOG.error(
                            "{}: {}. It has gone another way since. Wait for it to reach epoch {}, or restart with --forget-epoch {}",
                            id,
                            refusal.message(),
                            highestEpoch,
                            highestEpoch);
                }
            }
        }

        @Override
        public void remember(Chain chain) {
            highestEpoch = chain.epoch();
            listener.remember(chain);
        }

        @Override
        public boolean hasFile(BlockInfo block) {
            return store.isUnsettled(block.hash());
        }

        @Override
        public void left() {
            left.countDown();
        }
    }
}
