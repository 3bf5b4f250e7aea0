package tipfleet.protocol.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.message.ToReplica;

/**
 * Everything that the leader promises goes out here.
 *
 * <p>A renewal is answered only after a quorum round that began after it arrived, and no grant reaches further than a
 * lease past such an arrival. A deposed leader can finish no round, so its grants end within a lease of the election.
 */
final class Grants {
    /** A replica whose last proof of hearing is this old is asked for another at once, before it counts as silent. */
    private static final long NEARLY_SILENT = Timing.SILENCE / 2;

    /** A renewal whose lease has time in hand waits this long for others, or rounds would run back to back. */
    private static final long GATHERING = 15 * Timing.MILLISECOND;

    private final long term;
    private final Replay log;
    private final Effects effects;
    private Map<Member, ToReplica.Receipt> inRound = new LinkedHashMap<>();
    private Map<Member, ToReplica.Receipt> awaitingRound = new LinkedHashMap<>();
    private long round;
    private long roundDueAt = Timing.NEVER;
    private long sequence;
    private long notBefore;
    private boolean exactStart;
    private long cap = Timing.NEVER;

    Grants(long term, Replay log, Effects effects) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        this.notBefore = log.tipStartsBy();
    }

    /** When the present tip may first be used. */
    long notBefore() {
        return notBefore;
    }

    /** No grant from now on reaches past this time. */
    void capAt(long time) {
        cap = time;
    }

    /** A new tip starts where the grants for the old one were capped. */
    void beginEpoch() {
        notBefore = cap;
        exactStart = true;
        cap = Timing.NEVER;
    }

    /** The chain has been replaced, with no handover. */
    void startOver() {
        notBefore = log.tipStartsBy();
        exactStart = false;
    }

    void answerAfterRound(Member member, ToReplica.Receipt renewal) {
        awaitingRound.put(member, renewal);
        boolean canWait = member.lease.lastUntil() - renewal.arrivedAt() > Timing.RENEWAL_INTERVAL;
        roundDueAt = Math.min(roundDueAt, renewal.arrivedAt() + (canWait ? GATHERING : 0));
    }

    /** Starts a round if one is due and none is open. */
    void advance(long now) {
        if (now >= nextDeadline()) {
            inRound = awaitingRound;
            awaitingRound = new LinkedHashMap<>();
            roundDueAt = Timing.NEVER;
            effects.startRound(term, ++round);
        }
    }

    long nextDeadline() {
        return inRound.isEmpty() ? roundDueAt : Timing.NEVER;
    }

    void roundConfirmed(long confirmedRound, long now) {
        if (confirmedRound < round) {
            return;
        }
        Map<Member, ToReplica.Receipt> covered = inRound;
        inRound = new LinkedHashMap<>();
        advance(now);
        covered.forEach((member, renewal) -> {
            member.confirmed = renewal;
            if (hasNoNews(member, renewal, now)) {
                return;
            }
            ChainUpdate update = log.eventsSince(member.chainVersion);
            boolean needsCopy =
                    update == null && member.chainVersion != log.chain().version();
            send(member, needsCopy ? new ChainUpdate.Copy(log.chain()) : update, now);
        });
    }

    /** Ends the round without answering its renewals, and without starting the next. */
    void abandonRound(long confirmedRound) {
        if (confirmedRound >= round) {
            inRound.clear();
        }
    }

    /** Tells a replica of a change without being asked, if it has had a renewal confirmed in this term. */
    void push(Member member, long now) {
        send(member, log.eventsSince(member.chainVersion), now);
    }

    /**
     * Its lease already runs to the cap, and whatever ends the handover is pushed. This spares the answers to a whole
     * fleet's acknowledgements, just when the leader is busiest.
     */
    private boolean hasNoNews(Member member, ToReplica.Receipt renewal, long now) {
        return cap > now
                && member.lease.end() == cap
                && member.isLoggedAsServing()
                && member.chainVersion == log.chain().version()
                && !isNearlySilent(member, renewal);
    }

    private static boolean isNearlySilent(Member member, ToReplica.Receipt renewal) {
        return renewal.arrivedAt() - member.heardStamp > NEARLY_SILENT;
    }

    private void send(Member member, @Nullable ChainUpdate update, long now) {
        ToReplica.Receipt renewal = member.confirmed;
        if (renewal == null || member.link == null) {
            return;
        }
        boolean joining = member.state == ReplicaState.SERVING && !member.isLoggedAsServing();
        ReplicaState state = joining ? ReplicaState.CATCHING_UP : member.state;
        long until = Math.min(cap, longestLease(member, state, renewal));
        member.lease.sent(++sequence, until);
        boolean cut = member.lease.end() > Math.max(until, now);
        member.chainVersion = update == null ? member.chainVersion : update.toVersion();
        member.link.send(new ToReplica.Grant(
                term,
                sequence,
                now,
                renewal,
                state,
                log.chain().epoch(),
                notBefore,
                exactStart,
                until,
                cut || isNearlySilent(member, renewal),
                log.chain().version(),
                update));
    }

    private static long longestLease(Member member, ReplicaState state, ToReplica.Receipt renewal) {
        return switch (state) {
            case SERVING -> member.readMode == ReadMode.LEASE ? renewal.arrivedAt() + Timing.LEASE : Timing.LONG_AGO;
            case BENCHED -> Timing.LONG_AGO;
            // One that was only briefly silent reads on under what it has left, until it has joined again.
            case CATCHING_UP, GONE -> member.lease.lastUntil();
        };
    }
}
