package tipfleet.storage.archive;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.runtime.os.FairTurns;

/**
 * Decides when each of a process's {@link RangeRead}s is sent, hedged, repeated or refused. It is pure: it is given the time and events, and
 * names the attempts to make. One thread may use it, and neither an attempt nor a result may call back into it.
 *
 * <p>A read takes a place under the {@link ReadLimit} in its client's turn, and keeps it through its retries and their pauses. Its copies
 * come out of the {@link RetryBudget}. Other requests, such as records of the tip and sealing, wait for neither, though their setbacks count
 * in both. So they go before queries.
 *
 * <p>A call needs all of its reads, so an overloaded store must get whole calls. Reads with one deadline count as one call. A client's oldest
 * call goes first, and a call that has had no turn in half of its time is refused before it has cost anything.
 *
 * <p>Once the queue has been long for half a second, and reads are throttled or take twice as long as usual, the store is full. A new call is then refused at once unless its turn would
 * come soon, and no read is hedged. The calls that get in so end before their clients send them again, which would keep the store full.
 */
final class ReadSchedule {
    /** One look-up reads several runs side by side. */
    private static final int FEW = 8;

    /** With a median of 25 ms and a p99 of 100, one read in 30 is hedged. */
    private static final double HEDGE_TIMES_USUAL = 2.5;

    /** A read gets its hedge delay once more for each so many bytes. */
    private static final int BYTES_FOR_A_DELAY = 1 << 20;

    /** The budget also earns as from an answer in each such time, so that a process with few reads gets it back after an outage. */
    private static final long EARNING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Two pages that meet make a queue of so many reads, so no shorter one counts as long. */
    private static final int BURST = 64;

