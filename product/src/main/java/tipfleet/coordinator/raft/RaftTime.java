package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * MicroRaft's executor and clock. Its heartbeat settings are whole seconds, so here its second lasts one tick. No safety
 * rule depends on this clock.
 *
 * <p>The clock runs only while the thread does. Time lost in an fsync, a collection or waiting for a core hardly counts,
 * so a member never blames the others for a silence during which it was not listening.
 *
 * <p>Every time-out is longer by the measured round trip to a quorum. For the 250 ms of silence, that is done by slowing
 * the clock: otherwise a new leader 300 ms from its followers would step down before their first answers arrived.
 */
final class RaftTime implements RaftNodeExecutor {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(25);
    private static final int SILENT_TICKS_BEFORE_ELECTION = 10;
    private static final long SILENCE_NANOS = SILENT_TICKS_BEFORE_ELECTION * TICK_NANOS;

    /** Its millisecond timers resend: 100 ms for a pre-vote, 200 to 400 ms for an append. A tick would be too soon. */
    private static final int RESEND_SPEEDUP = 5;

    private static final long FIRST_ELECTION_NANOS = MILLISECONDS.toNanos(100);
    private static final int MOST_ELECTION_DOUBLINGS = 4;

    private final TaskThread thread;
    private final int seat;
    private final RandomGenerator random;
    private final LongSupplier syncNanos;
    private final LongSupplier roundTripNanos;
    /** Starts high, as MicroRaft dates the heartbeat that it has never had at 0. */
    private long runningNanos = SECONDS.toNanos(1);

    private volatile long lastTaskNanos;
    private long elections;
    private int electionsWithoutLeader;
    private boolean stopped;

    /** @param seat this member's place among the seats, from 0 */
    RaftTime(TaskThread thread, int seat, RandomGenerator random, LongSupplier syncNanos, LongSupplier roundTripNanos) {
        this.seat = seat;
        this.roundTripNanos = roundTripNanos;
        this.syncNanos = syncNanos;
        this.thread = thread;
        this.random = random;
        this.lastTaskNanos = thread.nanos();
    }

    static RaftConfig.RaftConfigBuilder timeouts() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(SILENT_TICKS_BEFORE_ELECTION)
                .setLeaderElectionTimeoutMillis(100L * RESEND_SPEEDUP)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE);
    }

    Clock clock() {
        InstantSource source = () -> Instant.ofEpochMilli(runningNanos / (TICK_NANOS / 1000));
        return source.withZone(ZoneOffset.UTC);
    }

    /** When the thread last began a task, which is every tick unless it is stuck. Safe for any thread. */
    long lastTaskNanos() {
        return lastTaskNanos;
    }

    /** Makes the leader count as silent now. */
    void skipTimeout() {
        runningNanos += SILENCE_NANOS;
    }

    /** No further task runs. */
    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    void leaderFound() {
        electionsWithoutLeader = 0;
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> run(task));
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof LeaderElectionTimeoutTask) {
            scheduleNextElection(task);
        } else if (unit == SECONDS) {
            // Members that started together would otherwise time out together, and split the vote.
            thread.schedule(() -> run(task), delay * random.nextLong(TICK_NANOS / 2, TICK_NANOS * 3 / 2));
        } else {
            thread.schedule(() -> run(task), unit.toNanos(delay) / RESEND_SPEEDUP + roundTripNanos.getAsLong());
        }
    }

    /**
     * A vote takes the voter an fsync, so a fixed timeout would never let slow disks elect anyone. Candidates that stand within
     * the time of one vote split it, so each seat waits that much longer than the one before.
     */
    private void scheduleNextElection(Runnable task) {
        long election = ++elections;
        long voteNanos = 2 * syncNanos.getAsLong() + roundTripNanos.getAsLong();
        long least = voteNanos + (FIRST_ELECTION_NANOS << Math.min(electionsWithoutLeader++, MOST_ELECTION_DOUBLINGS));
        thread.schedule(
                () -> {
                    if (election == elections) {
                        run(task);
                    }
                },
                random.nextLong(least, 2 * least) + seat * voteNanos);
    }

    private void run(Runnable task) {
        if (stopped) {
            return;
        }
        long now = thread.nanos();
        long elapsed = Math.min(now - lastTaskNanos, 2 * TICK_NANOS);
        runningNanos += elapsed * SILENCE_NANOS / (SILENCE_NANOS + roundTripNanos.getAsLong());
        lastTaskNanos = now;
        task.run();
    }
}
