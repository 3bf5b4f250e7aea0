package tipfleet.lab.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import tipfleet.protocol.Timing;

/** One process with one thread, a timer and a drifting clock. It can be paused, and killed for good. */
abstract class Host {
    /** Two clocks at opposite extremes differ by just under the 0.2% that the protocol allows. */
    private static final double MAX_DRIFT = 0.00099;

    private static final long TIMER_SLACK = 50_000;

    final String name;
    final Scheduler scheduler;
    private final double rate;
    private final Queue<Runnable> backlog = new ArrayDeque<>();
    private long clockOffset;
    private long timerAt = Timing.NEVER;
    private int pauses;
    private boolean alive = true;

    /** When this host's network card has sent everything given to it. */
    long sendingUntil;

    Host(String name, Scheduler scheduler, boolean worstClocks) {
        this.name = name;
        this.scheduler = scheduler;
        double drift = worstClocks ? MAX_DRIFT : 0.00005;
        rate = 1 + drift * (scheduler.random.nextInt(3) - 1);
        clockOffset = scheduler.random.nextLong(1_000 * Timing.SECOND);
    }

    abstract long deadline();

    abstract void tick();

    long clock() {
        return clockOffset + (long) (scheduler.now() * rate);
    }

    /** The true time at which the clock reads this. */
    long trueTime(long reading) {
        return (long) Math.ceil((reading - clockOffset) / rate);
    }

    /** Runs the action on this host's thread: now, or when it resumes, or never. */
    void run(Runnable action) {
        if (alive && pauses > 0) {
            backlog.add(action);
        } else if (alive) {
            action.run();
            armTimer();
        }
    }

    void after(long delay, Runnable action) {
        scheduler.after(delay, () -> run(action));
    }

    void pause() {
        pauses++;
    }

    /** Resumes, with a clock that missed {@code frozenNanos}. */
    void resume(long frozenNanos) {
        clockOffset -= frozenNanos;
        pauses--;
        while (isRunning() && !backlog.isEmpty()) {
            run(backlog.remove());
        }
    }

    void kill() {
        alive = false;
    }

    boolean isAlive() {
        return alive;
    }

    boolean isRunning() {
        return alive && pauses == 0;
    }

    private void armTimer() {
        long deadline = deadline();
        if (!alive || deadline >= Timing.NEVER) {
            return;
        }
        long at = Math.max(trueTime(deadline), scheduler.now()) + TIMER_SLACK;
        if (at < timerAt) {
            timerAt = at;
            scheduler.at(at, () -> {
                if (timerAt == at) {
                    timerAt = Timing.NEVER;
                    run(this::tick);
                }
            });
        }
    }
}
