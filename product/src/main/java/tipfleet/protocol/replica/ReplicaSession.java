package tipfleet.protocol.replica;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.roster.Roster;

/**
 * One incarnation of a replica, as the leader's counterpart: it renews its lease, reports what it holds, and keeps the
 * tips that a proof may name.
 *
 * <p>One thread calls every method, with a {@code now} that was read after the event happened, and then arranges a
 * {@link #tick} at {@link #nextDeadlineNanos}.
 */
public final class ReplicaSession {
    /**
     * With no grant for this long, any term counts as new, since the last one heard may be of a generation that never got
     * going. That is safe: a leader that has really been deposed can grant nothing.
     */
    private static final long FORGET_TERM_AFTER = 2 * Timing.LEASE;

    /** Every this many renewals, one carries the report for the operator. */
    private static final int REPORT_EVERY = 8;

    private final String id;
    private final ToCoordinator.Hello hello;
    private final long incarnation;
    private final SessionEffects effects;
    private final RecentTips tips = new RecentTips();
    private final WaitingReads reads = new WaitingReads();

    private @Nullable LeaderContact leader;
    private long leaderSeenAt = Timing.LONG_AGO;
    private long leaseEnd = Timing.LONG_AGO;
    private long sent;
    private long nextRenewalAt = Timing.NEVER;
    private long deadline = Timing.NEVER;

    private Chain chain = Chain.EMPTY;
    private StampedChain newestHeard;
    private Roster roster = Roster.EMPTY;
    private long tipOrder;
    private long servedEpoch;
    private @Nullable Tip startedTip;
    private boolean pollFailed;
    private LedgerStatus ledger = LedgerStatus.FOLLOWED;
    private @Nullable BlockInfo unendedBranch;
    private ReplicaState state = ReplicaState.CATCHING_UP;
    private @Nullable Holdings holdings;
    private @Nullable String trouble;
    private @Nullable NodeReport report;
    private @Nullable String lostTip;
    private boolean mostHaveFiles;
    private boolean nameInUse;
    private boolean leaving;
    private ServingState shown = ServingState.AT_START;

    /**
     * Starts out cut off, with no holdings.
     *
     * @param incarnation a random number
     * @param stored the last one given to {@link SessionEffects#chainChanged} that is on the disk
     */
    public ReplicaSession(
            String id, ToCoordinator.Hello hello, long incarnation, StampedChain stored, SessionEffects effects) {
        this.id = id;
        this.hello = hello;
        this.incarnation = incarnation;
        this.newestHeard = stored;
        this.effects = effects;
    }

    /** Takes a message from any coordinator node; {@code link} leads back to that node. */
    public void receive(Outbox<ToCoordinator> link, ToReplica message, long now) {
        if (message instanceof ToReplica.Announce && outranksLeader(message.term(), now)) {
            leader = new LeaderContact(message.term(), link, sent + 1);
            leaderSeenAt = now;
        }
        if (message instanceof ToReplica.ChainWanted(long term, long version)) {
            if (newestHeard.isNewerThan(term, version)) {
                link.send(new ToCoordinator.ChainOffer(newestHeard, effects.entriesHeldOf(newestHeard.chain()), id));
            }
        } else if (leader != null && leader.term() == message.term()) {
            heed(leader, link, message, now);
        }
        tick(now);
    }

    /** Takes a roster that another replica has passed on. Only the leader may replace a newer one. */
    public void rosterRelayed(Roster relayed) {
        if (relayed.version() > roster.version()) {
            roster = relayed;
            effects.rosterChanged(roster);
        }
    }

    /** Reports {@link ImportPlan#holdings}, or null when the store cannot be vouched for. */
    public void holdingsChanged(@Nullable Holdings held, long now) {
        if (!Objects.equals(held, holdings)) {
            boolean news = held == null
                    || holdings == null
                    || held.lastFork() != holdings.lastFork()
                    || held.newest() != holdings.newest()
                    || held.complete() != holdings.complete()
                    || (chain.level() >= FeatureLevel.ONE
                            && !holdings.unserved().containsAll(held.unserved()))
                    || held.holdsTip(tipOrder) != holdings.holdsTip(tipOrder);
            holdings = held;
            nextRenewalAt = news ? now : nextRenewalAt;
        }
        tick(now);
    }

