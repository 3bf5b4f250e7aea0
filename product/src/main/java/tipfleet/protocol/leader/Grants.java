package tipfleet.protocol.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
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

    /** A renewal that changes nothing waits this long for others, since each round costs every node packets. */
    private static final long GATHERING = 60 * Timing.MILLISECOND;

    private record Renewed(ToReplica.Receipt receipt, boolean nearlySilent) {}

    private final long term;
    private final Replay log;
    private final ServedTip served;
    private final HoldingCounts counts;
    private final Effects effects;
    private final RosterDeliveries rosters;

    private Map<Member, Renewed> inRound = new LinkedHashMap<>();
    private Map<Member, Renewed> awaitingRound = new LinkedHashMap<>();
    private long round;
    private long roundDueAt = Timing.NEVER;
    private long sequence;

    Grants(long term, Replay log, ServedTip served, HoldingCounts counts, Effects effects) {
        this.term = term;
        this.log = log;
        this.served = served;
        this.counts = counts;
        this.effects = effects;
        this.rosters = new RosterDeliveries(log);
    }

    void answerAfterRound(Member member, ToReplica.Receipt receipt, boolean hasNews, long now) {
        boolean nearlySilent = now - member.heardStamp > NEARLY_SILENT;
        awaitingRound.put(member, new Renewed(receipt, nearlySilent));
        boolean canWait = member.confirmed != null
                && !nearlySilent
                && !hasNews
                && member.chainVersion == log.chain().version();
        roundDueAt = Math.min(roundDueAt, now + (canWait ? GATHERING : 0));
    }

    void advance(long now) {
        rosters.advance((member, roster) -> send(member, false, null, roster, now), now);
        if (now >= nextRoundAt()) {
            inRound = awaitingRound;
            awaitingRound = new LinkedHashMap<>();
            roundDueAt = Timing.NEVER;
            effects.startRound(term, ++round);
        }
    }

    long nextDeadline() {
        return Math.min(nextRoundAt(), rosters.nextDeadline());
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
            send(member, renewed.nearlySilent(), chainNews, rosters.withGrant(member, now), now);
        });
    }

    /** Tells a replica of a change without being asked, if it has had a renewal confirmed in this term. */
    void push(Member member, long now) {
        send(member, false, log.eventsSince(member.chainVersion), null, now);
    }

    /** One round is open at a time, and a generation grants nothing before its first start. */
    private long nextRoundAt() {
        TipId started = log.state().started();
        boolean begun = started != null && started.generation() == Terms.generation(term);
        return begun && inRound.isEmpty() ? roundDueAt : Timing.NEVER;
    }

    private void send(
            Member member, boolean urgent, @Nullable ChainUpdate update, @Nullable RosterUpdate roster, long now) {
        ToReplica.Receipt renewal = member.confirmed;
        if (renewal == null || member.link == null) {
            return;
        }
        member.chainVersion = update == null ? member.chainVersion : update.toVersion();
        member.rosterVersion = roster == null ? member.rosterVersion : roster.toVersion();
        LedgerStatus ledger = log.state().ledgerStatus();
        member.link.send(new ToReplica.Grant(
                term,
                ++sequence,
                now,
                renewal,
                member.state,
                served.epoch(),
                log.state().tipBeforeWaitingChoice(),
                urgent,
                ledger != LedgerStatus.FOLLOWED,
                ledger == LedgerStatus.LOST,
                ledger == LedgerStatus.LOST ? log.state().unendedBranch() : null,
                counts.mostAreComplete(),
                log.chain().version(),
                update,
                roster));
    }
}
