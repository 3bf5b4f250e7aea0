package tipfleet.protocol.leader;

import static tipfleet.protocol.ReplicaState.BENCHED;
import static tipfleet.protocol.ReplicaState.CATCHING_UP;
import static tipfleet.protocol.ReplicaState.GONE;
import static tipfleet.protocol.ReplicaState.SERVING;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.roster.RosterEntry;

/** The leader's live replicas, and the rules for their states. States decide whom the tip waits for. */
final class Fleet {
    /** Looking for silent replicas visits them all, so it is not done more often than this. */
    private static final long SWEEP_SPACING = 20 * Timing.MILLISECOND;

    private final Replay log;
    private final RosterLog rosterLog;

    private final TipWaitAccounting tipWaits;
    private final Effects effects;
    private final HoldingCounts counts;
    private final SlowZones slowZones;
    private final Map<String, Member> members = new LinkedHashMap<>();
    /** Those that serve the last tip, and have said that they lack the choice that has not started yet. */
    private final Set<Member> unready = new LinkedHashSet<>();

    /** Until the others have reported to a new leader, a stuck replica seems to keep up with them. */
    private final long paceKnownAt;

    private long nextSweepAt;
    private long benchings;
    private long graceNanos;

    Fleet(
            long electedAt,
            HoldingCounts counts,
            Replay log,
            RosterLog rosterLog,
            TipWaitAccounting tipWaits,
            Effects effects) {
        this.tipWaits = tipWaits;
        this.log = log;
        this.rosterLog = rosterLog;

        this.effects = effects;
        this.counts = counts;
        this.slowZones = new SlowZones(counts);
        this.paceKnownAt = electedAt + Timing.RENEWAL_INTERVAL;
        this.nextSweepAt = electedAt;
        this.graceNanos = counts.shortGraceNanos(Timing.SECOND);
        for (RosterEntry entry : log.state().roster().entries()) {
            if (entry.state() != GONE) {
                add(new Member(entry, electedAt));
            }
        }
    }

    Collection<Member> members() {
        return members.values();
    }

    HoldingCounts counts() {
        return counts;
    }

    /** The newest block that all but a few of the serving replicas hold, outside a slow zone. */
    long heldByEnough() {
        return counts.heldByAllButFewOutside(slowZones.slow());
    }

    @Nullable
    String slowZone() {
        return slowZones.slow();
    }

    Set<Member> unready() {
        return unready;
    }

    long benchings() {
        return benchings;
    }

    /** The incarnation that has this id. It keeps the id until it is gone. */
    @Nullable
    Member find(String id) {
        return members.get(id);
    }

    Member add(Member member) {
        members.put(member.id, member);
        member.probation.joined(member.heardStamp);
        member.drained = log.state().isDrained(member.id);
        counts.recount(member, log.chain().lastFork());
        return member;
    }

    /** Frees its id. */
    void remove(Member member, long now) {
        move(member, GONE, now);
        members.remove(member.id);
    }

    /** Puts a member that has just been heard from where its report says that it belongs. */
    void place(Member member, long now) {
        counts.recount(member, log.chain().lastFork());
        if (member.state != SERVING) {
            member.probation.observe(member.holdsTip(log.tipOrder()), graceNanos, now);
        }
        ReplicaState state = rightfulState(member, now);
        if (member.state == BENCHED && state == SERVING) {
            member.probation.returned(now);
        }
        move(member, state, now);
        if (state == SERVING && !member.holdsTip(log.tipOrder())) {
            unready.add(member);
        } else {
            unready.remove(member);
        }
        nextSweepAt = Math.min(nextSweepAt, member.left ? now + SWEEP_SPACING : member.silentAt());
    }

    /** Sets and returns the grace for the choice that is being made. */
    long beginGrace(long spreadNanos) {
        graceNanos = counts.shortGraceNanos(spreadNanos);
        return graceNanos;
    }

    void bench(Member member, long now) {
        benchings++;
        member.probation.benched(now);
        move(member, BENCHED, now);
    }

    void drainChanged(Member member, long now) {
        member.drained = log.state().isDrained(member.id);
        counts.recount(member, log.chain().lastFork());
        if (member.drained && member.state != GONE) {
            move(member, BENCHED, now);
        }
    }