    /** Tells the operator, through the fleet's status, what keeps this replica from importing. */
    public void troubleChanged(@Nullable String description) {
        trouble = description;
    }

    public void reportChanged(NodeReport latest) {
        report = latest;
    }

    /** Decides, once and within a bounded time, for requests whose tickets this result covers. */
    public void confirm(PollResult result, Consumer<Confirmation> callback, long now) {
        TipId tip = result.tip();
        if (tip == null) {
            pollFailed = true;
            tick(now);
            callback.accept(Refusal.CUT_OFF);
        } else if (!tip.exists()) {
            callback.accept(tip.isRewinding() ? Refusal.REWINDING : Refusal.NO_TIP);
        } else {
            confirm(tip.epoch(), tip.hash(), callback, now);
        }
    }

    /** Likewise for a tip that a gateway has named. It is the gateway that proves it. */
    public void confirm(long epoch, Hash block, Consumer<Confirmation> callback, long now) {
        Confirmation decision = shown.decide(epoch, block, now);
        if (decision != null) {
            callback.accept(decision);
        } else {
            reads.add(epoch, block, callback, now);
            deadline = Math.min(deadline, reads.nextDeadline());
        }
    }

    /** Stops answering for good, and tells the leader. Requests that were already admitted may finish. */
    public void leave(long now) {
        leaving = true;
        nextRenewalAt = now;
        tick(now);
    }

    public long nextDeadlineNanos() {
        return deadline;
    }

    public void tick(long now) {
        Tip tip = chain.tip();
        boolean lostChoice = tip != null && !holdsTip() && tips.reach(tip.epoch());
        if (holdings == null || leaving || lostChoice || chain.isCrossing()) {
            tips.clear();
        } else if (tip != null && holdsTip()) {
            tips.chosen(tip);
            if (startedTip != null && startedTip.epoch() >= servedEpoch && holdsEarlier(startedTip, holdings)) {
                tips.stillServed(startedTip);
            }
        }
        tips.advance(servedEpoch, now);
        ServingState standing = new ServingState(
                state,
                refusal(now),
                leaseEnd,
                tips.list(),
                chain.epoch(),
                servedEpoch,
                pollFailed,
                ledger,
                unendedBranch);
        if (!standing.equals(shown)) {
            shown = standing;
            effects.standingChanged(standing);
        }
        reads.advance(standing, now);
        if (leader != null && now >= nextRenewalAt) {
            renew(leader, now);
        }
        deadline = Math.min(reads.nextDeadline(), tips.nextDeadline());
        deadline = Math.min(deadline, leader == null ? Timing.NEVER : nextRenewalAt);
        deadline = Math.min(deadline, now >= leaseEnd ? Timing.NEVER : leaseEnd);
    }

    private boolean outranksLeader(long term, long now) {
        return leader == null || term > leader.term() || now - leaderSeenAt > FORGET_TERM_AFTER;
    }

    private void heed(LeaderContact from, Outbox<ToCoordinator> link, ToReplica message, long now) {
        switch (message) {
            case ToReplica.Announce announce -> {
                from.announced(announce, link);
                nameInUse = false;
                nextRenewalAt = now;
            }
            case ToReplica.Grant grant when from.accept(grant) -> granted(grant, now);
            case ToReplica.NameInUse _ -> nameInUse = true;
            case ToReplica.PullFrom pull -> effects.sourcesChanged(pull.sources());
            case ToReplica.Grant _, ToReplica.ChainWanted _ -> {}
        }
    }

