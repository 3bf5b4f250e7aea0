package tipfleet.protocol.leader;

import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.log.Command;

/**
 * Moves the tip in three steps, during all of which the old tip is served.
 *
 * <pre>
 *   choose                       record                   start
 *     |------- commit ------------|---- the archive -------|------- commit -------|
 *                     replicas pin the new snapshot                        polls name it
 * </pre>
 *
 * <p>The record comes before the start, so the archive knows of every tip that was served while it was answering. It comes
 * after a commit, since the record of an entry that never committed is outranked by a later term's log that lacks it.
 *
 * <p>If the archive is late, the tip starts only when every node has synced the choice. Say A and B had it, and C did not.
 * B comes back with an old disk while A is down, and founds a generation with C, which never hears of that tip.
 *
 * <p>The leader chooses a block when all but the last few replicas hold it, so the record is written while those finish.
 * The start waits for both.
 *
 * <p>A new leader first finishes a choice that it finds unstarted. So does the first leader of a generation with its seed's
 * last choice, which the generation before may have served.
 */
final class TipChange {
    private enum Phase {
        IDLE,
        CHOOSING,
        RECORDING,
        STARTING
    }

    private final long term;
    private final Replay log;
    private final Effects effects;

    private final PagedEntries paged = new PagedEntries();

    private Phase phase;
    private long recordsAsked;
    /** The first record that has the last choice. */
    private long recordOfChoice;

    private long recordsWritten;
    private long recordsSynced;
    private long askedAt;
    private long unrecordedSince = Timing.NEVER;

    /** From a record that timed out until one is written, a tip that every node has synced does not wait for the archive. */
    private boolean archiveIsLate;

    /** The last leader may have started its tip without a record, so one is written in any case. */
    TipChange(long term, Replay log, Effects effects, long now) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        phase = log.state().isStarted() ? Phase.IDLE : Phase.RECORDING;
        recordChoice(now);
    }

    boolean isIdle() {
        return phase == Phase.IDLE;
    }

    PagedEntries paged() {
        return paged;
    }

    void choose(ChainEvent.TipMoved move) {
        phase = Phase.CHOOSING;
        effects.propose(term, new Command.ChooseTip(term, log.chain().lastFork(), move));
    }

    /** The choice has been applied. It had no effect if the ledger forked meanwhile. */
    void choiceCommitted(boolean chosen, long now) {
        phase = chosen ? Phase.RECORDING : Phase.IDLE;
        if (chosen) {
            recordChoice(now);
        }
    }

    void recordWritten(long number, long now) {
        recordsWritten = Math.max(recordsWritten, number);
        paged.recordWritten(number);
        archiveIsLate = false;
        unrecordedSince = recordsWritten == recordsAsked ? Timing.NEVER : now;
    }

    void syncedEverywhere(long number) {
        recordsSynced = Math.max(recordsSynced, number);
    }

    void startCommitted() {
        phase = Phase.IDLE;
    }

    /** Whether a choice has committed, and waits for nothing but replicas. */
    boolean isSafe() {
        return phase == Phase.RECORDING
                && (recordsWritten >= recordOfChoice || (archiveIsLate && recordsSynced >= recordOfChoice));
    }

    /** Whether the archive is late, and some node lacks the choice. */
    boolean needsArchive() {
        return phase == Phase.RECORDING && archiveIsLate && !isSafe();
    }

    void advance(long now) {
        archiveIsLate |= now >= nextDeadline();
    }

    void start() {

        phase = Phase.STARTING;
        effects.propose(term, new Command.StartTip(term, log.chain().epoch()));
    }

    /** When the archive will count as late. */
    long nextDeadline() {
        return phase == Phase.RECORDING && !archiveIsLate && !isSafe()
                ? askedAt + Timing.RECORD_PATIENCE
                : Timing.NEVER;
    }

    /** For how long a record has been waiting with none written. */
    long unrecordedNanos(long now) {
        return Math.max(0, now - unrecordedSince);
    }

    private void recordChoice(long now) {
        askedAt = now;
        recordOfChoice = recordsAsked + 1;
        writeRecord(now);
    }

    void writeRecord(long now) {
        unrecordedSince = Math.min(unrecordedSince, now);
        paged.recordAsked(++recordsAsked, log.chain());
        effects.writeRecord(term, recordsAsked);
    }
}
