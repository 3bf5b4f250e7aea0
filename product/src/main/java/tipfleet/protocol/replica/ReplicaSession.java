package tipfleet.protocol.replica;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.replica.Confirmation.Refusal;

/**
 * One incarnation of a replica, as the leader's counterpart: it renews, reports, acknowledges cuts, and decides when
 * the tip may be answered from.
 *
 * <p>One thread calls every method, with a {@code now} that was read after the event happened, and then arranges a
 * {@link #tick} at {@link #nextDeadlineNanos}. Requests wait on that timer during a handover, so it should be exact.
 */
public final class ReplicaSession {
    /** With no grant for this long, reads are refused at once. An election and a renewal interval are shorter. */
    private static final long CUT_OFF_AFTER = Timing.LEASE;

    /**
     * With no grant for this long, any term counts as new, in case coordinators with old disks have reused it or gone back.
     * That is safe: every lease of a term that was really deposed has ended by then.
     */
    private static final long FORGET_TERM_AFTER = 3 * Timing.LEASE;

    /**
     * When the leader is slower than this, waiting reads do not also wait for the answer to an earlier renewal. It is
     * counted once for each that is unanswered, or a fleet whose leases have ended would bury a leader that is behind.
     */
    private static final long OVERLAP_AFTER = 50 * Timing.MILLISECOND;

    private final Peer self;
    private final ReadMode readMode;
    private final long incarnation;
    private final SessionEffects effects;
    private final Reads reads;

    private @Nullable LeaderContact leader;
    private long leaderSeenAt = Timing.LONG_AGO;
    private long grantedAt = Timing.LONG_AGO;
    /** When the last renewal that a grant answered was sent. The grant itself may have waited out a long pause. */
    private long confirmedAt = Timing.LONG_AGO;

    private long sent;
    private long sentAt;
    private long answered;
    private long nextRenewalAt = Timing.NEVER;
    private long deadline = Timing.NEVER;

    private Chain chain = Chain.EMPTY;
    private long tipOrder;

    private Chain newestHeard;
    private long storedHead;
    private ReplicaState state = ReplicaState.CATCHING_UP;
    private @Nullable Holdings holdings;
    private @Nullable String trouble;
    private boolean nameInUse;
    private boolean leaving;

    private @Nullable ReadPermit shownPermit;
    private @Nullable Refusal shownRefusal = Refusal.CUT_OFF;
    private ReplicaState shownState = state;

    /**
     * Starts out cut off, with no permit and no holdings.
     *
     * @param incarnation a random number
     * @param newestHeard the last one given to {@link SessionEffects#remember}, or the empty chain. One with a lower
     *     epoch is neither served nor passed on, and its leader is offered this one
     */
    public ReplicaSession(Peer self, long incarnation, ReadMode readMode, Chain newestHeard, SessionEffects effects) {
        this.self = self;
        this.readMode = readMode;
        this.incarnation = incarnation;
        this.newestHeard = newestHeard;
        this.storedHead = newestHeard.headOrder();
        this.effects = effects;
        this.reads = new Reads(readMode);
    }

    /** Takes a message from any coordinator node; {@code link} leads back to that node. */
    public void receive(Outbox<ToCoordinator> link, ToReplica message, long now) {
        if (message instanceof ToReplica.Announce && outranksLeader(message.term(), now)) {
            leader = new LeaderContact(message.term(), link, sent + 1);
            leaderSeenAt = now;
        }
        if (leader != null && leader.term() == message.term()) {
            switch (message) {
                case ToReplica.Announce announce -> {
                    leader.announced(announce, link, now);
                    nameInUse = false;
                    nextRenewalAt = now;
                }
                case ToReplica.Grant grant -> granted(leader, grant, now);
                case ToReplica.NameInUse _ -> nameInUse = true;
                case ToReplica.PullFrom pull -> effects.sourcesChanged(pull.sources());
            }
        }
        tick(now);
    }

    /** Reports {@link ImportPlan#holdings}, or null when the store cannot be vouched for. */
    public void holdingsChanged(@Nullable Holdings held, long now) {
        if (!Objects.equals(held, holdings)) {
            boolean news = held == null
                    || holdings == null
                    || held.lastFork() != holdings.lastFork()
                    || held.newest() != holdings.newest()
                    || held.complete() != holdings.complete()
                    || held.holdsTip(tipOrder) != holdings.holdsTip(tipOrder);
            holdings = held;
            nextRenewalAt = news ? now : nextRenewalAt;
        }
        tick(now);
    }

    /** A chain that was given to {@link SessionEffects#remember} is durable. One that serves tells by its holdings. */
    public void chainStored(Chain stored, long now) {
        boolean news = stored.headOrder() != storedHead && state != ReplicaState.SERVING;
        storedHead = stored.headOrder();
        nextRenewalAt = news ? now : nextRenewalAt;
        tick(now);
    }

    /** Tells the operator, through the fleet's status, what keeps this replica from importing. */
    public void troubleChanged(@Nullable String description) {
        trouble = description;
    }

    /** Decides, once and within a bounded time, for requests that arrived before {@code now} was read. */
    public void confirm(Consumer<Confirmation> callback, long now) {
        reads.await(callback, sent + 1, now);
        tick(now);
    }

    /** Stops answering for good, and returns the lease. Requests that were already admitted may finish. */
    public void leave(long now) {
        leaving = true;
        nextRenewalAt = now;
        tick(now);
    }

    public long nextDeadlineNanos() {
        return deadline;
    }