    /** A shorter queue makes no client repeat its call. */
    private static final long LONG_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The limit needs less than this to open for a sudden load. */
    private static final long FULL_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A store counts as full for this long after a call was turned away, even if the queue empties for a moment. */
    private static final long FULL_FOR_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** With three reads of 40 ms, a call that waits so long still ends before a client repeats it, at 250 ms. */
    private static final long ADMITTED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** One request to the store. Its outcome goes to {@link #ended}, or nowhere once the read's deadline has passed. */
    record Attempt(Read read, long sentNanos) {}

    private enum State {
        WAITING,
        SENT,
        PAUSED,
        OVER
    }

    final class Read implements Runnable, Comparable<Read> {
        final RangeRead range;
        final CompletableFuture<Optional<byte[]>> result;
        private final long number = asked++;
        private final long askedNanos;
        private final long deadlineNanos;
        private State state = State.WAITING;
        private long dueNanos;
        private int attempts;
        private int underWay;

        private Read(RangeRead range, CompletableFuture<Optional<byte[]>> result, long deadlineNanos, long nowNanos) {
            this.range = range;
            this.result = result;
            this.deadlineNanos = deadlineNanos;
            askedNanos = nowNanos;
        }

        /** Its turn has come. */
        @Override
        public void run() {
            placed.add(this);
        }

        @Override
        public int compareTo(Read other) {
            int order = Long.compare(deadlineNanos, other.deadlineNanos);
            return order == 0 ? Long.compare(number, other.number) : order;
        }
    }

    private final String store;

    /** It is made once, since a full process refuses thousands of reads a second. */
    private final ArchiveBusyException refusal;

    private final boolean hedges;
    private final RandomGenerator random;
    private final Consumer<Attempt> attempts;
    private final ReadLimit limit = new ReadLimit();
    private final RetryBudget budget = new RetryBudget();
    private final HedgeDelay hedgeDelay = new HedgeDelay(HEDGE_TIMES_USUAL);
    private final FairTurns turns = new FairTurns(limit::places, FEW, TreeSet::new);
    private final Queue<Read> placed = new ArrayDeque<>();
    private final NavigableSet<Read> timed =
            new TreeSet<>(Comparator.<Read>comparingLong(read -> read.dueNanos).thenComparingLong(read -> read.number));

    /** The deadlines of calls that have had a read sent. */
    private final NavigableSet<Long> begun = new TreeSet<>();

    /** Those of calls that have been let in. */
    private final NavigableSet<Long> admitted = new TreeSet<>();

    private long asked;
    private long shortQueueNanos;
    private long fullUntilNanos = Long.MIN_VALUE;
    private boolean full;
    private long earnedNanos;

    /** @param store its name, for messages */
    ReadSchedule(String store, boolean hedges, RandomGenerator random, Consumer<Attempt> attempts) {
        this.store = store;
        refusal = new ArchiveBusyException("too many queries are waiting for the archive " + store);
        this.hedges = hedges;
        this.random = random;
        this.attempts = attempts;
    }

    /** Nothing more is sent for a result that its caller has cancelled. */
    void ask(RangeRead range, CompletableFuture<Optional<byte[]>> result, long deadlineNanos, long nowNanos) {
        age(nowNanos);
        Read read = new Read(range, result, deadlineNanos, nowNanos);
        if (deadlineNanos <= nowNanos) {
            timeOut(read);
            return;
        }
        if (!admits(read, nowNanos)) {
            refuse(read);
            return;
        }
        turns.take(range.client(), read);
        if (placed.isEmpty()) {
            setDue(read, nowNanos + (deadlineNanos - nowNanos) / 2);
        }
        sendPlaced(nowNanos);
    }

    void ended(Attempt attempt, ReadOutcome outcome, long nowNanos) {
        age(nowNanos);
        Read read = attempt.read();
        read.underWay--;
        if (outcome instanceof ReadOutcome.Failed failed && failed.setback() == Setback.THROTTLED) {
            limit.throttled();
        }
        if (read.state != State.SENT) {
            return;
        }
        switch (outcome) {
            case ReadOutcome.Answered(Optional<byte[]> bytes) -> {
                limit.answered((nowNanos - attempt.sentNanos()) / delays(read));
                budget.earn(1);
                hedgeDelay.answeredAfter((nowNanos - attempt.sentNanos()) / delays(read));
                release(read);
                read.result.complete(bytes);
            }
            case ReadOutcome.Failed failed -> setBack(read, failed, nowNanos);
        }
        sendPlaced(nowNanos);
    }

    /** A request that is no query's is about to be repeated. */
    void choreSetBack(Setback setback, long nowNanos) {
        age(nowNanos);
        if (setback == Setback.THROTTLED) {
            limit.throttled();
        }
        boolean _ = pay(true);
    }

    long nextDeadlineNanos() {
        return timed.isEmpty() ? Long.MAX_VALUE : timed.first().dueNanos;
    }

    void tick(long nowNanos) {
        age(nowNanos);
        while (nextDeadlineNanos() <= nowNanos) {
            Read read = timed.removeFirst();
            if (read.state == State.WAITING) {
                refuseUnlessBegun(read, nowNanos);
            } else if (read.deadlineNanos <= nowNanos) {
                release(read);
                timeOut(read);
            } else if (read.state == State.PAUSED) {
                sendUnlessDone(read, nowNanos);
            } else if (!read.result.isDone() && !full && pay(false)) {
                send(read, nowNanos);
            } else {
                setDue(read, read.deadlineNanos);
            }
            sendPlaced(nowNanos);
        }
    }

    private boolean admits(Read read, long nowNanos) {
        if (full
                && !admitted.contains(read.deadlineNanos)
                && isLonger(turns.ahead(read.range.client()), ADMITTED_WAIT_NANOS)) {
            fullUntilNanos = nowNanos + FULL_FOR_NANOS;
            return false;
        }
        note(admitted, read, nowNanos);
        return true;
    }

    private boolean isLonger(long queuedReads, long nanos) {
        return queuedReads > Math.max(BURST, limit.answersIn(nanos));
    }

    private static void note(NavigableSet<Long> calls, Read read, long nowNanos) {
        calls.add(read.deadlineNanos);
        while (calls.first() < nowNanos) {
            calls.removeFirst();
        }
    }

    private void age(long nowNanos) {
        limit.age(nowNanos);
        shortQueueNanos = isLonger(turns.queued(), LONG_QUEUE_NANOS) ? shortQueueNanos : nowNanos;
        full = (nowNanos - shortQueueNanos > FULL_AFTER_NANOS && limit.isStrained()) || nowNanos < fullUntilNanos;
        limit.setFull(full);
        long periods = (nowNanos - earnedNanos) / EARNING_NANOS;
        earnedNanos += periods * EARNING_NANOS;
        budget.earn((int) Math.min(periods, Short.MAX_VALUE));
    }

    /** Only a retry may use the budget's reserve, so hedges stop first. */
    private boolean pay(boolean isRetry) {
        boolean affordable = budget.canPay(isRetry);
        if (affordable) {
            budget.pay();
        }
        return affordable;
    }

    /** A read that fails for good still keeps its place for the pause, or a store that refuses at once would be asked as fast as before. */
    private void setBack(Read read, ReadOutcome.Failed failed, long nowNanos) {
        Setback setback = failed.setback();
        if (read.underWay > 0 && setback != Setback.FINAL) {
            return;
        }
        long resumeNanos = nowNanos + setback.pauseNanos(read.attempts, random);
        read.state = State.PAUSED;
        setDue(read, resumeNanos);
        if (read.result.isDone()
                || !setback.allowsAnother(read.attempts)
                || resumeNanos >= read.deadlineNanos
                || !pay(true)) {
            read.result.completeExceptionally(failed.failure());
        }
    }

    private void refuseUnlessBegun(Read read, long nowNanos) {
        if (nowNanos < read.deadlineNanos && begun.contains(read.deadlineNanos)) {
            setDue(read, read.deadlineNanos);
        } else {
            turns.withdraw(read.range.client(), read);
            refuse(read);
        }
    }

    private void refuse(Read read) {
        read.result.completeExceptionally(refusal);
    }

    private void sendPlaced(long nowNanos) {
        for (Read read = placed.poll(); read != null; read = placed.poll()) {
            sendUnlessDone(read, nowNanos);
        }
    }

    private void sendUnlessDone(Read read, long nowNanos) {
        if (read.result.isDone()) {
            release(read);
        } else if (read.deadlineNanos <= nowNanos) {
            release(read);
            refuse(read);
        } else {
            send(read, nowNanos);
        }
    }

    private void send(Read read, long nowNanos) {
        note(begun, read, nowNanos);
        read.state = State.SENT;
        read.attempts++;
        read.underWay++;
        setDue(read, hedges && read.underWay == 1 ? nowNanos + hedgeDelay.nanos() * delays(read) : read.deadlineNanos);
        attempts.accept(new Attempt(read, nowNanos));
    }

    private void release(Read read) {
        read.state = State.OVER;
        timed.remove(read);
        turns.release(read.range.client());
    }

    private void timeOut(Read read) {
        long millis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, read.deadlineNanos - read.askedNanos));
        read.result.completeExceptionally(new ArchiveAwayException(
                "cannot read %s in the archive %s: no answer in %d ms".formatted(read.range.key(), store, millis)));
    }

    private void setDue(Read read, long dueNanos) {
        timed.remove(read);
        read.dueNanos = Math.min(dueNanos, read.deadlineNanos);
        timed.add(read);
    }

    private static int delays(Read read) {
        return 1 + read.range.length() / BYTES_FOR_A_DELAY;
    }
}
