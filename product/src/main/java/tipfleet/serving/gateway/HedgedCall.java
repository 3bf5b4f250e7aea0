package tipfleet.serving.gateway;

import static tipfleet.serving.answer.CallDeadline.PATIENCE_NANOS;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.link.ReplicaLink;
import tipfleet.serving.query.CostClass;

/**
 * One client's call, which several replicas may be working on at once. Its event loop owns it.
 *
 * <p>The call and the poll that proves its tip travel side by side. The call names the block that the last poll found,
 * and its answer is kept until a poll that was sent after the call arrived has found the same block (P2). For example:
 *
 * <pre>
 * the last poll found 8 | call arrives, names 8 | replica answers from 8 | poll finds 9 | call names 9 | answer passes
 * </pre>
 *
 * Passing on the first answer would have been wrong, since another client may have seen 9 before this call arrived. The
 * second needs no new poll, even if the tip is 10 by then: 9 was the tip at a moment while the client was waiting.
 */
final class HedgedCall implements ProofQueue.Waiter, ReplicaLink.Waiter {
    /** A request that breaks replicas must not go round the whole fleet. */
    static final int MAX_ATTEMPTS = 5;

    /** Leaves attempts for the retries that refusals call for. */
    static final int MAX_HEDGES = 2;

    /**
     * What a costly call has left once a replica has lacked its history. That one may be cut off from the archive, but if the
     * archive hangs the next would wait as long again, and the refusal must come within 2 s (P3).
     */
    private static final long SECOND_CHANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Time for a sweep and its ping, whose answer shows that a replica is working and has not stalled. */
    private static final long PING_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * Forwarder.SWEEP_MILLIS);

    /** Longer than a read from the archive. A query that a live replica keeps for longer may be stuck on its disk. */
    static final long LONG_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Refusals whose cause the other replicas are likely to share. Asking again only might help, as a hedge might. */
    private static final Set<String> FLEET_WIDE = Set.of(
            Refusals.OVERLOADED.code(), Refusals.NO_HISTORY.code(), Refusals.TOO_SLOW.code(), Refusals.INDEXING.code());

    private final Call call;
    private final Recipient recipient;
    private final Forwarder forwarder;
    private final int level;
    private final long arrivedNanos;

    /** Those that name the present {@link #tip}, oldest first. */
    private final List<Attempt> attempts = new ArrayList<>(2);

    private @Nullable TipId tip;
    private boolean proved;
    /** Tells the recipient what holds at the present {@link #tip}, which may be a refusal. It waits for the proof. */
    private @Nullable Runnable outcome;

    private @Nullable Refused lastRefusal;
    private boolean ended;

    /** Whether it waits for room at a link. */
    private boolean queued;

    private long deadlineNanos;

    /** Whether any replica has found it costly. */
    private boolean costly;

    /** Its arrival, or if it is costly, when a replica was last working on it. */
    private long patientSinceNanos;

    HedgedCall(Call call, Recipient recipient, Forwarder forwarder) {
        this.call = call;
        this.recipient = recipient;
        arrivedNanos = call.deadline().arrivedNanos();
        patientSinceNanos = arrivedNanos;
        deadlineNanos = call.deadline().cheapNanos();
        this.forwarder = forwarder;
        level = forwarder.cache.level();
    }

    /** With no likely tip, nothing is asked until the poll has found one. */
    void begin(@Nullable TipId likelyTip) {
        tip = likelyTip;
        advance(forwarder.nowNanos(), false);
    }

    boolean hasEnded() {
        return ended;
    }

    @Override
    public void proved(TipId found) {
        proved = true;
        if (!found.equals(tip)) {
            rename(found);
        }
        if (outcome != null) {
            conclude(outcome);
        } else if (!isRunning()) {
            advance(forwarder.nowNanos(), false);
        }
    }

    @Override
    public void unproved(Refused why) {
        refuse(why);
    }

    @Override
    public CostClass cost() {
        return call.cost();
    }

    @Override
    public InetAddress client() {
        return call.client();
    }

    @Override
    public long latestStartNanos() {
        return patientSinceNanos + PATIENCE_NANOS;
    }

    @Override
    public void expired() {
        queued = false;
        if (needsAttempt(forwarder.nowNanos())) {
            refuse(Refusals.FLEET_FULL);
        }
    }

    @Override
    public void leftQueue(ReplicaLink link, long nowNanos) {
        queued = false;
        if (needsAttempt(nowNanos) && recipient.isWaiting() && link.isServing(nowNanos)) {
            takeNewestTip();
            send(link, nowNanos);
        } else {
            advance(nowNanos, false);
        }
    }

    void sweep(long nowNanos) {
        for (Attempt attempt : attempts) {
            if (!attempt.over) {
                attempt.link.probe(nowNanos, attempt.waitsElsewhere);
            }
        }
        advance(nowNanos, true);
    }

    /** Does whatever is due by now. A replica that has refused is asked again only if {@code mayRepeat}. */
    private void advance(long nowNanos, boolean mayRepeat) {
        if (ended || outcome != null || tip == null) {
            return;
        }
        if (!recipient.isWaiting()) {
            end();
        } else if (nowNanos - deadlineNanos > 0) {
            refuse(noAnswer());
        } else if (!hasHope(nowNanos)) {
            retry(nowNanos, mayRepeat);
        } else {
            if (costly) {
                patientSinceNanos = nowNanos;
                cancelRepeatedWork(nowNanos);
            }
            if (attempts.getLast().isLate(nowNanos)) {
                hedge(nowNanos);
            }
        }
    }

    /** A replica that stood still and has gone on is further with a costly call than one that was asked meanwhile. */
    private void cancelRepeatedWork(long nowNanos) {
        boolean working = false;
        for (Attempt attempt : attempts) {
            if (working) {
                attempt.cancel();
            }
            working |= attempt.turnedCostly && !attempt.over && attempt.link.silenceNanos(nowNanos) == 0;
        }
    }

    /** With no attempt that is likely to answer: asks the best replica there is, waits for one, or refuses. */
    private void retry(long nowNanos, boolean mayRepeat) {
        if (queued) {
            return;
        }
        if (lastRefusal != null && lastRefusal.code().equals(TipGate.UNKNOWN_TIP)) {
            if (!proved) {
                return;
            }
            takeNewestTip();
        }
        boolean spent = attempts.size() >= MAX_ATTEMPTS
                && attempts.stream().filter(attempt -> !attempt.cancelled).count() >= MAX_ATTEMPTS;
        if ((spent && !(costly && isRunning())) || (mayRepeat && isOutOfPatience(nowNanos))) {
            refuse(noAnswer());
            return;
        }
        if (spent) {
            return;
        }
        if (causeIsFleetWide() && forwarder.pool.isOverloaded() && !isRunning()) {
            refuse(noAnswer());
            return;
        }
        boolean extra = !attempts.isEmpty();
        ReplicaLink link =
                extra && !forwarder.budget.canPay(!causeIsFleetWide()) ? null : chooseForRetry(nowNanos, mayRepeat);
        if (link == null) {
            forwarder.watch(this);
            return;
        }
        if (extra) {
            forwarder.budget.pay();
            forwarder.metrics.retries.inc();
            forwarder.watch(this);
        }
        if (link.hasRoom(nowNanos)) {
            send(link, nowNanos);
        } else {
            queued = true;
            link.enqueue(this, nowNanos);
        }
    }

    private @Nullable ReplicaLink chooseForRetry(long nowNanos, boolean mayRepeat) {
        ReplicaLink fresh = choose(nowNanos, true, link -> !hasAsked(link));
        return fresh != null || !mayRepeat
                ? fresh
                : choose(nowNanos, true, link -> !isAt(link) && !link.isResting(cost(), nowNanos));
    }

    /** A later poll proves its tip to a call that is proved, and replicas keep an earlier tip only briefly. */
    private void takeNewestTip() {
        TipId newest = forwarder.proofs().lastTip();
        if (proved && newest != null && !newest.equals(tip)) {
            rename(newest);
        }
    }

    private void hedge(long nowNanos) {
        for (Attempt attempt : attempts) {
            if (attempt.isBeingWorkedOn(nowNanos)) {
                return;
            }
        }
        if (attempts.size() > MAX_HEDGES
                || forwarder.pool.isOverloaded()
                || nowNanos - arrivedNanos >= PATIENCE_NANOS
                || !forwarder.budget.canPay(false)) {
            return;
        }
        // The machines of one zone may stall together, so the last hedge leaves it.
        boolean leavesZone = attempts.size() == MAX_HEDGES && forwarder.pool.reachesOtherZones();
        ReplicaLink link = choose(
                nowNanos,
                false,
                other -> !hasAsked(other)
                        && other.takesHedge(nowNanos)
                        && !(leavesZone && forwarder.pool.isNear(other)));
        if (link != null) {
            forwarder.budget.pay();
            link.hedged(nowNanos);
            forwarder.hedging.hedged();
            forwarder.metrics.hedges.inc();
            send(link, nowNanos);
        }
    }

    private @Nullable ReplicaLink choose(long nowNanos, boolean needed, Predicate<ReplicaLink> allowed) {
        return forwarder.chooser.choose(call.route(), nowNanos, forwarder.hedging.delayNanos(), needed, allowed);
    }

    private void send(ReplicaLink link, long nowNanos) {
        Attempt attempt = new Attempt(link, nowNanos);
        attempts.add(attempt);
        attempt.id = link.send(Objects.requireNonNull(tip), call, attempt, nowNanos);
        if (attempt.id == ReplicaLink.NOT_SENT) {
            attempt.over = true;
            forwarder.watch(this);
        } else {
            forwarder.sent(attempt);
        }
    }

    private boolean isOutOfPatience(long nowNanos) {
        return Math.max(nowNanos - patientSinceNanos, nowNanos - forwarder.replicas.lastServingNanos())
                >= PATIENCE_NANOS;
    }

    private boolean needsAttempt(long nowNanos) {
        return !ended && outcome == null && !hasHope(nowNanos);
    }

    private boolean hasHope(long nowNanos) {
        for (Attempt attempt : attempts) {
            if (!attempt.over && attempt.link.silenceNanos(nowNanos) < ReplicaLink.DEAD_SILENCE_NANOS) {
                return true;
            }
        }
        return false;
    }

    private boolean isRunning() {
        for (Attempt attempt : attempts) {
            if (!attempt.over) {
                return true;
            }
        }
        return false;
    }

    private boolean hasAsked(ReplicaLink link) {
        for (Attempt attempt : attempts) {
            if (attempt.link.equals(link)) {
                return true;
            }
        }
        return false;
    }

    private boolean isAt(ReplicaLink link) {
        return attempts.stream().anyMatch(attempt -> !attempt.over && attempt.link.equals(link));
    }

    private void rename(TipId newTip) {
        attempts.forEach(Attempt::cancel);
        attempts.clear();
        tip = newTip;
        outcome = null;
        lastRefusal = null;
    }

    private boolean causeIsFleetWide() {
        return lastRefusal != null && FLEET_WIDE.contains(lastRefusal.code());
    }

    /** While replicas serve, the client is told a cause that they share. */
    private Refused noAnswer() {
        Refused none = Refusals.NO_REPLICA;
        if (lastRefusal == null) {
            boolean full = forwarder.pool.isOverloaded() || (attempts.isEmpty() && forwarder.pool.serving() > 0);
            return full ? Refusals.FLEET_FULL : none;
        }
        String code = causeIsFleetWide() && forwarder.pool.serving() > 0 ? lastRefusal.code() : none.code();
        return new Refused(code, none.message() + " (the last said " + lastRefusal.code() + ")");
    }

    private void conclude(Runnable tell) {
        attempts.forEach(Attempt::cancel);
        outcome = tell;
        if (proved && !ended) {
            end();
            tell.run();
        }
    }

    private void refuse(Refused refused) {
        if (!ended) {
            end();
            recipient.refused(refused);
        }
    }

    private void end() {
        ended = true;
        attempts.forEach(Attempt::cancel);
    }

    /** One replica's chance to answer. */
    final class Attempt implements ReplicaLink.Caller {
        final long sentNanos;
        final long lateAtNanos;
        private final ReplicaLink link;
        private int id;
        private boolean waitsElsewhere;
        private boolean turnedCostly;
        private boolean over;
        private boolean cancelled;

        Attempt(ReplicaLink link, long sentNanos) {
            this.link = link;
            this.sentNanos = sentNanos;
            // Stalls come together when a block arrives, so a hedge is given less time than a first attempt.
            lateAtNanos = sentNanos
                    + Math.max(forwarder.hedging.delayNanos() / (isRunning() ? 2 : 1), link.leastHedgeDelayNanos());
        }

        boolean isLate(long nowNanos) {
            return nowNanos - lateAtNanos >= 0;
        }

        boolean isOver() {
            return over;
        }

        /**
         * Whether it is slow because of what it asks, and not because its replica has stalled. Another replica would
         * only repeat the work, and when old history is slow everywhere, such hedges are what overloads the fleet.
         */
        private boolean isBeingWorkedOn(long nowNanos) {
            long silenceNanos = link.silenceNanos(nowNanos);
            long delayNanos = forwarder.hedging.delayNanos();
            if (over) {
                return false;
            }
            if (costly || call.isRpc()) {
                return silenceNanos < delayNanos + PING_NANOS && (costly || nowNanos - sentNanos < LONG_WORK_NANOS);
            }
            return (waitsElsewhere || link.hasPassed(id))
                    && silenceNanos < delayNanos
                    && nowNanos - sentNanos < LONG_WORK_NANOS;
        }

        void turnedLate(long nowNanos) {
            if (!over) {
                forwarder.watch(HedgedCall.this);
                advance(nowNanos, false);
            }
        }

        @Override
        public InetAddress client() {
            return call.client();
        }

        @Override
        public void waitsElsewhere() {
            waitsElsewhere = true;
        }

        @Override
        public void turnedCostly() {
            // Said a second time, it means that the answer is arriving. Until then, work that has been done elsewhere
            // is kept.
            for (Attempt other : attempts) {
                if (!other.equals(this) && (turnedCostly || !other.turnedCostly)) {
                    other.cancel();
                }
            }
            turnedCostly = true;
            if (!costly) {
                costly = true;
                deadlineNanos = call.deadline().costlyNanos();
            }
        }

        @Override
        public void answered(boolean named, Answer given) {
            over = true;
            forwarder.budget.earn(1);
            forwarder.hedging.answered(forwarder.nowNanos() - sentNanos);
            TipId asked = Objects.requireNonNull(tip);
            if (named) {
                forwarder.cache.offer(asked, level, call, given);
            }
            conclude(() -> recipient.answered(named ? TipName.of(asked) : null, given));
        }

        @Override
        public void refused(Refused refused) {
            if (over) {
                // A broken link tells all of its calls, and an earlier one may have ended this.
                return;
            }
            over = true;
            lastRefusal = refused;
            // No other replica would do better.
            if (refused.equals(Refusals.GATEWAY_FULL)) {
                refuse(refused);
                return;
            } else if (refused.code().equals(Refusals.AHEAD_OF_TIP.code())) {
                conclude(() -> recipient.refused(refused));
                return;
            }
            long nowNanos = forwarder.nowNanos();
            // A full replica still answers most calls. A long rest would put them all on the next owner.
            link.rest(cost(), refused.code().equals(Refusals.OVERLOADED.code()) ? 0 : nowNanos - sentNanos, nowNanos);
            boolean lacksHistory = refused.code().equals(Refusals.NO_HISTORY.code());
            if (costly) {
                patientSinceNanos = causeIsFleetWide() && !lacksHistory ? arrivedNanos : nowNanos;
            }
            if (costly && lacksHistory) {
                deadlineNanos = Math.clamp(
                        nowNanos + SECOND_CHANCE_NANOS, call.deadline().cheapNanos(), deadlineNanos);
            }
            if (nowNanos - patientSinceNanos >= PATIENCE_NANOS && !hasHope(nowNanos)) {
                refuse(noAnswer());
            } else {
                advance(nowNanos, false);
            }
        }

        private void cancel() {
            if (!over) {
                over = true;
                cancelled = true;
                link.cancel(id);
            }
        }
    }
}
