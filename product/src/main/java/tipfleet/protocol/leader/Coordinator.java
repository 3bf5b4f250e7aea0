package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;

/**
 * The decisions of one coordinator node. It follows the committed log always, and runs a {@link Leader} while Raft
 * says that it leads.
 *
 * <p>One thread calls every method, with a {@code now} that was read after the event happened, and then arranges a
 * {@link #tick} at {@link #nextDeadlineNanos}. Only the log survives a crash.
 */
public final class Coordinator {
    private final Policy policy;
    private final Effects effects;
    private final Replay log = new Replay();
    private final ReplicaLinks replicaLinks = new ReplicaLinks();
    private final Feeds feeds;
    private @Nullable Election election;
    private @Nullable Leader leader;
    private boolean feedTurnedAway;

    private record Election(long term, long restart, long at) {}

    public Coordinator(Policy policy, Effects effects) {
        this.policy = policy;
        this.effects = effects;
        this.feeds = new Feeds(effects);
    }

    /** Takes each committed command, in the log's order. */
    public void committed(Command command, long now) {
        Outcome outcome = log.apply(command, now);
        if (election == null) {
            return;
        }
        long term = election.term();
        if (log.state().term() > term) {
            deposed();
        } else if (leader != null) {
            leader.committed(command, outcome, now);
            feeds.committed(term, command, outcome, log.chain(), leader.tipStartsIn(now));
            recallFeeds(leader);
        } else if (log.state().term() == term) {
            leader = new Leader(term, election.restart(), election.at(), policy, log, effects);
            replicaLinks.announceToAll(leader.announcement(now));
            feeds.announce(term);
        }
    }

    /** Replaces the state by a snapshot of the log, which only a follower is ever given. */
    public void restore(ReplicatedState.Snapshot snapshot, long now) {
        deposed();
        log.restore(snapshot, now);
    }

    /**
     * This node has won an election. It starts to act when its first entry has been applied.
     *
     * @param doubt the log may have lost commits from before this term; or 0
     * @param restart the last term that began with most coordinator nodes restarting; or 0
     */
    public void elected(long term, long doubt, long restart, long now) {
        deposed();
        election = new Election(term, restart, now);
        effects.propose(term, new Command.BeginTerm(term, doubt));
    }

    /** This node no longer leads, or cannot tell what became of a proposal or a round. */
    public void deposed() {
        election = null;
        leader = null;
        feedTurnedAway = false;
        feeds.unsubscribeAll();
    }

    public void roundConfirmed(long term, long round, long now) {
        if (leader != null && leader.term() == term) {
            leader.roundConfirmed(round, now);
        }
    }

    public void replicaLinkOpened(Outbox<ToReplica> link, long now) {
        replicaLinks.opened(link);
        if (leader != null) {
            link.send(leader.announcement(now));
        }
    }

    /** A closed link proves nothing about the replica, whose lease runs on. */
    public void replicaLinkClosed(Outbox<ToReplica> link) {
        replicaLinks.closed(link);
    }

    public void fromReplica(Outbox<ToReplica> link, ToCoordinator message, long now) {
        if (leader != null) {
            replicaLinks.heardOn(link);
            switch (message) {
                case ToCoordinator.Renewal renewal -> leader.renewed(link, renewal, now);
            }
            recallFeeds(leader);
        }
    }

    public void feedLinkOpened(Outbox<ToFeed> link) {
        feeds.opened(link);
        if (leader != null) {
            link.send(new ToFeed.Leading(leader.term()));
        }
    }

    public void feedLinkClosed(Outbox<ToFeed> link) {
        feeds.closed(link);
    }

    public void fromFeed(Outbox<ToFeed> link, FromFeed message) {
        if (leader == null) {
            return;
        }
        if (message instanceof FromFeed.Subscribe subscribe) {
            leader.feedHeard(subscribe);
        }
        if (!leader.admitsFeed()) {
            feedTurnedAway = true;
            return;
        }
        switch (message) {
            case FromFeed.Subscribe subscribe ->
                feeds.subscribe(leader.term(), link, subscribe.feed(), log.chain(), Timing.MAX_HANDOVER_LEAD);
            case FromFeed.Register register ->
                effects.propose(
                        leader.term(),
                        new Command.RegisterBlock(
                                register.block(), register.placement(), policy.maxAhead(), Long.MAX_VALUE));
        }
    }

    public void tick(long now) {
        if (leader != null) {
            leader.advance(now);
            replicaLinks.remindTheQuiet(leader.announcement(now));
        }
    }

    /** When {@link #tick} is next needed, or {@link Timing#NEVER}. Any other call may change it. */
    public long nextDeadlineNanos() {
        return leader == null ? Timing.NEVER : Math.min(leader.nextDeadline(), replicaLinks.nextDeadline());
    }

    /** Empty unless this node leads. */
    public LivePeers livePeers() {
        return leader == null
                ? new LivePeers(List.of(), List.of(), Set.of())
                : leader.fleet().livePeers(feeds.peers());
    }

    /** Tells each node, by id, whom to pull from, if that has changed. */
    public void assignSources(Map<String, Sources> plan) {
        if (leader != null) {
            feeds.assignSources(leader.term(), plan);
            leader.assignSources(plan);
        }
    }

    /** Shows a tip only once no replica can answer from the one before. Takes time in proportion to the fleet. */
    public FleetStatus status(long now) {
        boolean started = leader == null ? now >= log.tipStartsBy() : leader.tipStartsIn(now) == 0;
        return StatusReport.of(log.state(), started ? log.chain() : log.chainBeforeTip(), leader, now);
    }

    /** A feed answers each announcement by subscribing and asking again. */
    private void recallFeeds(Leader leader) {
        if (feedTurnedAway && leader.admitsFeed()) {
            feedTurnedAway = false;
            feeds.announce(leader.term());
        }
    }
}
