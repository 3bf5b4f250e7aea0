package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.Candidates.Offer;

/**
 * Writes one leader's records to the archive. Owned by the log's thread.
 *
 * <p>One write is under way at a time, and each takes the newest committed state. So an archive that is slow or away
 * builds no queue, and is up to date one write after it returns.
 *
 * <p>A record counts only if the archive has no higher claim. Say B and C are replaced, and their old hosts boot and found
 * generation 3 while generation 2 runs on. Every later record of 2 ranks below those of 3, so the next founding would lose it.
 *
 * <p>A generation may have been founded without the archive, and so know nothing of a restore or of replaced nodes. So before its first
 * record, and after a failure, the leader <em>checks</em>: it stores the claim and reads the newest record, as a founder does. A record of its
 * own generation shows that this has been done, and so does the word of the founder or the last leader.
 *
 * <p>While no block reaches a leader, no record would show that a later generation runs elsewhere, or that the archive has gone back. So an
 * idle leader reads the newest record every second.
 */
final class StateRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(StateRecorder.class);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

    private static final long IDLE_NANOS = MILLISECONDS.toNanos(1000);

    /** With a node down, a block may wait for two records. */
    static final long SLOW_NANOS = MILLISECONDS.toNanos(1000);

    /** Ends the generation, and founds the next. */
    interface Successor {
        void foundAbove(int number, String reason);
    }

    private final MemberContext member;
    private final Generation generation;
    private final RecoveryArchive archive;
    private final TaskThread thread;
    private final Supplier<Checkpoint> committed;
    private final LongConsumer onWritten;
    private final Successor successor;
    private long wanted;
    private long written;
    private LogPosition writtenAt = LogPosition.START;
    private boolean lost;
    private long begunNanos;
    private int slowInARow;
    private boolean checked;
    private boolean cannotRead;
    private boolean busy;
    private boolean stopped;
    private @Nullable String trouble;
    private OptionalLong unreadableSinceNanos = OptionalLong.empty();

    StateRecorder(
            MemberContext member,
            Generation generation,
            boolean checked,
            Supplier<Checkpoint> committed,
            LongConsumer onWritten,
            Successor successor) {
        this.member = member;
        this.generation = generation;
        this.checked = checked;
        this.successor = successor;
        this.archive = member.host().archive();
        this.thread = member.host().logThread();
        this.committed = committed;
        this.onWritten = onWritten;
    }

    /** Numbers count up from 1. */
    void write(long number) {
        wanted = Math.max(wanted, number);
        writeNewest();
    }

    void stop() {
        stopped = true;
    }

    boolean isChecked() {
        return checked;
    }

    /** Why the last write failed, until one succeeds. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** For how long the looks of an idle leader have failed. */
    long unreadableNanos() {
        long now = member.nanos();
        return now - unreadableSinceNanos.orElse(now);
    }

    /** Whether its last try failed even before it came to write. */
    boolean cannotRead() {
        return cannotRead;
    }

    /** Whether the last two records were slow, counting one that is under way. */
    boolean isSlow() {
        return slowInARow + (busy && hasTakenLong() ? 1 : 0) >= 2;
    }

    private boolean hasTakenLong() {
        return member.nanos() - begunNanos > SLOW_NANOS;
    }

    private void writeNewest() {
        if (busy || stopped || (written == wanted && !lost)) {
            return;
        }
        busy = true;
        begunNanos = member.nanos();
        if (checked) {
            record();
        } else {
            ArchiveCall.then(archive.newestSoundRecord(), thread, this::claimUnlessOwn, reason -> {
                cannotRead = true;
                failed(reason);
            });
        }
    }

    private void claimUnlessOwn(Optional<Checkpoint> newest) {
        cannotRead = false;
        if (stopped) {
            return;
        }
        // An archive that has gone back may have lost moves too, and a claim finds that out.
        if (!lost && newest.isPresent() && newest.get().position().generation() == generation.number()) {
            record();
        } else if (newest.filter(this::isLeftBy).isPresent()) {
            left();
        } else {
            ArchiveCall.then(archive.writeClaim(generation), thread, this::claimed, this::failed);
        }
    }

    private void claimed(int rival) {
        ArchiveCall.then(archive.newestSoundRecord(), thread, newest -> check(newest, rival), this::failed);
    }

    private boolean isLeftBy(Checkpoint record) {
        Offer own = Offer.of(member.states(), committed.get(), "the leader's log");
        Offer recorded = Offer.of(member.states(), record, "the archive's record");
        return Candidates.isLeft(own.restores(), recorded.restores())
                || own.isSupersededBy(
                        recorded,
                        member.group().self(),
                        member.host().addresses().get());
    }

    private void check(Optional<Checkpoint> newest, int rival) {
        if (stopped) {
            return;
        }
        if (newest.filter(this::isLeftBy).isPresent()) {
            left();
        } else if (1 + member.peers().heardSinceLastMove() < member.group().majority()) {
            failed("most nodes have been silent since one was replaced");
        } else if (rival > generation.number()) {
            endIfOutbid(rival);
        } else {
            record();
        }
    }

    private void left() {
        successor.foundAbove(0, "the fleet has been restored or moved without it");
    }

    private void endIfOutbid(int claim) {
        if (!stopped && claim > generation.number()) {
            successor.foundAbove(claim, "the archive knows of generation " + claim);
        }
    }

    private void record() {
        checked = true;
        long number = wanted;
        Checkpoint record = committed.get().recordedAt(member.host().addresses().get());
        ArchiveCall.then(
                archive.writeRecordUnless(record, newest -> isBehind(record, newest)),
                thread,
                outcome -> outcome.ifPresentOrElse(highestClaim -> stored(record, number, highestClaim), this::behind),
                this::failed);
    }

    /** Only a leader that has been deposed, or whose majority has {@linkplain Tips forgotten something}, can be. */
    private boolean isBehind(Checkpoint own, Checkpoint newest) {
        StateFunctions states = member.states();
        return newest.position().generation() == generation.number()
                && (newest.position().isAfter(own.position())
                        || states.tips(own.state())
                                .lacks(states.tips(newest.state()).chosen()));
    }

    private void behind() {
        if (!stopped) {
            successor.foundAbove(0, "its log lacks the archive's newest record");
        }
    }

    private void stored(Checkpoint record, long number, int highestClaim) {
        if (highestClaim <= record.position().generation()) {
            writtenAt = record.position();
            succeeded(number);
        } else {
            endIfOutbid(highestClaim);
        }
    }

    private void succeeded(long number) {
        if (trouble != null) {
            LOG.info("the archive takes records again");
            trouble = null;
        }
        unreadableSinceNanos = OptionalLong.empty();
        boolean isNews = number > written;
        written = number;
        lost = false;
        slowInARow = hasTakenLong() ? slowInARow + 1 : 0;
        if (isNews && !stopped) {
            onWritten.accept(number);
        }
        lookLater(begunNanos);
        resume();
    }

    /** @param lastWrite when that began. Any later write ends the looks that follow it */
    private void lookLater(long lastWrite) {
        thread.schedule(
                () -> {
                    if (isIdleSince(lastWrite)) {
                        ArchiveCall.then(
                                archive.newestSoundRecord(),
                                thread,
                                newest -> looked(lastWrite, newest),
                                _ -> lookFailed(lastWrite));
                    }
                },
                IDLE_NANOS);
    }

    private void lookFailed(long lastWrite) {
        if (isIdleSince(lastWrite)) {
            unreadableSinceNanos = OptionalLong.of(unreadableSinceNanos.orElse(member.nanos()));
            lookLater(lastWrite);
        }
    }

    /** It goes by records and not by claims. To outbid a founder that is still at work would keep a restore from ever finishing. */
    private void looked(long lastWrite, Optional<Checkpoint> newest) {
        if (!isIdleSince(lastWrite)) {
            return;
        }
        unreadableSinceNanos = OptionalLong.empty();
        LogPosition found = newest.map(Checkpoint::position).orElse(LogPosition.START);
        // If no replica holds the tip, the record would only keep a backup that was put back from restoring.
        if (writtenAt.isAfter(found) && member.listener().isTipHeld()) {
            LOG.warn("the archive has lost the newest record, so it is written again");
            lost = true;
            checked = false;
            writeNewest();
        } else if (found.generation() > generation.number()) {
            endIfOutbid(found.generation());
        } else if (found.isAfter(writtenAt) && isBehind(committed.get(), newest.orElseThrow())) {
            behind();
        } else {
            lookLater(lastWrite);
        }
    }

    private boolean isIdleSince(long lastWrite) {
        return !stopped && !busy && begunNanos == lastWrite;
    }

    private void failed(String reason) {
        if (trouble == null) {
            LOG.warn("cannot record the tip in the archive, and will keep trying: {}", reason);
        }
        trouble = reason;
        checked = false;
        thread.schedule(this::resume, RETRY_NANOS);
    }

    private void resume() {
        busy = false;
        writeNewest();
    }
}
