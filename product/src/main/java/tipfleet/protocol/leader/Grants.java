package tipfleet.protocol.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.RosterUpdate;

/**
 * Renews the replicas' leases, and carries the leader's news to them.
 *
 * <p>A renewal is answered only after a quorum round that began after it arrived. A deposed leader can finish no round,
 * so a replica that reaches only such a leader soon refuses.
 */
final class Grants {
    /** A replica whose last proof of hearing is this old is asked for another at once, before it counts as silent. */
    private static final long NEARLY_SILENT = Timing.SILENCE / 2;

    /** A renewal from a replica that has a lease waits this long for others, or rounds would run back to back. */
    private static final long GATHERING = 15 * Timing.MILLISECOND;

    /**
     * Limits the roster's entries to 50,000 a second. When 1,000 replicas all need the whole roster, encoding it for each
     * at once would keep the leader from their renewals.
     */
    private static final long NANOS_PER_ROSTER_ENTRY = 20_000;

    private record Renewed(ToReplica.Receipt receipt, boolean nearlySilent) {}

    private final long term;
    private final Replay log;
    private final ServedTip served;
    private final Effects effects;

    private Map<Member, Renewed> inRound = new LinkedHashMap<>();
    private Map<Member, Renewed> awaitingRound = new LinkedHashMap<>();
    private long round;
    private long roundDueAt = Timing.NEVER;
    private long sequence;
    private long rosterBudgetSpentUntil = Timing.LONG_AGO;

    Grants(long term, Replay log, ServedTip served, Effects effects) {
        this.term = term;
        this.log = log;
        this.served = served;
        this.effects = effects;
    }

    void answerAfterRound(Member member, ToReplica.Receipt receipt, long now) {
        boolean nearlySilent = now - member.heardStamp > NEARLY_SILENT;
        awaitingRound.put(member, new Renewed(receipt, nearlySilent));
        boolean canWait = member.confirmed != null && !nearlySilent;
        roundDueAt = Math.min(roundDueAt, now + (canWait ? GATHERING : 0));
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

    /** A generation grants nothing before its first start. */
    long nextDeadline() {
        TipId started = log.state().started();
        boolean begun = started != null && started.generation() == Terms.generation(term);
        return begun && inRound.isEmpty() ? roundDueAt : Timing.NEVER;
    }

    void roundConfirmed(long confirmedRound, long now) {
        if (confirmedRound < round) {
            return;
        }
        Map<Member, Renewed> covered = inRound;
        inRound = new LinkedHashMap<>();
        advance(now);
        covered.forEach((member, renewed) -> {
            member.confirmed = renewed.receipt();
            ChainUpdate update = log.eventsSince(member.chainVersion);
            boolean needsCopy =
                    update == null && member.chainVersion != log.chain().version();
            ChainUpdate chainNews = needsCopy ? new ChainUpdate.Copy(log.chain()) : update;
            send(member, renewed.nearlySilent(), chainNews, rosterNews(member, now), now);
        });
    }

    /** Tells a replica of a change without being asked, if it has had a renewal confirmed in this term. */
    void push(Member member, long now) {
        send(member, false, log.eventsSince(member.chainVersion), null, now);
    }

    private @Nullable RosterUpdate rosterNews(Member member, long now) {
        RosterUpdate update =
                rosterBudgetSpentUntil > now ? null : log.state().roster().since(member.rosterVersion);
        if (update != null) {
            member.rosterVersion = update.toVersion();
            rosterBudgetSpentUntil = Math.max(rosterBudgetSpentUntil, now - GATHERING)
                    + update.changes().size() * NANOS_PER_ROSTER_ENTRY;
        }
        return update;
    }

    private void send(
            Member member, boolean urgent, @Nullable ChainUpdate update, @Nullable RosterUpdate roster, long now) {
        ToReplica.Receipt renewal = member.confirmed;
        if (renewal == null || member.link == null) {
            return;
        }
        member.chainVersion = update == null ? member.chainVersion : update.toVersion();
        member.link.send(new ToReplica.Grant(
                term,
                ++sequence,
                now,
                renewal,
                member.state,
                served.epoch(),
                urgent,
                log.state().tooDeepFork() != null,
                log.chain().version(),
                update,
                roster));
    }
}
