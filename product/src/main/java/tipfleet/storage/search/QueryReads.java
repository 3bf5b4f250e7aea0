package tipfleet.storage.search;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.index.Index;

/**
 * What one query lacks, and what it has learned so far. A read that lacks something notes a {@link Need} here, and throws {@link
 * NotCoveredException}. The needs that were noted together make one {@link Round}, after which the read runs again.
 *
 * <ul>
 *   <li>A {@linkplain #suspending suspending} query stops as a whole, and holds no thread during the round.
 *   <li>A {@linkplain #waiting waiting} query has a thread, and repeats only the outermost {@link #step} that stopped.
 *   <li>Outside both, nobody hears of the need.
 * </ul>
 *
 * One thread at a time uses it.
 */
public final class QueryReads {
    private static final ScopedValue<QueryReads> CURRENT = ScopedValue.newInstance();

    /** A waiting query may read gigabytes, so between steps it forgets what it has learned beyond this. */
    private static final long MOST_KEPT_BYTES = 4 << 20;

    /** What a note of {@link #kept} counts as. */
    private static final int NOTE_BYTES = 1024;

    /** Makes a waiting query's rounds. */
    @FunctionalInterface
    public interface Waiter {
        /** Returns {@link Round#await}'s result. */
        List<Supply> await(Round round);
    }

    private @Nullable Map<Object, Object> notes;
    private @Nullable Supplies supplies;
    private @Nullable Round round;
    private volatile @Nullable Round lastTaken;
    private @Nullable Waiter waiter;
    private boolean inStep;
    private long keptBytes;

    private boolean knowsSealedHeight;
    private long sealedHeight;

    private boolean hasWaited;
    private long firstWaitNanos;
    private int timeChecks;
    private int repeatedTimeChecks;

    /** Runs background work, whose reads wait for the replica's own source until that time by {@link System#nanoTime}. */
    public static <T> T waiting(long deadlineNanos, Supplier<T> work) {
        return new QueryReads().waiting(round -> round.await(null, CurrentClient.get(), deadlineNanos), work);
    }

    /** Runs the query on a thread that may wait. A round that fails throws {@link HistoryUnavailableException}. */
    public <T> T waiting(Waiter rounds, Supplier<T> query) {
        waiter = rounds;
        beginWaiting();
        return run(query);
    }

    /** Runs the query once. If it stops, start the round of {@link #takeRound}, give its result to {@link #learn}, and run it again. */
    public <T> T suspending(Supplier<T> query) {
        return run(query);
    }

    /** The same with further bindings. One scope is cheaper than several nested ones. */
    public <T> T suspending(ScopedValue.Carrier scope, ScopedValue.CallableOp<T, RuntimeException> query) {
        beginRun();
        return scope.where(CURRENT, this).call(query);
    }

    /** What the last run lacked of other machines and threads. Null if nothing, as when it stopped only for the disk. */
    public @Nullable Round takeRound() {
        Round taken = round;
        round = null;
        if (taken != null) {
            lastTaken = taken;
            beginWaiting();
        }
        return taken;
    }

    /** Whether the call's link has failed the last round, or has yet to answer it. Any thread may ask. */
    public boolean isOwedByLink() {
        Round last = lastTaken;
        return last != null && last.isOwedByLink();
    }

    public void learn(Round ended, List<Supply> met) {
        for (int i = 0; i < met.size(); i++) {
            keptBytes += supplies().add(ended.needs().get(i), met.get(i));
        }
        // The result of another thread's work may be as large as a block's index.
        keptBytes += waiter != null && ended.awaitsWork() ? MOST_KEPT_BYTES : 0;
    }

    /** About how much memory it holds. */
    public long keptBytes() {
        return keptBytes;
    }