    public void tick(long now) {
        Refusal refusal = refusal(now);
        // A lease outlives a brief removal for silence, but nothing else.
        if (refusal != null && (refusal != Refusal.CATCHING_UP || !holdsTip())) {
            reads.endLeaseBy(now, now);
        }
        reads.advance(refusal, now);
        show(reads.permit(), refusal);

        // Reads that arrive while a renewal is in flight share the next one.
        if (reads.needRenewalAfter(sent)) {
            nextRenewalAt =
                    Math.min(nextRenewalAt, answered == sent ? now : sentAt + (sent - answered) * OVERLAP_AFTER);
        }
        if (leader != null && now >= nextRenewalAt) {
            renew(leader, now);
        }
        deadline = reads.nextDeadline(now);
        deadline = Math.min(deadline, leader == null ? Timing.NEVER : nextRenewalAt);
        deadline = Math.min(deadline, isCutOff(now) ? Timing.NEVER : grantedAt + CUT_OFF_AFTER);
    }

    private boolean outranksLeader(long term, long now) {
        return leader == null || term > leader.term() || now - leaderSeenAt > FORGET_TERM_AFTER;
    }

    private void granted(LeaderContact from, ToReplica.Grant grant, long now) {
        if (!from.accept(grant, now)) {
            return;
        }
        grantedAt = now;
        confirmedAt = grant.renewal().sentAt();
        leaderSeenAt = now;
        answered = grant.renewal().number();
        nameInUse = false;
        if (leaving && grant.state() == ReplicaState.GONE && state != ReplicaState.GONE) {
            effects.left();
        }
        state = grant.state() == ReplicaState.GONE && !leaving ? ReplicaState.CATCHING_UP : grant.state();
        if (grant.update() != null) {
            update(grant.update());
        }
        boolean inStep = chain.version() == grant.chainVersion();
        if (grant.urgent() || (!inStep && answered == sent)) {
            nextRenewalAt = now;
        }

        Tip tip = chain.tip();

        if (tip != null && tip.epoch() == grant.epoch() && refusal(now) == null) {
            reads.granted(tip, chain, grant, from.clock(), now);
        } else {
            reads.endLeaseBy(from.clock().earliest(grant.until()), now);
        }
    }

    private void update(ChainUpdate update) {
        Chain updated = update.applyTo(chain);
        if (updated.equals(chain)) {
            return;
        }
        if (update instanceof ChainUpdate.Copy) {
            reads.forgetTip();
        }
        chain = updated;
        tipOrder = chain.tipOrder();
        // A plan made from a chain that went back would discard served blocks.
        if (!regressed()) {
            newestHeard = chain;
            effects.remember(chain);
            effects.chainChanged(chain);
        }
    }

    private void renew(LeaderContact to, long now) {
        sentAt = now;
        nextRenewalAt = now + Timing.RENEWAL_INTERVAL;
        boolean distrust = regressed() && to.lastGrant() > 0;
        to.link()
                .send(new ToCoordinator.Renewal(
                        self.id(),
                        incarnation,
                        to.term(),
                        ++sent,
                        now,
                        to.heardStamp(),
                        to.lastGrant(),
                        chain.version(),
                        distrust ? 0 : storedHead,
                        distrust ? null : holdings,
                        distrust
                                ? "it has seen epoch " + newestHeard.epoch() + ", which this coordinator lacks"
                                : trouble,
                        to.introduced() ? null : hello(to, now),
                        leaving));
    }

    private ToCoordinator.Hello hello(LeaderContact to, long now) {
        Chain newer = to.isBehind(newestHeard) ? newestHeard : null;
        List<Hash> held = newestHeard.newerThanTip().stream()
                .map(Registered::hash)
                .filter(hash -> newestHeard.branch(hash).stream()
                        .allMatch(entry -> entry.served() || effects.hasFile(entry.block())))
                .toList();
        boolean inContact = now - confirmedAt < CUT_OFF_AFTER;
        return new ToCoordinator.Hello(
                self,
                readMode,
                new ToCoordinator.Memory(
                        chain.mark(),
                        inContact,
                        state == ReplicaState.SERVING,
                        newestHeard.version() == 0,
                        newer,
                        held));
    }

    private @Nullable Refusal refusal(long now) {
        if (leaving) {
            return Refusal.LEAVING;
        } else if (isCutOff(now)) {
            return nameInUse ? Refusal.NAME_IN_USE : Refusal.CUT_OFF;
        } else if (regressed()) {
            return Refusal.EPOCH_REGRESSED;
        } else if (chain.tip() == null) {
            return Refusal.NO_TIP;
        } else if (state == ReplicaState.BENCHED) {
            return Refusal.BENCHED;
        }
        return state == ReplicaState.SERVING && holdsTip() ? null : Refusal.CATCHING_UP;
    }

    private boolean isCutOff(long now) {
        return now - grantedAt >= CUT_OFF_AFTER;
    }

    private boolean regressed() {
        return chain.epoch() < newestHeard.epoch();
    }

    private boolean holdsTip() {
        return holdings != null && holdings.holdsTip(tipOrder);
    }

    private void show(@Nullable ReadPermit permit, @Nullable Refusal refusal) {
        if (!Objects.equals(permit, shownPermit)) {
            shownPermit = permit;
            effects.permitChanged(permit);
        }
        if (refusal != shownRefusal || state != shownState) {
            shownRefusal = refusal;
            shownState = state;
            effects.standingChanged(state, refusal);
        }
    }
}
