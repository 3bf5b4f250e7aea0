package tipfleet.protocol.poll;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;

/**
 * Decides which tip one coordinator node names to polls. That is the last start that it has applied, unless some front
 * still has its {@link TipLease} on the one before.
 *
 * <pre>
 *   applies T1's start      recalls T0      the last front gives T0 up, or is counted out
 *          |--------------------|---------------------------|
 *      names T0, and grants     names T0, and grants nothing        names T1, and grants
 * </pre>
 *
 * <p>To the rest of the protocol, that is only a node that applies a start late, as any may. So leases need nothing from
 * the leader or the log, and last through elections and recoveries.
 *
 * <p>Calls must not overlap. After each, the host arranges a {@link #tick} at {@link #nextDeadlineNanos}.
 */
public final class LeaseGrantor {
    /** A lease that has not been renewed for this long is counted out, so that the next tip need not wait for it. */
    private static final long OVERDUE = 2 * TipLease.RENEWAL_INTERVAL;

    /** How often the peers' clocks are read during a count. */
    private static final long READING_INTERVAL = 10 * Timing.MILLISECOND;

    /**
     * No lease is granted while tips come closer together than this. Each node's leases would end at other moments, so the nodes
     * would leapfrog each other's tips, and no poll would find two that agree.
     */
    private static final long QUICK_TIPS = 3 * TipLease.WAIT / 2;

    /** Stands for whoever has leases from an earlier process with this node's name. */
    private static final Outbox<Long> FORGOTTEN = _ -> {};

    /** What a grantor asks of its host. No method may block, or call the grantor before returning. */
    public interface Host {
        /** The last start that the node has applied; null while it must be silent. */
        @Nullable
        PollAnswer applied();

        /** The number of the node's own next poll. */
        long nextPoll();

        /** Has the node poll its peers. Their replies go to {@link #heardClock}. Only {@link #tick} calls it. */
        void pollPeers();
    }

    /** What to reply. The answer is null while the node is silent. */
    public record Decision(@Nullable PollAnswer answer, PollReceipt receipt) {}

    private final ClockId own;
    private final boolean alone;
    private final boolean grants;
    private final Host host;

    /** The leases on the named tip, oldest first, by the link on which each can be recalled. */
    private final Map<Outbox<Long>, Countdown> leases = new LinkedHashMap<>();

    private final Map<String, Long> peerMachines = new HashMap<>();
    private @Nullable TipId named;
    private @Nullable TipId lastApplied;
    private long appliedAt = Timing.LONG_AGO;
    private long tipsAreQuickUntil = Timing.LONG_AGO;
    private boolean begun;
    private boolean recalling;
    private long readAt = Timing.LONG_AGO;

    /**
     * @param alone the node is the whole coordinator, so it has no second clock and has never granted a lease
     * @param grants whether the operator allows leases. If not, the node still waits for any that its last process granted
     */
    public LeaseGrantor(ClockId own, boolean alone, boolean grants, Host host) {
        this.own = own;
        this.alone = alone;
        this.grants = grants && !alone;
        this.host = host;
    }

    /** To recall a lease, the front is later sent the {@link TipId#rank} of its tip. */
    public Decision polled(Outbox<Long> front, Poll poll, long now) {
        Poll.LeaseRequest request = poll.lease();
        if (request != null && isGivenUp(request)) {
            leases.remove(front);
        }
        PollAnswer answer = answer(now);
        Long leaseFrom = null;
        if (request != null
                && answer != null
                && !recalling
                && now >= tipsAreQuickUntil
                && !isGivenUp(request)
                && mayGrant(request)) {
            leases.remove(front);
            leases.put(front, new Countdown(host.nextPoll(), request.machine() != own.machine(), now));
            leaseFrom = request.sentAt();
        }
        return new Decision(answer, new PollReceipt(poll.number(), now, leaseFrom));
    }

    /** Takes each reply to this node's own polls. */
    public void heardClock(String node, ClockId clock, PollReceipt receipt, long now) {
        if (clock.equals(own)) {
            return;
        }
        peerMachines.put(node, clock.machine());
        boolean sharesClock = clock.machine() == own.machine();
        leases.values().removeIf(count -> !(count.remote && sharesClock) && count.endsWith(clock, receipt, now));
    }

    /** Also call it when {@link Host#applied} has changed. */
    public void tick(long now) {
        answer(now);
        if (now >= nextDeadlineNanos()) {
            readAt = now;
            host.pollPeers();
        }
    }

    public long nextDeadlineNanos() {
        if (leases.isEmpty()) {
            return Timing.NEVER;
        }
        long countFrom =
                recalling ? Timing.LONG_AGO : leases.values().iterator().next().since + OVERDUE;
        return Math.max(countFrom, readAt + READING_INTERVAL);
    }

    /** The fronts that have a lease from this node, or have not been counted out yet. */
    public int holders() {
        return leases.size();
    }

    private @Nullable PollAnswer answer(long now) {
        PollAnswer applied = host.applied();
        if (applied == null) {
            return null;
        }
        if (!applied.tip().equals(lastApplied)) {
            tipsAreQuickUntil = now - appliedAt < QUICK_TIPS ? now + QUICK_TIPS : tipsAreQuickUntil;
            appliedAt = lastApplied == null ? Timing.LONG_AGO : now;
            lastApplied = applied.tip();
        }
        if (!begun && !alone) {
            // Counted from catching up, since until then a process that this one replaces could still be granting.
            leases.put(FORGOTTEN, new Countdown(host.nextPoll(), false, now));
        }
        begun = true;
        if (leases.isEmpty()) {
            named = applied.tip();
            recalling = false;
        }
        if (applied.tip().equals(named)) {
            return applied;
        }
        TipId leased = named;
        if (!recalling && leased != null) {
            leases.keySet().forEach(front -> front.send(leased.rank()));
        }
        recalling = true;
        return leased != null && leased.generation() == applied.tip().generation()
                ? new PollAnswer(leased, applied.numbers())
                : null;
    }

    private boolean isGivenUp(Poll.LeaseRequest request) {
        return named != null && request.givenUp() >= named.rank();
    }

    /** Whichever peer is up must have a second clock, unless the front shares the first. */
    private boolean mayGrant(Poll.LeaseRequest request) {
        return grants && (request.machine() == own.machine() || !peerMachines.containsValue(own.machine()));
    }
}