    /** Those of the query that this thread is running, if any. */
    public static @Nullable QueryReads current() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }

    /** The same, for a read that cannot go on without them. */
    public static QueryReads required() {
        QueryReads reads = current();
        if (reads == null) {
            throw new NotCoveredException();
        }
        return reads;
    }

    /** Whether this thread runs a {@linkplain #waiting waiting} query. */
    public static boolean mayWait() {
        QueryReads reads = current();
        return reads != null && reads.waiter != null;
    }

    /** Whether the present run has noted a search of that index as a need. */
    public static boolean lacksEntriesOf(Index kind) {
        QueryReads reads = current();
        return reads != null && reads.round != null && reads.round.searches(kind);
    }

    /**
     * The sealed height that a suspending query saw first. Were it to follow the present one, its searches would change, and it would lose
     * their results.
     */
    public static long sealedHeight(long present) {
        QueryReads reads = current();
        if (reads == null || reads.waiter != null) {
            return present;
        }
        if (!reads.knowsSealedHeight) {
            reads.knowsSealedHeight = true;
            reads.sealedHeight = present;
        }
        return reads.sealedHeight;
    }

    /**
     * Whether the query first waited, or got a thread to wait on, longer ago than that. It is false while a run only repeats what an earlier one did, so a query that
     * ends early for this keeps all that it has waited for.
     */
    public static boolean hasWaitedFor(long nanos) {
        QueryReads reads = current();
        return reads != null
                && ++reads.timeChecks > reads.repeatedTimeChecks
                && reads.hasWaited
                && System.nanoTime() - reads.firstWaitNanos > nanos;
    }

    /** A read that has no side effects. A waiting query repeats it until it lacks nothing, unless it is a part of another step. */
    public <T extends @Nullable Object> T step(Supplier<T> read) {
        if (!waitsHere()) {
            return read.get();
        }
        forgetIfLarge();
        inStep = true;
        try {
            while (true) {
                try {
                    return read.get();
                } catch (NotCoveredException e) {
                    Round lacked = takeRound();
                    if (lacked == null || waiter == null) {
                        throw e;
                    }
                    learn(lacked, waiter.await(lacked));
                }
            }
        } finally {
            inStep = false;
            round = null;
        }
    }

    /** Whether a {@link #step} that began now would wait for its rounds. */
    boolean waitsHere() {
        return waiter != null && !inStep;
    }

    /** One need's supply, as a {@link #step}. */
    public Supply get(Need need, NeedSource own) {
        return step(() -> {
            Supply supply = ask(need, own, false);
            if (supply == null) {
                throw new NotCoveredException();
            }
            return supply;
        });
    }

    /**
     * The need's supply if it has arrived. Otherwise the need is noted, and the caller must stop once it has noted the others.
     *
     * @param own the replica's own source, which meets the need if the call has no other
     * @param onlyOwn whether no gateway may meet it
     */
    public @Nullable Supply ask(Need need, NeedSource own, boolean onlyOwn) {
        Supply supply = supplies == null ? null : supplies.of(need);
        if (supply == null) {
            nextRound().add(need, own, onlyOwn);
        }
        return supply;
    }

    /** The result of another thread's work, as a {@link #step}. It throws what the work threw. */
    public <T> T resultOf(CompletableFuture<T> work) throws IOException {
        return Parallel.await(step(() -> {
            if (!work.isDone()) {
                nextRound().add(work);
                throw new NotCoveredException();
            }
            return work;
        }));
    }

    /** A value that later runs of the present step must see too. A key's class decides its value's. */
    @SuppressWarnings("unchecked")
    public <T> T kept(Object key, Supplier<T> first) {
        Object value = notes == null ? null : notes.get(key);
        if (value == null) {
            value = first.get();
            keep(key, value);
        }
        return (T) value;
    }

    /** What an earlier run of this thread's suspending query has {@linkplain #leave left} under the key, or null. */
    public static @Nullable Object left(Object key) {
        QueryReads reads = current();
        return reads == null || reads.waiter != null || reads.notes == null ? null : reads.notes.get(key);
    }

    /** Spares the later runs of this thread's suspending query some work. Any other query does nothing twice, and keeps nothing. */
    public static void leave(Object key, Object value) {
        QueryReads reads = current();
        if (reads != null && reads.waiter == null) {
            reads.keep(key, value);
        }
    }

    public Supplies supplies() {
        if (supplies == null) {
            supplies = new Supplies();
        }
        return supplies;
    }

    private <T> T run(Supplier<T> query) {
        beginRun();
        return ScopedValue.where(CURRENT, this).call(query::get);
    }

    private void beginRun() {
        round = null;
        repeatedTimeChecks = Math.max(repeatedTimeChecks, timeChecks);
        timeChecks = 0;
    }

    private void keep(Object key, Object value) {
        if (notes == null) {
            notes = new HashMap<>();
        }
        keptBytes += notes.putIfAbsent(key, value) == null ? NOTE_BYTES : 0;
    }

    private void beginWaiting() {
        if (!hasWaited) {
            hasWaited = true;
            firstWaitNanos = System.nanoTime();
        }
    }

    private Round nextRound() {
        if (round == null) {
            round = new Round();
        }
        return round;
    }

    private void forgetIfLarge() {
        if (keptBytes > MOST_KEPT_BYTES) {
            notes = null;
            supplies = supplies == null ? null : supplies.lastSpanOnly();
            keptBytes = 0;
        }
    }
}
