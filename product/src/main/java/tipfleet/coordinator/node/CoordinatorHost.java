package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.Reach;
import tipfleet.coordinator.raft.ReplacedException;
import tipfleet.coordinator.raft.TaskThread;
import tipfleet.protocol.Terms;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.Effects;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.leader.LivePeers;
import tipfleet.protocol.leader.SlowTip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.PollResult;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.DeadlineTimer;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedRewinds;

/**
 * Runs the pure {@link Coordinator} on the event loop that also carries the replicas' links, so a renewal is read,
 * decided and answered by one thread. That loop's timers are exact to well under a millisecond. Methods are safe for
 * any thread unless they say otherwise.
 */
final class CoordinatorHost implements Replication.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorHost.class);

    /**
     * The coordinator's state at one moment.
     *
     * @param leasesHaveEnded this node has known no leader for so long that replicas refuse, whatever its log says
     */
    record Observation(FleetStatus status, LivePeers peers, long tipAgeNanos, boolean leasesHaveEnded, long atNanos) {}

    private final TaskThread thread;
    private final Coordinator coordinator;
    private final DeadlineTimer timer;
    private final Replication replication;
    private final TipPolls polls;

    private final SourcePlanner planner;
    private final NodeCounters counters;
    private final ArchivedRewinds rewinds;
    private final BoundRise boundRise;
    private final Network network;
    private final ReachableReplicas reachable;
    private final Map<Command, CompletableFuture<Outcome>> operatorsCommands = new HashMap<>();
    private final RecordWatch records = new RecordWatch();
    private volatile @Nullable Long leadingTerm;
    private volatile boolean tipHeld;

    /** That of the poll that the coordinator is waiting for. */
    private @Nullable Long ticket;

    private long leaderKnownAt = Timing.LONG_AGO;
    private long tipSinceNanos = MonotonicClock.nanos();

    /** @param polls must run on the same loop */
    CoordinatorHost(
            EventLoop loop,
            Executor planning,
            TipPolls polls,
            CoordinatorSettings settings,
            Group group,
            RaftMember.Host raft,
            Archive archive,
            NodeCounters counters,
            Network network)
            throws IOException {
        this.thread = new ExecutorThread(loop);
        this.counters = counters;
        this.rewinds = new ArchivedRewinds(archive);
        this.boundRise = new BoundRise(new ArchiveBinding(archive), new RisingLeader());
        this.network = network;
        this.coordinator = new Coordinator(settings.policy(), new LogEffects());
        this.timer = new DeadlineTimer(loop, coordinator::nextDeadlineNanos, coordinator::tick);
        this.planner = new SourcePlanner(coordinator, thread, planning, counters.openLinks::sum);
        this.reachable = new ReachableReplicas(counters::workingReplicaLinks, counters::replicasHeardSince);
        this.replication = new Replication(group, raft, network.fleet()::id, this);
        this.polls = polls;

        polls.onResult(this::polled);
    }

    void start() {
        member().start();
        thread.execute(this::countReachableReplicas);

        thread.execute(this::watchLevel);
    }

    RaftMember member() {
        return replication.member();
    }

    @Nullable
    PollAnswer pollAnswer() {
        return replication.pollAnswer();
    }

    RecordWatch records() {
        return records;
    }

    boolean isLeading() {
        return leadingTerm != null;
    }

    /** Only for events that {@link #post} runs. */
    Coordinator coordinator() {
        return coordinator;
    }

    /** Queues an event for the coordinator's thread, which gives it the time. A caller's events keep their order. */
    void post(LongConsumer event) {
        thread.execute(() -> timer.run(event));
    }

    @Override
    public void committed(Command command, Outcome outcome) {
        post(now -> {
            coordinator.committed(command, now);
            if (leadingTerm == null) {
                planner.followRoster();
            }
            if (command instanceof Command.BeginTerm) {
                // Before any feed has heard of the term, so that a new fleet's first post follows the rise in the log.
                reportLevel(now);
            }
            network.fleetReached(coordinator.level());
            if (outcome instanceof Outcome.ChainAdvanced(ChainEvent event, var _)
                    && event instanceof ChainEvent.TipMoved) {
                tipSinceNanos = now;
            }

            CompletableFuture<Outcome> asked = operatorsCommands.remove(command);
            if (asked != null) {
                asked.complete(outcome);
            }
        });
    }

    @Override
    public void restore(ReplicatedState.Snapshot snapshot) {
        network.fleetReached(snapshot.chain().level());
        post(now -> coordinator.restore(snapshot, now));
    }

    @Override
    public void elected(long term) {
        post(now -> {
            leadingTerm = term;
            counters.elections.increment();
            coordinator.elected(term);
            LOG.info("leading in term {}", Terms.text(term));
        });
    }

    @Override
    public void deposed() {
        post(now -> {
            LOG.info("no longer leading");
            leadingTerm = null;
            coordinator.deposed();
            operatorsCommands.values().forEach(asked -> asked.completeExceptionally(notLeading()));
            operatorsCommands.clear();
        });
    }

    @Override
    public void confirmed(long term, long round) {
        post(now -> coordinator.roundConfirmed(term, round, now));
    }

    @Override
    public void recordWritten(long term, long number) {
        records.written(term, number);
        post(now -> coordinator.recordWritten(term, number, now));
    }

    @Override
    public void syncedEverywhere(long term, long number) {
        records.syncedEverywhere(term, number);
        post(now -> coordinator.syncedEverywhere(term, number, now));
    }

    @Override
    public void askForChains(long term, long version) {
        post(_ -> coordinator.askForChains(term, version));
    }

    @Override
    public Reach reach() {
        return new Reach(reachable.size(), counters.hearsFeed());
    }

    @Override
    public boolean isTipHeld() {
        return tipHeld;
    }

    @Override
    public void replaced() {
        Lifecycle.stopForGood(ReplacedException.explanation(member().group().self()));
    }

    @Override
    public void failed(Throwable cause) {
        Lifecycle.crash(cause);
    }

    /** Completes when the command has committed, or fails with an {@link ApiException}. */
    CompletableFuture<Outcome> propose(Command command) {
        return CompletableFuture.supplyAsync(() -> proposeHere(command), thread::execute)
                .thenCompose(asked -> asked);
    }

    CompletableFuture<Observation> observe() {
        return CompletableFuture.supplyAsync(
                () -> {
                    long now = MonotonicClock.nanos();
                    return new Observation(
                            coordinator.status(now),
                            coordinator.livePeers(),
                            now - tipSinceNanos,
                            member().leader().isEmpty() && now - leaderKnownAt >= Timing.SILENCE,
                            now);
                },
                thread::execute);
    }

    private CompletableFuture<Outcome> proposeHere(Command command) {
        Long term = leadingTerm;
        if (term == null) {
            throw notLeading();
        }
        return operatorsCommands.computeIfAbsent(command, _ -> {
            replication.propose(term, command);
            return new CompletableFuture<>();
        });
    }

    private static ApiException notLeading() {
        return new ApiException(503, "no_leader", "the coordinator has no leader just now");
    }

    private void polled() {
        PollResult result = polls.latest();
        if (ticket != null && result.covers(ticket)) {
            ticket = null;
            post(now -> coordinator.polled(result.tip(), now));
        }
    }

    private void watchLevel() {
        reportLevel(thread.nanos());
        thread.schedule(this::watchLevel, Timing.SECOND / 2);
    }

    private void reportLevel(long now) {
        boolean everySeat =
                member().members().keySet().containsAll(member().group().seats());
        coordinator.nodesSupport(network.levels().common(), everySeat, now);
    }

    private void countReachableReplicas() {
        leaderKnownAt = member().leader().isPresent() ? thread.nanos() : leaderKnownAt;
        tipHeld = coordinator.isTipHeld();
        reachable.look(leadingTerm != null, thread.nanos());
        thread.schedule(this::countReachableReplicas, ReachableReplicas.LOOK_INTERVAL);
    }

    private final class RisingLeader implements BoundRise.Host {
        @Override
        public boolean leadsIn(long term) {
            return Objects.equals(leadingTerm, term);
        }

        @Override
        public int commonLevel() {
            return network.levels().common();
        }

        @Override
        public Chain chain() {
            return observe().join().status().chain();
        }
    }

    private final class LogEffects implements Effects {
        @Override
        public void propose(long term, Command command) {
            counters.proposals.increment();
            if (command instanceof Command.RaiseLevel rise
                    && rise.level() >= FeatureLevel.THREE
                    && coordinator.level() < FeatureLevel.THREE) {
                boundRise.propose(
                        new Command.RaiseLevel(rise.term(), rise.level(), null, drawSalt()),
                        step -> replication.propose(term, step));
            } else if (command instanceof Command.BeginTerm begin) {
                replication.propose(term, new Command.BeginTerm(begin.term(), drawSalt()));
            } else {
                replication.propose(term, command);
            }
        }

        /** A {@link Chain#salt}, which is never 0. It is drawn here, since the protocol's own code must be repeatable. */
        private long drawSalt() {
            return FleetId.random().bits();
        }

        @Override
        public void startRound(long term, long round) {
            counters.rounds.increment();
            replication.confirm(term, round);
        }

        @Override
        public void writeRecord(long term, long number) {
            records.asked(term, number);
            replication.writeRecord(term, number);
        }

        @Override
        public void endGeneration(long term) {
            member().endGeneration(term, "a rewind has committed");
        }

        @Override
        public void readRewindPlan(Hash digest) {
            Thread.startVirtualThread(() -> {
                try {
                    RewindPlan plan = rewinds.get(digest);
                    post(now -> coordinator.rewindPlanRead(digest, plan, now));
                } catch (IOException e) {
                    LOG.warn("the rewind waits for its plan: {}", e.getMessage());
                }
            });
        }

        @Override
        public void pollTip() {
            ticket = polls.ticket();
        }

        @Override
        public void chainOffered(ToCoordinator.ChainOffer offer) {
            replication.chainOffered(offer);
        }

        @Override
        public void peersChanged() {
            planner.peersChanged();
        }

        @Override
        public void tipWasSlow(SlowTip account) {
            LOG.info("{}", account);
        }
    }
}
