package tipfleet.serving.gateway;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import tipfleet.serving.link.Slots;
import tipfleet.serving.link.WindowSizer;

/** One slow core, which works through its links' frames in order, and imports a block every 2 s. Its windows and slots are the product's. */
final class SimulatedReplica {
    /** With its reply, and their acknowledgements. */
    static final long FRAME_NANOS = 350_000;

    static final long CALL_NANOS = 450_000;
    static final long SEARCH_NANOS = 300_000;

    /** For running a call again, once its needs are met. */
    static final long RERUN_NANOS = 200_000;

    /** Of the calls with a key, those that need a search of the owner's disk. */
    static final double OLD_SHARE = 0.55;

    /** Of a call's time, what passes once the replica has read it. Its packets take the rest, before that. */
    static final double SEEN_SHARE = 0.5;

    static final double ARCHIVE_SHARE = 0.4;

    private static final double MEAN_NANOS = CALL_NANOS + 0.75 * OLD_SHARE * SEARCH_NANOS + ARCHIVE_SHARE * RERUN_NANOS;
    private static final long BLOCK_NANOS = 2 * SECOND;
    private static final long IMPORT_NANOS = 500 * MILLISECOND;
    private static final long MEASURING_NANOS = 500 * MILLISECOND;

    final String id;
    final WindowSizer windows;
    double speed = 1;

    /** Whether it refuses every call at once, though it says that it is ready. */
    boolean damaged;

    /** Whether it fails every call that has had needs, as when those were left to it and it is cut off from the archive. */
    boolean cutOff;

    long calls;
    long callsFromOtherZones;
    long frames;

    private record Work(long nanos, Runnable done) {}

    private final SimulatedFleet fleet;
    private final Slots slots;
    private final Deque<Work> queue = new ArrayDeque<>();
    private final Queue<Runnable> held = new ArrayDeque<>();
    private boolean paused;
    private boolean working;
    private long restedNanos;
    private double importLeftNanos;
    private double idleNanos;
    private double idleShare = 1;

    SimulatedReplica(SimulatedFleet fleet, String id) {
        this.fleet = fleet;
        this.id = id;
        windows = new WindowSizer(() -> fleet.nowNanos);
        slots = new Slots(fleet.nowNanos);
        fleet.after(BLOCK_NANOS, this::offerBlock);
        fleet.every(MEASURING_NANOS, () -> {
            rest();
            idleShare = (idleShare + idleNanos / MEASURING_NANOS) / 2;
            idleNanos = 0;
        });
    }

    double capacity() {
        return paused ? 0 : Math.max(0, speed - (double) IMPORT_NANOS / BLOCK_NANOS) * SECOND / MEAN_NANOS;
    }

    boolean isFull() {
        return idleShare < 0.07;
    }

    boolean isPaused() {
        return paused;
    }

    void pause() {
        paused = true;
    }

    /** It goes on with the blocks that come from now on. */
    void resume() {
        paused = false;
        importLeftNanos = Math.min(importLeftNanos, IMPORT_NANOS);
        while (!held.isEmpty()) {
            held.remove().run();
        }
    }

    void whenRunning(Runnable action) {
        if (paused) {
            held.add(action);
        } else {
            action.run();
        }
    }

    /** Returns when the link may send its next frame. */
    long bookSlot() {
        frames++;
        windows.setFull(isFull());
        return slots.book(Slots.lengthNanos(idleShare, windows.callNanos()), fleet.nowNanos);
    }

    void work(long nanos, Runnable done) {
        queue.add(new Work(nanos, done));
        if (!working) {
            rest();
            startNext();
        }
    }

    /** Goes on with the work that has just ended, before any other. */
    void workNext(long nanos, Runnable done) {
        queue.addFirst(new Work(nanos, done));
    }

    private void offerBlock() {
        rest();
        importLeftNanos += IMPORT_NANOS;
        fleet.after(BLOCK_NANOS, this::offerBlock);
    }

    /** Gives the time since the last work to the import. */
    private void rest() {
        double freeNanos = working || paused ? 0 : fleet.nowNanos - restedNanos;
        double importNanos = Math.min(freeNanos, importLeftNanos / speed);
        importLeftNanos -= importNanos * speed;
        idleNanos += freeNanos - importNanos;
        restedNanos = fleet.nowNanos;
    }

    /** Calls leave an import a fifth of the core at first, half once it is late, and four fifths while it is a whole block behind. */
    private void startNext() {
        Work next = queue.poll();
        working = next != null;
        restedNanos = fleet.nowNanos;
        if (next != null) {
            boolean isLate = fleet.nowNanos % BLOCK_NANOS > BLOCK_NANOS / 2;
            double share = importLeftNanos < 1 ? 1 : importLeftNanos > IMPORT_NANOS ? 0.2 : isLate ? 0.5 : 0.8;
            importLeftNanos = Math.max(0, importLeftNanos - next.nanos() * (1 / share - 1));
            fleet.after(
                    (long) (next.nanos() / share / speed),
                    () -> whenRunning(() -> {
                        next.done().run();
                        startNext();
                    }));
        }
    }
}
