package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
 * record, and after a failure, the leader stores the claim and reads the newest record, as a founder does. A record of its own generation
 * shows that this has been done.
 */
final class StateRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(StateRecorder.class);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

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
    private long begunNanos;
    private int slowInARow;
    private boolean checked;
    private boolean busy;
    private boolean stopped;
    private @Nullable String trouble;

    StateRecorder(
            MemberContext member,
            Generation generation,
            Supplier<Checkpoint> committed,
            LongConsumer onWritten,
            Successor successor) {
        this.member = member;
        this.generation = generation;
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

    /** Why the last write failed, until one succeeds. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** Whether the last two records were slow, counting one that is under way. */
    boolean isSlow() {
        return slowInARow + (busy && hasTakenLong() ? 1 : 0) >= 2;
    }

    private boolean hasTakenLong() {
        return member.nanos() - begunNanos > SLOW_NANOS;
    }

    private void writeNewest() {
        if (busy || stopped || written == wanted) {
            return;
        }
        busy = true;
        begunNanos = member.nanos();
        if (checked) {
            record();
        } else {
            ArchiveCall.then(archive.newestSoundRecord(), thread, this::claimUnlessOwn, this::failed);
        }
    }

    private void claimUnlessOwn(Optional<Checkpoint> newest) {
        if (stopped) {
            return;
        }
        if (newest.isPresent() && newest.get().position().generation() == generation.number()) {
            record();
        } else {
            ArchiveCall.then(
                    archive.writeClaim(generation).thenCompose(_ -> archive.newestSoundRecord()),
                    thread,
                    this::check,
                    this::failed);
        }
    }

    private boolean isLeftBy(Checkpoint record) {
        StateFunctions states = member.states();
        return Candidates.isLeft(states.restores(committed.get().state()), states.restores(record.state()));
    }

    private void check(Optional<Checkpoint> newest) {
        if (stopped) {
            return;
        }
        if (newest.filter(this::isLeftBy).isPresent()) {
            successor.foundAbove(0, "the fleet has been restored without it");
        } else if (1 + member.peers().heardSinceLastMove() < member.group().majority()) {
            failed("most nodes have been silent since one was replaced");
        } else {
            record();
        }
    }

    private void record() {
        checked = true;
        long number = wanted;
        Checkpoint record = committed.get();
        ArchiveCall.then(
                archive.writeRecord(record),
                thread,
                highestClaim -> {
                    if (highestClaim <= record.position().generation()) {
                        succeeded(number);
                    } else if (!stopped) {
                        successor.foundAbove(highestClaim, "the archive has a claim of generation " + highestClaim);
                    }
                },
                this::failed);
    }

    private void succeeded(long number) {
        if (trouble != null) {
            LOG.info("the archive takes records again");
            trouble = null;
        }
        written = number;
        slowInARow = hasTakenLong() ? slowInARow + 1 : 0;
        if (!stopped) {
            onWritten.accept(number);
        }
        resume();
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
