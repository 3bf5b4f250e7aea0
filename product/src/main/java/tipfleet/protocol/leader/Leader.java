package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.leader.FleetStatus.Wait;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.RosterEntry;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;

/** One term of leadership. A renewal costs the same at any size of fleet; a block or a tip costs a message to each. */
final class Leader {
    private final long term;
    private final Replay log;
    private final Effects effects;
    private final RosterLog rosterLog;
    private final Fleet fleet;
    private final Stragglers stragglers;
    private final Grants grants;
    private final Handover handover;
    private final RollCall rollCall;
    private final Standstill standstill = new Standstill();

    private List<Registered> successors;
    private long nextTipAt = Timing.NEVER;

    Leader(long term, long restart, long electedAt, Policy policy, Replay log, Effects effects) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        rosterLog = new RosterLog(term, effects);
        rollCall = new RollCall(term, restart, policy, log, effects);
        fleet = new Fleet(electedAt, policy, log, rosterLog, rollCall, standstill, effects);
        stragglers = new Stragglers(policy, log, fleet, standstill);
        grants = new Grants(term, log, effects);
        handover = new Handover(term, policy, log, fleet, grants, effects);
        successors = log.chain().successors();
    }

    void renewed(Outbox<ToReplica> link, ToCoordinator.Renewal renewal, long now) {
        Member member = fleet.find(renewal.replica());
        if (member != null && member.incarnation != renewal.incarnation()) {
            link.send(new ToReplica.NameInUse(term));
            return;
        }
        boolean thisTerm = renewal.term() == term;
        if (member != null && thisTerm) {
            if (renewal.number() <= member.lastRenewal) {
                return;
            }
            member.lease.acknowledged(renewal.acknowledged());
            if (renewal.leaving()) {
                member.lease.returned();
            }
            handover.heardFrom(member);
        }
        // A replica that can send but not hear would otherwise renew for ever, and never acknowledge a cut.
        boolean hears = thisTerm && now - renewal.heardStamp() < Timing.SILENCE;
        ToCoordinator.Hello hello = renewal.hello();
        if (hears && member == null && hello != null) {
            RosterEntry absent =
                    new RosterEntry(renewal.replica(), renewal.incarnation(), hello.readMode(), ReplicaState.GONE);
            member = fleet.add(new Member(absent, Timing.LONG_AGO, renewal.heardStamp()));
        }
        if (hears && member != null && (hello != null || member.peer != null)) {
            accept(member, link, renewal, now);
        } else {
            link.send(announcement(now));
        }
        advance(now);
    }

    ToReplica.Announce announcement(long now) {
        return new ToReplica.Announce(
                term, now, log.chain().epoch(), log.chain().headOrder());
    }

    void roundConfirmed(long round, long now) {
        if (rollCall.trustsLog()) {
            grants.roundConfirmed(round, now);
        } else {
            grants.abandonRound(round);
        }
    }

    void committed(Command command, Outcome outcome, long now) {
        boolean advanced = outcome instanceof Outcome.ChainAdvanced;
        switch (command) {
            case Command.RegisterBlock _ when advanced -> blockRegistered(now);
            case Command.MoveTip move
            when move.term() == term -> {
                handover.decided(advanced, now);
                if (advanced) {
                    tipMoved(now);
                }
            }
            case Command.ChangeRoster batch
            when batch.term() == term ->
                rosterLog.committed().stream().filter(Member::isLoggedAsServing).forEach(m -> grants.push(m, now));
            case Command.AdoptChain adoption
            when adoption.term() == term -> {
                rollCall.adoptionCommitted();
                if (outcome instanceof Outcome.ChainReplaced) {
                    grants.startOver();
                    fleet.forked();
                    chainChanged(now);
                }
            }
            case Command.Drain drain -> {
                if (outcome instanceof Outcome.Applied) {
                    rollCall.drainChanged(drain.replica());
                    drainChanged(fleet.find(drain.replica()), now);
                }
            }
            default -> {}
        }
        advance(now);
    }

    void advance(long now) {
        fleet.advance(now);
        stragglers.advance(now).forEach(benched -> grants.push(benched, now));
        rosterLog.advance(now);
        rollCall.advance();
        boolean trustsLog = rollCall.trustsLog();
        if (trustsLog) {
            grants.advance(now);
        }

        Registered next = nextTip();
        long readyAt =
                next == null || !trustsLog ? Timing.NEVER : Math.max(grants.notBefore(), forkSettlesAt(next, now));
        if (next != null && now >= readyAt) {
            handover.advance(next, now);
        } else {
            handover.cancel(now);
        }
        nextTipAt = now >= readyAt ? Timing.NEVER : readyAt;
        standstill.waitingFor(waitingFor(next, now), now);
    }

    long nextDeadline() {
        long members = Math.min(fleet.nextDeadline(), Math.min(stragglers.nextDeadline(), rosterLog.nextDeadline()));
        long granting = rollCall.trustsLog() ? grants.nextDeadline() : Timing.NEVER;
        return Math.min(Math.min(members, granting), Math.min(handover.nextDeadline(), nextTipAt));
    }

    void assignSources(Map<String, Sources> plan) {
        for (Member member : fleet.members()) {
            Sources sources = plan.get(member.id);
            if (sources != null && !sources.equals(member.sources)) {
                member.sources = sources;
                sendSources(member);
            }
        }
    }

    long term() {
        return term;
    }

    /** How long replicas may still answer from the tip before the present one. */
    long tipStartsIn(long now) {
        return Math.max(0, grants.notBefore() - now);
    }

    void feedHeard(FromFeed.Subscribe feed) {
        rollCall.feedHeard(feed);
    }

    boolean admitsFeed() {
        return rollCall.admitsFeed();
    }

    Fleet fleet() {
        return fleet;
    }

    boolean isHeldBackBy(Member member) {
        long progress = Math.max(log.tipOrder(), member.progress(log.chain().lastFork()));
        return handover.waitsFor(member)
                || (member.state == ReplicaState.SERVING
                        && progress < fleet.census().heldByAny());
    }

    FleetStatus.Leading report(long now) {
        long waiting = successors.isEmpty() ? 0 : now - log.behindSince();
        return new FleetStatus.Leading(
                term, waitingFor(nextTip(), now), waiting, fleet.benchings(), handover.slides(), rollCall.unheard());
    }

    private void accept(Member member, Outbox<ToReplica> link, ToCoordinator.Renewal renewal, long now) {
        boolean newPeer = member.peer == null;
        member.report(link, renewal);
        if (renewal.hello() != null) {
            ToCoordinator.Memory memory = renewal.hello().memory();
            rollCall.heard(member.id, memory);
            if (log.contradicts(memory.mark())) {
                member.disregardChain();
            }
        }
        fleet.place(member, now);
        if (newPeer) {
            effects.peersChanged();
        } else if (renewal.hello() != null) {
            sendSources(member);
        }
        grants.answerAfterRound(member, new ToReplica.Receipt(renewal.number(), renewal.sentAt(), now));
    }

    private void sendSources(Member member) {
        if (member.link != null && member.sources != null) {
            member.link.send(new ToReplica.PullFrom(term, member.sources));
        }
    }

    private void blockRegistered(long now) {
        if (log.chain().lastFork() == log.chain().version()) {
            fleet.forked();
        }
        chainChanged(now);
    }

    private void tipMoved(long now) {
        standstill.end(Objects.requireNonNull(log.chain().tip()).block(), now).ifPresent(effects::tipWasSlow);
        fleet.tipMoved(now);
        chainChanged(now);
    }

    private void chainChanged(long now) {
        successors = log.chain().successors();
        fleet.members().forEach(member -> grants.push(member, now));
    }

    private void drainChanged(@Nullable Member member, long now) {
        if (member != null) {
            fleet.drainChanged(member, now);
            grants.push(member, now);
        }
    }

    /**
     * The newest successor of the tip that every serving replica holds. Blocks that a lost history may have served take
     * an epoch each, so that none of its epochs is served again.
     */
    private @Nullable Registered nextTip() {
        long held = fleet.census().heldByAllServing();
        boolean oneByOne = log.tipOrder() < rollCall.oldestServable();
        for (Registered successor : oneByOne ? successors : successors.reversed()) {
            if (successor.order() <= held) {
                return successor;
            }
        }
        return null;
    }

    private long forkSettlesAt(Registered next, long now) {
        return ForkPatience.endsAt(log, next, fleet.faultSeenAt(), now);
    }

    private Wait waitingFor(@Nullable Registered next, long now) {
        if (successors.isEmpty()) {
            return Wait.NOTHING;
        } else if (next != null) {
            return now < forkSettlesAt(next, now) ? Wait.REST_OF_FORK : Wait.HANDOVER;
        } else if (fleet.census().copied() <= log.tipOrder()) {
            return Wait.COPIES;
        } else if (fleet.census().mostAreGone()) {
            return Wait.ABSENT_REPLICAS;
        }
        return fleet.census().heldByHalf() <= log.tipOrder() ? Wait.MOST_REPLICAS : Wait.STRAGGLERS;
    }
}
