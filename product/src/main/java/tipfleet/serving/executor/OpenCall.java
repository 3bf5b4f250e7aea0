package tipfleet.serving.executor;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.DiskWaits;
import tipfleet.serving.answer.Recipient;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Round;
import tipfleet.storage.search.Supply;

/**
 * A call that its first run on the loop did not settle. It keeps a pin of its snapshot and all that it has learned, and at any time waits
 * for one thing: a round of needs, the disk, or a {@link ThreadRun}. Its loop owns it.
 */
final class OpenCall {
    /** Each round runs the whole call again, so one with more is costly. A search of a year's headers by time takes 24. */
    private static final int MOST_ROUNDS = 48;

    private final SnapshotAnswers owner;
    private final SnapshotSource source;
    private final Call call;
    private final Admitted admitted;
    private final Recipient recipient;
    private final QueryReads reads;
    private final long deadlineNanos;

    private FairBudget.@Nullable Holding places;
    private @Nullable Round round;
    private @Nullable ThreadRun run;
    private int rounds;
    private int diskWaits;
    private boolean hung;
    private boolean ended;

    /** It takes a pin of its own. */
    OpenCall(
            SnapshotAnswers owner,
            Call call,
            Admitted admitted,
            Recipient recipient,
            QueryReads reads,
            long deadlineNanos) {
        this.owner = owner;
        this.source = owner.source;
        this.call = call;
        this.admitted = pinned(admitted);
        this.recipient = recipient;
        this.reads = reads;
        this.deadlineNanos = deadlineNanos;
    }

    /** Runs the call again, or for the first time. */
    void resume() {
        freePlaces();
        if (ended) {
            return;
        } else if (!recipient.isWaiting()) {
            refuse(Refusals.TOO_SLOW);
        } else if (SnapshotAnswers.hasLongBody(call)) {
            runOn(source.readers);
        } else {
            proceed(owner.runOnLoop(call, admitted, reads), true);
        }
    }

    /** Does what a run has left to do. */
    private void proceed(RunResult result, boolean ranOnLoop) {
        switch (result) {
            case RunResult.Answered answered -> {
                try {
                    owner.deliver(call, admitted, recipient, answered, ranOnLoop);
                } finally {
                    end();
                }
            }
            case RunResult.Failed(Refused refused) -> refuse(refused);
            case RunResult.Stopped stopped -> awaitWhatItLacks(stopped);
        }
    }

    /** Call it every tenth of a second or so. */
    void checkDeadline(long nowNanos) {
        if (run == null) {
            if (nowNanos - deadlineNanos > 0 || !recipient.isWaiting()) {
                refuse(round == null ? Refusals.TOO_SLOW : Refusals.NO_HISTORY);
            }
            return;
        }
        if (!hung && run.isHung(nowNanos)) {
            hung = true;
            source.hungReads.incrementAndGet();
        }
        Refused overdue = run.overdue(nowNanos);
        if (overdue != null) {
            refuse(overdue);
        }
    }

    void refuse(Refused refused) {
        if (!ended) {
            end();
            recipient.refused(
                    refused.equals(Refusals.NO_HISTORY) && reads.isOwedByLink() ? Refusals.NEEDS_UNMET : refused);
        }
    }

    /** Frees all that it holds, and tells nobody. A thread that is still running it keeps it on its loop's list, to be seen as hung. */
    void end() {
        if (!ended) {
            ended = true;
            freePlaces();
            admitted.close();
            if (round != null) {
                round.cancel();
            }
        }
        if (run != null) {
            run.abandon();
        } else {
            owner.forget(this);
        }
    }

    void awaitWhatItLacks(RunResult.Stopped stopped) {
        Round lacked = reads.takeRound();
        if (stopped == RunResult.Stopped.COSTLY || (lacked != null && rounds == MOST_ROUNDS)) {
            recipient.turnedCostly();
            runOn(source.costly);
        } else if (lacked != null) {
            // Any pages that the disk is fetching arrive meanwhile.
            await(lacked);
        } else if (stopped == RunResult.Stopped.LACKING) {
            refuse(source.failed(new IllegalStateException(call.target() + " stopped, and noted no need")));
        } else if (stopped == RunResult.Stopped.DISK_FETCHING && diskWaits < DiskWaits.MOST_TRIES) {
            if (takePlaces(false, 0)) {
                source.waits.suspendedForDisk(call);
                owner.disk.retry(diskWaits++, () -> owner.whenFree(this::resume));
            }
        } else {
            source.waits.leftLoopForDisk();
            runOn(source.diskReaders);
        }
    }

    private void await(Round lacked) {
        long nowNanos = System.nanoTime();
        NeedSource link = recipient.needs();
        if (nowNanos - deadlineNanos > 0) {
            refuse(Refusals.NO_HISTORY);
        } else if (link == null && rounds == 0 && !owner.ownRounds.admits(call.client())) {
            refuse(Refusals.OVERLOADED);
        } else if (takePlaces(lacked.readsArchive(), lacked.rangeBytes())) {
            if (rounds++ == 0) {
                recipient.waitsElsewhere();
            }
            round = lacked;
            if (link == null) {
                owner.ownRounds.begun(call.client());
            }
            var _ = lacked.start(link, call.client(), deadlineNanos)
                    .whenComplete(
                            (supplies, _) -> owner.whenFree(() -> arrived(lacked, link != null, nowNanos, supplies)));
        }
    }

    /** @param supplies null if the round has failed */
    private void arrived(Round lacked, boolean hadLink, long begunNanos, @Nullable List<Supply> supplies) {
        if (!hadLink) {
            owner.ownRounds.ended(call.client(), begunNanos, System.nanoTime());
        }
        source.waits.ended(call, lacked, hadLink);
        round = null;
        if (supplies == null) {
            refuse(Refusals.NO_HISTORY);
        } else {
            reads.learn(lacked, supplies);
            resume();
        }
    }

    /** Refuses the call if there is no room. */
    private boolean takePlaces(boolean readsArchive, long askedBytes) {
        places = source.suspended.tryTake(call.client(), readsArchive, reads.keptBytes() + askedBytes);
        if (places == null) {
            refuse(Refusals.OVERLOADED);
        }
        return places != null;
    }

    private void freePlaces() {
        if (places != null) {
            places.close();
            places = null;
        }
    }

    private void runOn(Workers workers) {
        if (ended) {
            return;
        }
        run = new ThreadRun(source, owner.loop, call, recipient, reads, workers, deadlineNanos);
        if (!run.start(pinned(admitted), result -> owner.whenFree(() -> cameBack(result)))) {
            run = null;
            refuse(Refusals.OVERLOADED);
        }
    }

    private void cameBack(RunResult result) {
        run = null;
        if (hung) {
            source.hungReads.decrementAndGet();
        }
        if (ended) {
            owner.forget(this);
        } else {
            proceed(result, false);
        }
    }

    private static Admitted pinned(Admitted admitted) {
        if (!admitted.snapshot().tryRetain()) {
            throw new IllegalStateException("the gate admitted " + admitted.tip() + " without a pin");
        }
        return admitted;
    }
}
