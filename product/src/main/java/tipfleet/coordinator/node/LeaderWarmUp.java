package tipfleet.coordinator.node;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Terms;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.Effects;
import tipfleet.protocol.leader.LivePeers;
import tipfleet.protocol.leader.Policy;
import tipfleet.protocol.leader.SlowTip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.mesh.Topology;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.replica.ReplicaSession;
import tipfleet.protocol.replica.ServingState;
import tipfleet.protocol.replica.SessionEffects;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.Site;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.control.Downlink.ForFeed;
import tipfleet.runtime.control.Downlink.ForReplica;
import tipfleet.runtime.net.Codec;

/**
 * Leads a made-up fleet in memory, through the real codecs, and throws the result away.
 *
 * <p>A follower never runs the leader's code. Without this it would load and interpret that code at the worst moment:
 * just after an election, when every replica renews at once and their leases are running out.
 */
final class LeaderWarmUp implements Effects {
    private static final int REPLICAS = 100;
    private static final int TERMS = 4;
    private static final int BLOCKS_PER_TERM = 6;
    private static final long BLOCK_INTERVAL = 400 * Timing.MILLISECOND;
    private static final long STEP = 10 * Timing.MILLISECOND;

    private final Coordinator coordinator = new Coordinator(Policy.DEFAULT, this);
    private final List<StandIn> replicas = new ArrayList<>();
    private final Queue<Runnable> events = new ArrayDeque<>();
    private final Outbox<ToFeed> feed =
            message -> CoordinatorLinks.FEED_SERVICE.down().encode(new ForFeed(message, List.of()));
    private long now;

    private LeaderWarmUp() {}

    /** Returns the number of tips that it went through. */
    static long run() {
        return new LeaderWarmUp().play();
    }

    private long play() {
        coordinator.feedLinkOpened(feed);
        while (replicas.size() < REPLICAS) {
            replicas.add(new StandIn("stand-in-" + replicas.size()));
            coordinator.replicaLinkOpened(replicas.getLast(), now);
        }
        BlockInfo head = null;
        for (int term = 1; term <= TERMS; term++) {
            coordinator.elected(Terms.of(1, term));
            pass(BLOCK_INTERVAL);
            fromFeed(new FromFeed.Subscribe(FakeData.peer("feed"), 1));
            LivePeers peers = coordinator.livePeers();
            coordinator.assignSources(Topology.plan(peers.feeds(), peers.replicas(), peers.serving()));
            for (int block = 0; block < BLOCKS_PER_TERM; block++) {
                head = FakeData.childOf(head);
                fromFeed(new FromFeed.Register(head));
                pass(BLOCK_INTERVAL);
            }
            coordinator.deposed();
        }
        return coordinator.status(now).chain().epoch();
    }

    @Override
    public void propose(long term, Command command) {
        events.add(() -> coordinator.committed(StateEncoding.command(StateEncoding.encode(command)), now));
    }

    @Override
    public void startRound(long term, long round) {
        events.add(() -> coordinator.roundConfirmed(term, round, now));
    }

    @Override
    public void writeRecord(long term, long number) {
        events.add(() -> coordinator.recordWritten(term, number, now));
    }

    @Override
    public void endGeneration(long term) {}

    @Override
    public void readRewindPlan(Hash digest) {}

    @Override
    public void pollTip() {
        events.add(() ->
                coordinator.polled(TipId.of(1, coordinator.status(now).chain().tip()), now));
    }

    @Override
    public void chainOffered(ToCoordinator.ChainOffer offer) {
        // None is asked for.
    }

    @Override
    public void tipWasSlow(SlowTip account) {
        // Nobody waited for it.
    }

    @Override
    public void peersChanged() {}

    private void fromFeed(FromFeed message) {
        coordinator.fromFeed(feed, sent(CoordinatorLinks.FEED_SERVICE.up(), message), now);
    }

    private void pass(long nanos) {
        for (long end = now + nanos; now < end; now += STEP) {
            coordinator.tick(now);
            replicas.stream()
                    .filter(replica -> replica.session.nextDeadlineNanos() <= now)
                    .forEach(replica -> replica.session.tick(now));
            while (!events.isEmpty()) {
                events.remove().run();
            }
        }
    }

    private static <T> T sent(Codec<T> codec, T message) {
        return codec.decode(codec.encode(message));
    }

    /** A replica that holds every block at once, and the coordinator's link to it. */
    private final class StandIn implements Outbox<ToReplica>, SessionEffects {
        final ReplicaSession session;
        private final Outbox<ToCoordinator> uplink = message -> events.add(
                () -> coordinator.fromReplica(this, sent(CoordinatorLinks.REPLICA_SERVICE.up(), message), now));

        StandIn(String id) {
            session = new ReplicaSession(
                    id, new ToCoordinator.Hello(FakeData.addresses(id), Site.UNKNOWN), 1, StampedChain.EMPTY, this);
            chainChanged(StampedChain.EMPTY);
        }

        @Override
        public void send(ToReplica message) {
            CoordinatorLinks.REPLICA_SERVICE.down().encode(new ForReplica(message, List.of()));
            events.add(() -> session.receive(uplink, message, now));
        }

        @Override
        public void chainChanged(StampedChain copy) {
            events.add(() -> session.holdingsChanged(FakeData.holdingAll(copy.chain()), now));
        }

        @Override
        public void sourcesChanged(Sources sources) {}

        @Override
        public void copiesChanged(boolean mostHaveFiles) {}

        @Override
        public void rosterChanged(Roster roster) {}

        @Override
        public void standingChanged(ServingState standing) {}

        @Override
        public void tipWasLost(Tip tip) {}

        @Override
        public long entriesHeldOf(Chain heard) {
            return 0;
        }

        @Override
        public void left() {}
    }
}