    private void granted(ToReplica.Grant grant, long now) {
        // Counted from the renewal, since the grant may have waited out a long pause.
        leaseEnd = Math.max(leaseEnd, grant.renewal().sentAt() + Timing.LEASE);
        leaderSeenAt = now;
        nameInUse = false;
        servedEpoch = grant.servedEpoch() > 0 ? grant.servedEpoch() : servedEpoch;
        startedTip = grant.startedTip();
        pollFailed = false;
        ledger = LedgerStatus.of(grant.forkTooDeep(), grant.ledgerLost());
        unendedBranch = grant.unendedBranch();
        if (leaving && grant.state() == ReplicaState.GONE && state != ReplicaState.GONE) {
            effects.left();
        }
        state = grant.state() == ReplicaState.GONE && !leaving ? ReplicaState.CATCHING_UP : grant.state();
        if (mostHaveFiles != grant.mostHaveFiles()) {
            mostHaveFiles = grant.mostHaveFiles();
            effects.copiesChanged(mostHaveFiles);
        }
        if (grant.update() != null) {
            update(grant.term(), grant.update());
        }
        if (grant.roster() != null) {
            long before = roster.version();
            roster = roster.apply(grant.roster());
            if (roster.version() != before) {
                effects.rosterChanged(roster);
            }
        }
        boolean inStep = chain.version() == grant.chainVersion();
        if (grant.urgent() || (!inStep && grant.renewal().number() == sent)) {
            nextRenewalAt = now;
        }
    }

    private void update(long term, ChainUpdate update) {
        Chain updated = update.applyTo(chain);
        if (updated.version() == chain.version()) {
            return;
        }
        Tip known = newestHeard.chain().tip();
        if (known != null && update instanceof ChainUpdate.Copy && lacks(updated, known)) {
            lostTip =
                    "it had heard that %s was the tip, which the coordinator has lost (this alarm lasts until the replica restarts)"
                            .formatted(known.block());
            servedEpoch = Math.min(servedEpoch, updated.epoch());
            effects.tipWasLost(known);
        }
        chain = updated;
        tipOrder = chain.tipOrder();
        newestHeard = new StampedChain(term, chain);
        effects.chainChanged(newestHeard);
    }

    /** A chain that has settled more blocks since than it remembers cannot tell. A rewind logs the tips that it gives up later, and nobody serves those that it crosses. */
    private boolean lacks(Chain updated, Tip known) {
        long forgotten = updated.settledCount() - updated.recentSettled().size();
        return !newestHeard.chain().isCrossing()
                && updated.rewinds().equals(newestHeard.chain().rewinds())
                && forgotten <= newestHeard.chain().settledCount()
                && !updated.served().contains(known.block());
    }

    private void renew(LeaderContact to, long now) {
        nextRenewalAt = now + Timing.RENEWAL_INTERVAL;
        to.link()
                .send(new ToCoordinator.Renewal(
                        id,
                        incarnation,
                        to.term(),
                        ++sent,
                        now,
                        to.heardStamp(),
                        chain.version(),
                        roster.version(),
                        holdings,
                        troubles(),
                        !to.introduced() || sent % REPORT_EVERY == 0 ? report : null,
                        to.introduced() ? null : hello,
                        leaving));
    }

    private @Nullable String troubles() {
        if (trouble != null && lostTip != null) {
            return trouble + "; also, " + lostTip;
        }
        return trouble == null ? lostTip : trouble;
    }

    private @Nullable Refusal refusal(long now) {
        if (leaving) {
            return Refusal.LEAVING;
        } else if (now >= leaseEnd) {
            return nameInUse ? Refusal.NAME_IN_USE : Refusal.CUT_OFF;
        } else if (chain.tip() == null) {
            return Refusal.NO_TIP;
        } else if (chain.isCrossing()) {
            return Refusal.REWINDING;
        } else if (state == ReplicaState.BENCHED) {
            return Refusal.BENCHED;
        }
        // One that is still importing the chosen tip serves the last until the leader says otherwise.
        return state == ReplicaState.SERVING && tips.reach(servedEpoch) ? null : Refusal.CATCHING_UP;
    }

    /** Whoever holds the tip holds its ancestors too, but has a snapshot of none below the root. */
    private boolean holdsEarlier(Tip earlier, Holdings held) {
        Hash block = earlier.block().hash();
        return (chain.root() != null && chain.root().hash().equals(block))
                || chain.tipBranch().stream().anyMatch(entry -> entry.hash().equals(block))
                || (chain.find(block) != null && held.abandoned().contains(block));
    }

    private boolean holdsTip() {
        return holdings != null && holdings.holdsTip(tipOrder);
    }
}