    void forked() {
        members.values().forEach(member -> counts.recount(member, log.chain().lastFork()));
    }

    /** Must follow each choice. Those who got to the tip before they could join, or lack it, move now. */
    void tipMoved(long now) {
        for (Member member : members.values()) {
            if (member.state != GONE && member.holdings != null) {
                place(member, now);
            }
        }
    }

    /** Removes the silent and those that have left, which frees their ids. */
    void advance(long now) {
        slowZones.advance(now);
        if (now < nextSweepAt) {
            return;
        }
        long next = Timing.NEVER;
        for (Member member : List.copyOf(members.values())) {
            if (member.state == GONE || now >= member.silentAt()) {
                remove(member, now);
            } else {
                next = Math.min(next, member.silentAt());
            }
        }
        nextSweepAt = Math.max(next, now + SWEEP_SPACING);
    }

    long nextDeadline() {
        return nextSweepAt;
    }

    /** How many entries of the settled log every live holder of this successor knows to be sealed. */
    long appliedByHoldersOf(Registered block) {
        long applied = Long.MAX_VALUE;
        for (Member member : members.values()) {
            if (member.state != GONE
                    && member.holdings != null
                    && member.progress(log.chain().lastFork()) >= block.order()) {
                applied = Math.min(applied, member.holdings.applied());
            }
        }
        return applied;
    }

    boolean isTipHeld() {
        long tipOrder = log.tipOrder();
        return members.values().stream().anyMatch(member -> member.state != GONE && member.holdsTip(tipOrder));
    }

    LivePeers livePeers(List<Peer> feeds) {
        List<Peer> replicas = new ArrayList<>();
        Set<String> serving = new LinkedHashSet<>();
        Map<String, Endpoint> queryPorts = new LinkedHashMap<>();
        for (Member member : members.values()) {
            if (member.link != null && member.state != GONE) {
                replicas.add(member.addresses.asPeer(member.id, member.site));
                queryPorts.put(member.id, member.addresses.queries());
                if (member.state == SERVING) {
                    serving.add(member.id);
                }
            }
        }
        return new LivePeers(feeds, replicas, serving, queryPorts);
    }

    private ReplicaState rightfulState(Member member, long now) {
        if (member.left) {
            return GONE;
        } else if (member.drained) {
            return BENCHED;

        } else if (member.state == SERVING) {
            boolean hasTime = member.holdings != null && !log.state().isStarted();
            return hasTime || member.holdsTip(log.tipOrder()) ? SERVING : CATCHING_UP;
        } else if (isKeptOutWithItsZone(member, now)) {
            return member.state == BENCHED || isFit(member) ? BENCHED : CATCHING_UP;
        } else if (member.state == BENCHED && member.holdings != null) {
            boolean mayReturn =
                    (member.probation.isOver(now) || counts.needsTheBenched(slowZones.slow())) && now >= paceKnownAt;
            return isFit(member) && (mayReturn || counts.mostAreBenched()) ? SERVING : BENCHED;
        }
        return isFit(member) ? SERVING : CATCHING_UP;
    }

    private boolean isKeptOutWithItsZone(Member member, long now) {
        return member.zone().equals(slowZones.slow())
                && !member.probation.isOverInASlowZone(now)
                && !counts.needsTheBenched(member.zone());
    }

    /** It holds the tip, and would not hold back a block that most already have. */
    private boolean isFit(Member member) {
        if (member.holdings == null || !member.holdsTip(log.tipOrder())) {
            return false;
        }
        long pace = counts.heldByHalf();
        return (member.holdings.complete() || !counts.anyComplete())
                && (pace <= log.tipOrder() || member.progress(log.chain().lastFork()) >= pace);
    }

    private void move(Member member, ReplicaState state, long now) {
        if (member.state != state) {

            boolean served = member.state == SERVING;
            member.state = state;
            if (served) {
                unready.remove(member);
                tipWaits.stoppedServing(member);
            }
            counts.recount(member, log.chain().lastFork());
            rosterLog.changed(member, now);
            effects.peersChanged();
        }
    }
}
